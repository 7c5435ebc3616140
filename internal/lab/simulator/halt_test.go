package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/protocol"
)

func TestS16PaymentAndLeaverOutlastAHaltOfThreeDays(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	c := newQuietConfiguration(shape{10, 2, 7})
	c.exitCount = 1
	s := startQuietSimulation(t, 1, c)
	findLeaver := func() int {
		return slices.IndexFunc(s.chain.GetLatest().Validators, func(v rootchain.Validator) bool { return v.Membership.Status == rootchain.Exited })
	}
	s.runUntil(func() bool { return findLeaver() >= 0 }, time.Minute)
	leaver, canaries := protocol.ValidatorID(findLeaver()), s.workload.submitCanaries()
	s.runUntil(func() bool { return checkSettled(canaries) == nil }, recoveryTimeout)
	require.NoError(t, checkSettled(canaries))
	blocks := slices.DeleteFunc(slices.Clone(s.model.ListBlocks()), func(block *protocol.ShardBlock) bool { return len(block.Body.Transfers) == 0 })
	paid := blocks[len(blocks)-1]

	s.runUntil(func() bool { return false }, 3*c.epochDuration) // The last blocks are archived only after the halt.
	var restarts []func()
	for _, m := range s.machines {
		restarts = append(restarts, m.stopProcess())
	}
	s.world.RunFor(3 * protocol.HistoryDuration)
	for _, restart := range restarts {
		restart()
	}
	shard, transfer := paid.Header.Shard, paid.Body.Transfers[0]
	isPruned := func() bool {
		state := s.model.FindHead(shard, s.chain.GetLatest().Height-protocol.MaxPayeeProofAge/4)
		return state != nil && state.Header().Height > paid.Header.Height && !state.IsDecided(transfer, transfer.Key())
	}
	s.runUntil(isPruned, 3*ledger.ReplayGraceBlocks*s.genesis.Genesis.Parameters.IdleBlockInterval)
	require.NoError(t, s.violation)
	require.True(t, isPruned())
	require.True(t, rootchain.IsRevoked(s.chain.GetLatest(), leaver))
	require.False(t, rootchain.IsConnectionRefused(s.chain.GetLatest(), leaver))

	var segment protocol.Segment
	reader := s.machines[(int(leaver)+1)%len(s.machines)].process
	reader.queryLoop.Post(func() {
		reader.Archive.FetchSegment(archive.Caller{}, protocol.SegmentQuery{Shard: shard, Height: paid.Header.Height}, func(data []byte, err error) {
			require.NoError(t, err)
			require.NoError(t, codec.Decode(data, &segment))
		})
	})
	s.runUntil(func() bool { return segment.Blocks != nil }, recoveryTimeout)
	require.True(t, slices.ContainsFunc(segment.Blocks, func(block *protocol.ShardBlock) bool { return block.Header.Hash() == paid.Header.Hash() }))
}
