package query_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/internal/service/query/querytest"
)

func TestOverloadedCommitteeRefusesBeforeTheSignatureCheck(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	settled := f.NewTransfer(f.payer, f.payee, 1)
	expired := f.NewTransfer(f.payer, f.payee, 1, setValidity(time.Millisecond))
	f.submitTransfers(f.member, settled).requireSettled(settled)
	f.RunRounds(2)

	f.Shards[0].IsFrozen = true
	refused, forged := f.NewTransfer(f.payer, f.payee, 1), f.NewTransfer(f.GetAccount(0, 1), f.payee, 1)
	forged.Signature[0]++
	stream := f.submitTransfers(f.member, refused)
	f.RunRounds(1)
	refusal := mempool.Refusal{Key: refused.Key(), Reason: mempool.ReasonOverloaded, RetryAfter: mempool.MaxRetryAfter}
	f.Nodes[f.Chain.State.Shards[0].Term.Leader].Loop.Send(&mempool.Refuse{Refusals: []mempool.Refusal{refusal}}, f.member.ID())
	require.Equal(t, refusal.RetryAfter, stream.requireStatuses(refused, receipt.StatusBusy).RetryAfter)

	stream = f.submitTransfers(f.member, forged, settled, expired)
	require.Greater(t, stream.requireStatuses(forged, receipt.StatusBusy).RetryAfter, time.Second)
	stream.requireSettled(settled)
	stream.requireStatuses(expired, receipt.StatusExpired)

	f.World.RunFor(mempool.MaxRetryAfter)
	f.submitTransfers(f.member, forged).requireStatuses(forged, receipt.StatusInvalid)
}
