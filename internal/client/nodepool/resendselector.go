package nodepool

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/protocol"
)

// maxRecentRequests bounds each of the two maps of a ResendSelector, to about 6 MiB.
const maxRecentRequests = 1 << 16

// proxiedRequest identifies the calls that repeat each other. Submissions are separate from status queries, or a caller
// that alternates them would submit to the same node each time.
type proxiedRequest struct {
	bodyHash     protocol.Hash
	isSubmission bool
}

// ResendSelector chooses the first node of each call of a proxy. A gateway's caller cannot change its validator, so
// the gateway does that for each resend (L7). It sets no penalty and keeps the entry node of reads, because a caller can make
// an honest node refuse. It is safe for concurrent use.
type ResendSelector struct {
	nodes *Pool

	mutex                   sync.Mutex
	avoidedNode             *Endpoint // The last node that has given a transfer no outcome.
	recentNodes, olderNodes map[proxiedRequest]*Endpoint
}

// NewResendSelector returns a selector among the nodes of pool.
func NewResendSelector(pool *Pool) *ResendSelector { return &ResendSelector{nodes: pool} }

// SelectNode avoids the node that last got the first repeated one of bodyHashes, or else avoidedNode, if another is healthy.
func (s *ResendSelector) SelectNode(isSubmission bool, bodyHashes ...protocol.Hash) *Endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var node *Endpoint
	for _, hash := range bodyHashes {
		request := proxiedRequest{hash, isSubmission}
		if previous := cmp.Or(s.recentNodes[request], s.olderNodes[request]); previous != nil {
			s.avoidedNode, node = previous, s.nodes.findNextEntry(previous, time.Now())
			break
		}
	}
	if node == nil {
		node = s.nodes.SelectOther(s.avoidedNode, time.Now())
	}
	if s.recentNodes == nil || len(s.recentNodes)+len(bodyHashes) > maxRecentRequests {
		s.recentNodes, s.olderNodes = make(map[proxiedRequest]*Endpoint), s.recentNodes
	}
	for _, hash := range bodyHashes {
		s.recentNodes[proxiedRequest{hash, isSubmission}] = node
	}
	return node
}

// AvoidNode makes the next new transfer prefer another node.
func (s *ResendSelector) AvoidNode(node *Endpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.avoidedNode = node
}

// findNextEntry returns the first healthy entry node after previous, so that resends reach all of them. It returns nil if
// there is none, or without DisableDirect, where SelectAny is random.
func (p *Pool) findNextEntry(previous *Endpoint, now time.Time) *Endpoint {
	if p.isDirect {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return (&ring{p.entries.endpoints, slices.Index(p.entries.endpoints, previous) + 1}).find(previous, conditionHealthy, now)
}

// SelectOther is SelectAny, but prefers a healthy entry node to avoided. It leaves the cursor of the entry nodes at avoided.
func (p *Pool) SelectOther(avoided *Endpoint, now time.Time) *Endpoint {
	if node := p.SelectAny(nil, now); node != avoided {
		return node
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entries := ring{p.entries.endpoints, rand.IntN(len(p.entries.endpoints))}
	return cmp.Or(entries.find(avoided, conditionHealthy, now), avoided)
}
