package retry

import (
	"math"
	"time"
)

const (
	// SuspicionDuration is the time for which a node is avoided after a timeout or a failure.
	SuspicionDuration = 5 * time.Second
	// smoothingDivisor is the inverse of a new sample's weight in a moving average.
	smoothingDivisor = 4
	// minUnacknowledged is the number of transfers that any node may have to acknowledge.
	minUnacknowledged = 512
	// never is a time before all others, whose distance to them does not overflow.
	never = time.Duration(math.MinInt64 / 2)
)

// node is what a Tracker has seen of one node.
type node struct {
	id                                 NodeID
	inFlightCount, unacknowledgedCount int
	hasAccepted                        bool // A transfer, since the node was last suspected or tested.
	// lag is a moving average of the time from a root block's first report by any node to this node's.
	lag time.Duration

	// The times of the latest events of each kind.
	sendTime, reportTime, acknowledgmentTime, proofTime, refusalTime, suspicionTime, silenceTime time.Duration
}

// isFull paces a node by its own answers, so that a backlog cannot overload a slow machine. The limit grows by each
// acknowledged transfer in flight, so it does not bound the rate of a fast one.
func (n *node) isFull() bool { return 2*n.unacknowledgedCount >= minUnacknowledged+n.inFlightCount }

func (n *node) isSuspect(now time.Duration) bool { return now-n.suspicionTime < SuspicionDuration }

func (n *node) hasRecentProof(now time.Duration) bool { return now-n.proofTime < SuspicionDuration }

func (n *node) markSuspect(now time.Duration) { n.suspicionTime, n.hasAccepted = now, false }

func (n *node) addLagSample(lag time.Duration) { n.lag += (lag - n.lag) / smoothingDivisor }

type nodeTable struct {
	byID    map[NodeID]*node
	entries []NodeID
}

func newNodeTable(entries []NodeID) nodeTable { return nodeTable{make(map[NodeID]*node), entries} }

func (t *nodeTable) getNode(id NodeID) *node {
	if t.byID[id] == nil {
		t.byID[id] = &node{
			id: id, sendTime: never, reportTime: never, acknowledgmentTime: never, proofTime: never, refusalTime: never, suspicionTime: never, silenceTime: never,
		}
	}
	return t.byID[id]
}

// selectEntry returns the first of the entry nodes that were least recently suspected, other than excluded if there is a choice.
func (t *nodeTable) selectEntry(excluded *node) *node {
	best := excluded
	for _, id := range t.entries {
		if entry := t.getNode(id); entry != excluded && (best == excluded || entry.suspicionTime < best.suspicionTime) {
			if best = entry; best.suspicionTime == never {
				break
			}
		}
	}
	return best
}
