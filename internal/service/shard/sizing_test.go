package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func newTestSizer(head protocol.ShardHeader, failedTerms int) *blockSizer {
	return newBlockSizer(new(protocol.DefaultParameters(100, 1, time.Minute)), &rootchain.ShardRecord{Head: &head, FailedTerms: failedTerms}, 0)
}

func TestBlockSizeFollowsTheQuorum(t *testing.T) {
	sizer := newTestSizer(protocol.ShardHeader{}, 0)
	for _, paymentsPerSecond := range []time.Duration{8000, 200, 3000} {
		for range 10 {
			sizer.observeCertificate(blockSize{own: sizer.limit, ahead: 2 * sizer.limit}, 200*time.Millisecond+time.Duration(sizer.limit)*time.Second/paymentsPerSecond)
		}
		require.Greater(t, sizer.latency, sizer.parameters.LeaderTimeout/4, "%d payments per second", paymentsPerSecond)
		require.LessOrEqual(t, sizer.latency, sizer.parameters.LeaderTimeout/2, "%d payments per second", paymentsPerSecond)
	}
}

func TestBurstAfterLightLoadIsCertifiedWithinLeaderTimeout(t *testing.T) {
	const paymentCost = 300 * time.Microsecond
	sizer := newTestSizer(protocol.ShardHeader{}, 0)
	sizer.observeCertificate(blockSize{own: 700}, 700*paymentCost)
	aheadSize := 0
	for range maxUncertifiedBlocks {
		paymentLimit, _ := sizer.getBlockLimits(aheadSize, 0)
		aheadSize += paymentLimit
	}
	require.Greater(t, aheadSize, maxUncertifiedBlocks*sizer.limit)
	require.Less(t, time.Duration(aheadSize)*paymentCost, sizer.parameters.LeaderTimeout*2/3)
}

func TestFirstBlockLimit(t *testing.T) {
	for name, test := range map[string]struct {
		transferCount, reportedLimit uint32
		failedTerms, expected        int
	}{
		"genesis":               {0, 0, 0, initialBlockSize},
		"slow quorum":           {200, 200, 0, 200},
		"report is too high":    {2000, 1 << 30, 0, 4000},
		"report is too low":     {2000, 1, 0, 2000},
		"previous term failed":  {2000, 2000, 1, 500},
		"every term has failed": {2000, 2000, 100, minBlockSize},
	} {
		head := protocol.ShardHeader{TransferCount: test.transferCount, Load: protocol.ShardLoad{BlockLimit: test.reportedLimit}}
		require.Equal(t, test.expected, newTestSizer(head, test.failedTerms).limit, name)
	}
}
