package transport

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

// isHonestMessageEvicted lets each of peerCount peers begin messageCount messages of the largest size, during an honest one of 1 MiB.
func isHonestMessageEvicted(t *testing.T, peerCount, messageCount int) bool {
	budget, honest := receiveBudget{limit: maxReceivingBytes}, &connection{peer: new(peer)}
	budget.reserve(honest)
	evicted := budget.growReservation(honest, 1<<20)
	for range peerCount {
		faulty := new(peer)
		var current *connection
		for index := range messageCount {
			if index%priorityCount == 0 || slices.Contains(evicted, current) {
				current = &connection{peer: faulty}
			}
			budget.reserve(current)
			evicted = append(evicted, budget.growReservation(current, protocol.MaxMessageSize)...)
			require.LessOrEqual(t, budget.bytes, budget.limit)
		}
	}
	return slices.Contains(evicted, honest)
}

func TestFewPeersCannotEvictAnHonestMessage(t *testing.T) {
	for _, peerCount := range []int{1, 2, 15} {
		for _, messageCount := range []int{1, 2, maxPeerConnections * priorityCount} {
			require.False(t, isHonestMessageEvicted(t, peerCount, messageCount), "%d peers with %d messages each", peerCount, messageCount)
		}
	}
}

func TestSixteenPeersCannotEvictAnHonestMessage(t *testing.T) {
	isEvicted := isHonestMessageEvicted(t, 16, 1)
	knownbug.Expect(t, "N51", func(t testing.TB) { require.False(t, isEvicted) })
}
