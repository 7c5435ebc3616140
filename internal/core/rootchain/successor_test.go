package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

func TestLeaderDoesNotSucceedItselfAfterAllOthersResigned(t *testing.T) {
	c := rootchaintest.NewChain(rootchaintest.NewNetwork(1, 3, protocol.DefaultParameters(3, 1, time.Minute)))
	for range 2 {
		c.Commit(&protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{c.SignTimeout(0, c.State.Shards[0].Term.Leader)}})
	}
	require.EqualValues(t, 3, c.State.Shards[0].Term.Number)
	for c.State.Shards[0].Successor == nil {
		c.CommitHeaders(c.NewHeader(c.State.GetHead(0)))
	}
	require.NotEqual(t, c.State.Shards[0].Term.Leader, c.State.Shards[0].Successor.Leader)
}

func TestL2DeclinedNominationPassesToAFasterCandidate(t *testing.T) {
	d := newDriver(t, newNetwork(40, 1))
	for d.State.Shards[0].Nominee == nil {
		d.CommitHeaders(d.NewHeader(d.State.GetHead(0)))
	}
	leader, nominee := d.State.Shards[0].Term.Leader, d.State.Shards[0].Nominee.ID
	for id := range d.State.Validators {
		d.State.Validators[id].Capacity = reputation.Capacity(1000 + id%3)
	}
	d.State.Validators[nominee].Capacity, d.State.Validators[leader].Capacity = 1000, 1500
	decline := d.SignTimeoutFor(protocol.TimeoutDecline, 0)
	d.requireRefused(&protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{decline, d.SignTimeoutFor(protocol.TimeoutHandover, 0)}}, "replaced the nominee")
	for range 3 {
		d.Commit(newTimeoutBody(d.SignTimeoutFor(protocol.TimeoutDecline, 0)))
		next := d.State.Shards[0].Nominee
		if next == nil {
			break
		}
		require.Greater(t, d.State.Validators[next.ID].Capacity, d.State.Validators[nominee].Capacity)
		nominee = next.ID
	}
	// The fastest candidate besides the leader cannot decline.
	require.EqualValues(t, 1002, d.State.Validators[nominee].Capacity)
	require.Equal(t, nominee, d.State.Shards[0].Successor.Leader)
	require.Empty(t, d.State.ListExcluded())
}

func TestL2DeclineSkipsCandidatesOfTheSameClass(t *testing.T) {
	d := newDriver(t, newNetwork(40, 1))
	for d.State.Shards[0].Nominee == nil {
		d.CommitHeaders(d.NewHeader(d.State.GetHead(0)))
	}
	for id := range d.State.Validators {
		d.State.Validators[id].Capacity = reputation.Capacity(1001 + id/37*2000)
	}
	d.State.Validators[d.State.Shards[0].Nominee.ID].Capacity = 1000
	d.Commit(newTimeoutBody(d.SignTimeoutFor(protocol.TimeoutDecline, 0)))
	require.EqualValues(t, 3001, d.State.Validators[d.State.Shards[0].Nominee.ID].Capacity)
}

func TestL2FasterCandidateReplacesOnlyAFailedStandby(t *testing.T) {
	d := newDriver(t, newNetwork(40, 1))
	standbys := d.listFollowers()[:2]
	d.State.Shards[0].Standbys = standbys
	for id := range d.State.Validators {
		d.State.Validators[id].Capacity = reputation.Capacity(1000 + id%5/4*1000)
	}
	for _, id := range append([]protocol.ValidatorID{d.State.Shards[0].Term.Leader}, standbys...) {
		d.State.Validators[id].Capacity = 1000
	}
	d.Commit(newTimeoutBody(d.SignTimeout(0, d.listFollowers()...)))
	require.Contains(t, standbys, d.State.Shards[0].Term.Leader)
	d.Commit(newTimeoutBody(d.SignTimeout(0, d.listFollowers()...)))
	require.EqualValues(t, 2000, d.State.Validators[d.State.Shards[0].Term.Leader].Capacity)
}

func TestFakedCapacityWinsNoDeclinedTerm(t *testing.T) {
	const termCount = 10
	faultyCount := 0
	for seed := range uint64(termCount) {
		d := newDriver(t, rootchaintest.NewNetwork(seed, 40, protocol.DefaultParameters(40, 1, time.Minute)))
		for d.State.Shards[0].Nominee == nil {
			d.CommitHeaders(d.NewHeader(d.State.GetHead(0)))
		}
		// Only the nominee is too slow. A fifth claims ten times the capacity of the others.
		for id := range d.State.Validators {
			d.State.Validators[id].Capacity = reputation.Capacity(1500 + id%5/4*13_500)
		}
		d.State.Validators[d.State.Shards[0].Nominee.ID].Capacity = 1000
		d.Commit(newTimeoutBody(d.SignTimeoutFor(protocol.TimeoutDecline, 0)))
		faultyCount += int(d.State.Shards[0].Nominee.ID) % 5 / 4
	}
	knownbug.Expect(t, "K28", func(t testing.TB) { require.LessOrEqual(t, faultyCount, termCount/2) })
}
