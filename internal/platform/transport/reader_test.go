package transport

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

// attack lets each of peerCount peers begin messageCount messages of messageSize bytes. The first askedCount were asked for a download.
type attack struct{ peerCount, askedCount, messageCount, messageSize int }

// evictsMessage runs the attack during an honest message of size bytes.
func (a attack) evictsMessage(t testing.TB, size int, isDownload bool) bool {
	newPeer := func(isAsked bool) *peer {
		p := new(peer)
		if isAsked {
			p.downloadEnd.Store(int64(downloadDuration))
		}
		return p
	}
	budget, honest := receiveBudget{limit: maxReceivingBytes}, &connection{peer: newPeer(isDownload)}
	budget.reserve(honest)
	evicted := budget.growReservation(honest, size, 0)
	for peerIndex := range a.peerCount {
		faulty := newPeer(peerIndex < a.askedCount)
		var current *connection
		for index := range a.messageCount {
			if index%priorityCount == 0 || slices.Contains(evicted, current) {
				current = &connection{peer: faulty}
			}
			budget.reserve(current)
			evicted = append(evicted, budget.growReservation(current, a.messageSize, 0)...)
			require.LessOrEqual(t, budget.bytes, budget.limit)
		}
	}
	return slices.Contains(evicted, honest)
}

func TestFewPeersCannotEvictAnHonestMessage(t *testing.T) {
	for _, peerCount := range []int{1, 2, 15} {
		for _, messageCount := range []int{1, 2, maxPeerConnections * priorityCount} {
			require.False(t, attack{peerCount, 0, messageCount, protocol.MaxMessageSize}.evictsMessage(t, 1<<20, false), "%d peers with %d messages each", peerCount, messageCount)
		}
	}
}

func TestFaultyFifthCannotEvictADownloadOrASmallMessage(t *testing.T) {
	for _, peerCount := range []int{16, 200, 800} {
		for messageSize := 32 << 10; messageSize <= protocol.MaxMessageSize; messageSize *= 2 {
			faulty := attack{peerCount, 20, 1, messageSize}
			require.False(t, faulty.evictsMessage(t, 1<<20, true), "%+v", faulty)
			require.False(t, faulty.evictsMessage(t, maxReceivingBytes/guaranteedPeerCount, false), "%+v", faulty)
		}
	}
}

func TestSixteenPeersCannotEvictAnHonestMessage(t *testing.T) {
	isEvicted := attack{16, 0, 1, protocol.MaxMessageSize}.evictsMessage(t, 1<<20, false)
	knownbug.Expect(t, "N51", knownbug.Checks{
		Fixed: func(t testing.TB) { require.False(t, isEvicted) },
		Bound: func(t testing.TB) {
			require.False(t, attack{15, 0, 1, protocol.MaxMessageSize}.evictsMessage(t, 1<<20, false))
			require.False(t, attack{16, 0, 1, protocol.MaxMessageSize}.evictsMessage(t, 128<<10, false))
		},
	})
}
