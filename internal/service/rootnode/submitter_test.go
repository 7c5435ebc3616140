package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestMemberSubmitsEachHeaderOnce(t *testing.T) {
	c := startCluster(t, 1)
	v := c.validators[0]
	var headerCounts []int
	c.blockPackets(func(packet hosttest.Packet) bool {
		var submission Submission
		require.NoError(t, codec.Decode(packet.Payload, &submission))
		headerCounts = append(headerCounts, len(submission.Items.Headers))
		return true
	})
	chain, header := &rootchaintest.Chain{Network: c.Network, State: v.last.State}, v.last.State.GetHead(0)
	submitNextHeader := func() []int {
		header, headerCounts = chain.NewHeader(header), nil
		v.node.Submit(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{chain.Certify(header)}})
		return slices.Compact(headerCounts)
	}
	for range 3 {
		require.Equal(t, []int{1}, submitNextHeader())
	}
}

func TestStalledRootReceivesNoRepeatedSubmission(t *testing.T) {
	c := startCluster(t, 1)
	submissionCount := 0
	c.blockPackets(func(packet hosttest.Packet) bool {
		if packet.Kind == kindSubmission {
			submissionCount++
		}
		return packet.Kind != kindSubmission
	})
	c.world.RunFor(3 * time.Second)
	require.True(t, slices.ContainsFunc(c.validators, func(v *testValidator) bool { return hasItems(&v.node.submitter.pending) }))
	submissionCount = 0
	c.world.RunFor(5 * time.Second)
	require.Zero(t, submissionCount)
}
