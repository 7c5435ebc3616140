package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/service/shard"
)

func TestLeaderReportsEachStageOfAFinalBlockOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	n.runUntil(func() bool { return n.root.GetHead(0).Height > 8 }, longEpoch)
	finalCount := int(n.root.GetHead(0).Height + n.root.GetHead(1).Height)
	for _, stage := range []shard.Stage{shard.StageBuild, shard.StageCertificate, shard.StageRootProposal, shard.StageRootFinality} {
		require.InDelta(t, finalCount, len(n.stages[stage]), 4, stage)
		require.Less(t, slices.Max(n.stages[stage]), 2*time.Second, stage)
	}
	require.Positive(t, slices.Min(n.stages[shard.StageCertificate]))
	require.Positive(t, slices.Min(n.stages[shard.StageRootFinality]))
}
