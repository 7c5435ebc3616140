package query_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// listUnreflectedTokens returns the `after` lists of requests that together take all that one owner can get.
func listUnreflectedTokens() (lists [][]protocol.Token) {
	for _, count := range append(slices.Repeat([]int{1022}, 8), 510, 254, 126, 62, 30, 14, 6, 2, 1, 0, 0) {
		lists = append(lists, slices.Repeat([]protocol.Token{{Position: 1 << 40}}, count))
	}
	return lists
}

func TestPeersThatFillInTurnBlockNoRead(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{ValidatorCount: 32, ShardCount: 4})
	for _, faulty := range slices.Concat(f.GetMembers(2), f.GetMembers(3)) {
		for _, after := range listUnreflectedTokens() {
			for _, member := range f.GetMembers(0) {
				faulty.Loop.Send(&query.Request{Timeout: query.MaxTimeout, MinHeight: 1 << 40, After: after}, member.ID())
			}
			f.World.RunFor(time.Millisecond)
		}
	}
	f.RunRounds(1)
	f.RequireBalance(f.Member, f.Payer, initialBalance)
	f.RequireBalance(f.NonMember, f.Payer, initialBalance)
}

func TestWaitingReadsOfOneClientBlockNoOtherClient(t *testing.T) {
	querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
		for _, after := range listUnreflectedTokens() {
			node.Service.GetBalance(query.Caller{ID: 1}, f.Payer.Public(), after, query.MaxTimeout, func(*query.ProvenBalance, error) {})
		}
		for range 20 { // The waiting reads reach every member.
			f.RequireBalance(node, f.Payer, initialBalance)
			f.RunRounds(1)
		}
	})
}

func TestReadEndsWhenItsCallerLeaves(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		ctx, cancel := context.WithCancel(t.Context())
		node.Service.GetBalance(query.Caller{Done: ctx.Done()}, f.Payer.Public(), listUnreflectedTokens()[0], query.MaxTimeout, func(*query.ProvenBalance, error) {})
		f.RunRounds(1)
		require.Positive(t, node.Service.CountEntries())
		cancel()
		f.RunRounds(1)
		require.Zero(t, node.Service.CountEntries())
	})
}

func TestRepeatedRefusalsOfOneAttemptCountOnce(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	attemptCount := 0
	for _, member := range f.GetMembers(0) {
		member.EditMessage = func(message host.Message) host.Message {
			id := message.(*query.Response).ID
			if attemptCount++; attemptCount > 4 {
				return message
			}
			if attemptCount < 4 {
				return &query.Response{ID: id, Result: query.ResultNotServing}
			}
			for range 10 {
				member.Loop.Send(&query.Response{ID: id, Result: query.ResultPruned}, f.NonMember.ID())
			}
			return nil
		}
	}
	f.RequireBalance(f.NonMember, f.Payer, initialBalance)
}
