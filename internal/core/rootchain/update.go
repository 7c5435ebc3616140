package rootchain

import (
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// Update announces a final root state. It is safe for concurrent use, and must not be copied.
type Update struct {
	State *State
	Block *protocol.RootBlock // The block that produced State. Nil at genesis.
	Proof *protocol.RootProof // Of Block. Nil at genesis.
	// SyncedHeight is 0 until the node has caught up (S6). From then on it is a fixed height, above
	// every root height that the node can have seen before it started.
	SyncedHeight protocol.RootHeight
	// MayBeReplayed is true if State is older than the start of the node, so that a lost chain may have continued it.
	MayBeReplayed bool
	// IsAbstaining is true while the node counts as offline for the root, because an earlier process may have voted (S6).
	IsAbstaining bool
	// IsCatchingUp is true if the peer that has delivered Block has later ones than its response could hold, or if
	// IsSlow holds and Block is old.
	IsCatchingUp bool
	// IsSlow is true while this machine is too slow for single root blocks, and follows in batches.
	IsSlow bool
	// Openings are the states that opened the latest epochs, oldest first, even before the node started.
	Openings []*State

	buildTree sync.Once
	headers   headerTree
}

// ProveHeader proves the header of shard at height, if it is the shard's head or is in Block.
func (u *Update) ProveHeader(shard protocol.ShardID, height protocol.Height) (*protocol.HeaderProof, bool) {
	if u.Block == nil || u.Proof == nil {
		return nil, false
	}
	u.buildTree.Do(func() { u.headers = newHeaderTree(u.State) })
	index := slices.IndexFunc(u.headers.leaves, func(header *protocol.ShardHeader) bool {
		return header.Shard == shard && header.Height == height
	})
	if index < 0 {
		return nil, false
	}
	proof := &protocol.HeaderProof{Header: *u.headers.leaves[index], Path: u.headers.tree.Prove(index), Root: *u.Proof}
	if proof.IsHead() {
		proof.Status = getHeadStatus(u.State, shard)
	}
	return proof, true
}

// headerTree is the list tree of RootHeader.HeadersRoot.
type headerTree struct {
	leaves []*protocol.ShardHeader
	tree   *merkle.Tree
}

func newHeaderTree(s *State) headerTree {
	leaves := make([]*protocol.ShardHeader, len(s.Shards))
	hashes := make([]protocol.Hash, len(s.Shards))
	for shard, record := range s.Shards {
		leaves[shard], hashes[shard] = record.Head, new(getHeadStatus(s, record.Head.Shard)).HashLeaf(record.HeadHash)
	}
	for index, header := range s.Recorded {
		if header.Height != s.GetHead(header.Shard).Height {
			later := s.Recorded[index+1:] // The next header of the shard is the child, so it has the hash.
			child := later[slices.IndexFunc(later, func(other *protocol.ShardHeader) bool { return other.Shard == header.Shard })]
			leaves, hashes = append(leaves, header), append(hashes, child.Parent)
		}
	}
	return headerTree{leaves, merkle.NewTree(hashes)}
}

// MinVerifiableEpochs is the number of recent epochs whose assignment a validator can prove, also after a restart.
// That takes their opening states and the one before them.
const MinVerifiableEpochs = 4
