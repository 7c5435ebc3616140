package broadcast

import "github.com/salvora/salvora/internal/platform/erasure"

const (
	// maxRequiredCount bounds the messages that one payload costs a recipient.
	maxRequiredCount = 24
	// minSpareCount covers one silent peer and one lost packet.
	minSpareCount = 2
	// minPeerCount is the number of peers below which spare fragments would double the traffic.
	minPeerCount = 2*minSpareCount + 1
)

// selectShape returns the code with the fewest fragments of at most fragmentSize. Fragments are larger if there
// would be more than peerCount, which must exceed minSpareCount. With a fifth of the peers silent, nine in ten
// random sets of peers deliver enough of them.
func selectShape(payloadSize, fragmentSize, peerCount int) erasure.Shape {
	for count := min((payloadSize+fragmentSize-1)/fragmentSize, maxRequiredCount); ; count-- {
		if total := count + max(1+(count+1)/3, minSpareCount); total <= peerCount {
			return erasure.Shape{RequiredCount: count, FragmentCount: total}
		}
	}
}

// countSections minimizes the uploads in series: the origin sends fragmentCount fragments for each section,
// and then a relay sends one to each recipient of its section.
func countSections(recipientCount, fragmentCount int) int {
	count := 1
	for count*(count+1)*fragmentCount < recipientCount {
		count++
	}
	return count
}
