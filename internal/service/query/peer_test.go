package query_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestRequestsWithExtremeFieldsLeaveNoEntry(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	edits := []func(*query.Request){
		func(r *query.Request) { r.Timeout = 0 },
		func(r *query.Request) { r.Height = 0 },
		func(r *query.Request) { r.Height = math.MaxUint64 },
		func(r *query.Request) { r.MinHeight = math.MaxUint64 },
		func(r *query.Request) { r.Index = math.MaxUint32 },
		func(r *query.Request) { r.SlotVersion-- },
		func(r *query.Request) {
			r.After = []protocol.Token{{Source: protocol.MaxShards - 1, Position: math.MaxUint64}}
		},
		func(r *query.Request) { r.Address = f.Payee.Public() },
	}
	for operation := range query.OperationBlocks + 1 {
		for editMask := range 1 << len(edits) {
			request := &query.Request{Operation: operation, Timeout: query.MaxTimeout, Height: f.Chain.State.GetHead(0).Height, Address: f.Payer.Public()}
			for index, editRequest := range edits {
				if editMask>>index&1 == 1 {
					editRequest(request)
				}
			}
			f.World.SendMessage(f.NonMember.ID(), f.Member.ID(), request)
		}
		f.RequireBalance(f.Member, f.Payer, protocol.DevelopmentBalance)
		f.World.RunFor(query.MaxTimeout + 61*time.Second)
		require.Zero(t, f.Member.Service.CountEntries())
	}
}

func TestOneMemberWithAnyFalseResultFailsNoRoutedRead(t *testing.T) {
	for result := range query.ResultOutOfRange + 1 {
		for _, data := range [][][]byte{nil, {nil}} {
			f := querytest.NewFixture(t, querytest.Options{})
			for _, member := range f.GetMembers(0) {
				member.EditMessage = func(message host.Message) host.Message {
					if response, isResponse := message.(*query.Response); isResponse {
						return &query.Response{ID: response.ID, Result: result, Data: data}
					}
					return message
				}
				f.RequireBalance(f.NonMember, f.Payer, protocol.DevelopmentBalance)
				header := f.Chain.State.GetHead(0)
				for range len(f.GetMembers(0)) {
					chunk, err := querytest.AwaitResult(f, func(done func([]byte, error)) {
						f.NonMember.Service.GetStateChunk(query.Caller{ID: query.ClientID(member.ID())}, 0, header.Height, 0, done)
					})
					require.NoError(t, err, "result %d", result)
					_, err = ledger.DecodeChunkAt(header, 0, chunk)
					require.NoError(t, err)
				}
				member.EditMessage = nil
			}
		}
	}
}
