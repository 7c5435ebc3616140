package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/protocol"
)

// maxRecentRequests bounds each of the two maps of a relaySelector, to about 6 MiB.
const maxRecentRequests = 1 << 16

// relayedRequest identifies the calls that repeat each other. Submissions are separate from status queries, or a caller
// that alternates them would submit to the same node each time.
type relayedRequest struct {
	bodyHash     protocol.Hash
	isSubmission bool
}

// relaySelector chooses the first node of each call of a StatusRelay. A gateway's caller cannot change its validator, so
// the gateway does that for each resend (L7). It sets no penalty and keeps the entry node of reads, because a caller can make
// an honest node refuse. It is safe for concurrent use.
type relaySelector struct {
	directory *directory

	mutex                   sync.Mutex
	avoidedNode             *endpoint // The last node that has given a transfer no outcome.
	recentNodes, olderNodes map[relayedRequest]*endpoint
}

// selectNode avoids the node that last got the first repeated one of bodyHashes, or else avoidedNode, if another is healthy.
func (s *relaySelector) selectNode(isSubmission bool, bodyHashes ...protocol.Hash) *endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var node *endpoint
	for _, hash := range bodyHashes {
		request := relayedRequest{hash, isSubmission}
		if previous := cmp.Or(s.recentNodes[request], s.olderNodes[request]); previous != nil {
			s.avoidedNode, node = previous, s.directory.findNextEntry(previous, time.Now())
			break
		}
	}
	if node == nil {
		node = s.directory.selectOther(s.avoidedNode, time.Now())
	}
	if s.recentNodes == nil || len(s.recentNodes)+len(bodyHashes) > maxRecentRequests {
		s.recentNodes, s.olderNodes = make(map[relayedRequest]*endpoint), s.recentNodes
	}
	for _, hash := range bodyHashes {
		s.recentNodes[relayedRequest{hash, isSubmission}] = node
	}
	return node
}

func (s *relaySelector) avoidNode(node *endpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.avoidedNode = node
}

// findNextEntry returns the first healthy entry node after previous, so that resends reach all of them. It returns nil if
// there is none, or without DisableDirect, where selectAny is random.
func (d *directory) findNextEntry(previous *endpoint, now time.Time) *endpoint {
	if d.isDirect {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return (&pool{d.entries.endpoints, slices.Index(d.entries.endpoints, previous) + 1}).find(previous, conditionHealthy, now)
}

// selectOther is selectAny, but prefers a healthy entry node to avoided. It leaves the cursor of the entry nodes at avoided.
func (d *directory) selectOther(avoided *endpoint, now time.Time) *endpoint {
	if node := d.selectAny(nil, now); node != avoided {
		return node
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entries := pool{d.entries.endpoints, rand.IntN(len(d.entries.endpoints))}
	return cmp.Or(entries.find(avoided, conditionHealthy, now), avoided)
}
