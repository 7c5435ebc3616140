package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

func TestFalseHealthStatusLeadsWithTheWorstCommittee(t *testing.T) {
	status := statusResult{&salvorav1.GetNetworkStatusResponse{
		Repairs: []string{"epoch 2 is shortened"},
		Health: []*salvorav1.CommitteeHealth{
			{
				Committee: 7, Condition: "slow", TransfersPerSecond: 1, QueueAgeMs: 2, CreditBacklog: 3, RefusalsPerSecond: 4, CommitP99Ms: 5,
				QuorumCapacity: 6, HotSlots: []*salvorav1.HotSlot{{Slot: 99, TransfersPerSecond: 1}},
			},
			{Condition: "healthy"},
		},
	}}
	var text strings.Builder
	require.NoError(t, status.WriteText(&text))
	require.Regexp(t, `^Worst committee: 7 \(slow\)\nRepair in progress: epoch 2 is shortened\n`, text.String())
	require.Regexp(t, `\n7 +slow +1/s +2 ms +3 +4/s +5 ms +6 kB/s +99 \(1/s\)\n0 +healthy `, text.String())
}
