package nodepool

import "connectrpc.com/connect"

// maxPrunedQuorum bounds the nodes that a read must ask before it ends with ErrPruned.
const maxPrunedQuorum = 8

// GetPrunedQuorum returns Read.PrunedQuorum for an entry read whose ErrPruned the caller takes as final.
func (p *Pool) GetPrunedQuorum() int {
	return min(len(p.ListEntries())/2+1, maxPrunedQuorum)
}

// missingTally decides when the answers of one read show that its data is pruned. No proof shows that, so
// repeating the claim adds nothing, and a node that is busy or unavailable counts against it.
type missingTally struct {
	quorum       int
	refusalCount int
	isMissing    map[*Endpoint]bool // By the latest answer of each node.
}

// recordAnswer takes the error of an attempt, and reports whether the data is pruned.
func (t *missingTally) recordAnswer(node *Endpoint, err error) bool {
	isMissing := connect.CodeOf(err) == connect.CodeNotFound
	if t.quorum == 0 || !isMissing && !connect.IsWireError(err) {
		return false
	}
	if t.isMissing == nil {
		t.isMissing = make(map[*Endpoint]bool)
	}
	if t.isMissing[node] = isMissing; !isMissing {
		return false
	}
	t.refusalCount++
	nodeCount := 0
	for _, isMissing := range t.isMissing {
		if isMissing {
			nodeCount++
		}
	}
	return t.refusalCount >= MaxRefusals && nodeCount >= t.quorum && (t.quorum == 1 || 2*nodeCount > len(t.isMissing))
}
