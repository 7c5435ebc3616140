package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/shard"
)

// runDistantPayments pays for 6 s over links of 70 ms, on which the selected pushes take 800 ms. It reports whether the
// last of those payments were staged.
func (n *network) runDistantPayments(isDelayed func(hosttest.Packet) bool) (isStaged bool) {
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == shard.KindCreditPush && isDelayed(packet) {
			return hosttest.Link{Delay: 800 * time.Millisecond}
		}
		return hosttest.Link{Delay: 70 * time.Millisecond}
	})
	for index := range 60 {
		n.forwardTransfer(n.newTransfer())
		n.world.RunFor(100 * time.Millisecond)
		isStaged = isStaged || index > 50 && n.root.GetSettledPosition(1, 0) > n.root.GetHead(1).Cursors[0]
	}
	return isStaged
}

func TestL3BackupPushesTheCreditsThatItsLeaderDelays(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	source, destination := n.getTerm(), n.root.Shards[1].Term
	require.True(t, n.runDistantPayments(func(packet hosttest.Packet) bool { return packet.From == source.Leader }))
	require.Equal(t, destination.Number, n.root.Shards[1].Term.Number)
}

func TestL3LeaderThatStagesNoCreditsIsReplaced(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	source, destination := n.getTerm(), n.root.Shards[1].Term
	require.True(t, n.runDistantPayments(func(packet hosttest.Packet) bool { return packet.To == destination.Leader }))
	require.Greater(t, n.root.Shards[1].Term.GetIndex(), destination.GetIndex())
	require.Equal(t, source.Number, n.getTerm().Number)
}
