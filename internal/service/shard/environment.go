package shard

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

// maxRootStates bounds the recent root states against which a proposal can be validated.
const maxRootStates = 64

// environment is what all roles of one validator share: its dependencies and its view of the root.
type environment struct {
	Config
	self       protocol.ValidatorID
	network    protocol.NetworkID
	parameters *protocol.Parameters
	proposals  *broadcast.Channel[*Proposal]

	root        *rootchain.State
	recentRoots []*rootchain.State // Ascending by height, ending with root.
	// syncedRoot is newer than every root state that an earlier process can have seen, and nil until
	// the validator has caught up. It bounds what that process can have signed (S6).
	syncedRoot *rootchain.State
	// prioritizeVotes runs before and after each scheduled step of a replica.
	prioritizeVotes func()
}

func (e *environment) observeRoot(update *rootchain.Update) {
	e.root = update.State
	e.recentRoots = bounded.Append(e.recentRoots, e.root, maxRootStates)
	if e.syncedRoot == nil && update.SyncedHeight != 0 && e.root.Height >= update.SyncedHeight {
		e.syncedRoot = e.root
	}
}

func (e *environment) findRoot(height protocol.RootHeight) (*rootchain.State, bool) {
	for _, root := range slices.Backward(e.recentRoots) {
		if root.Height == height {
			return root, true
		}
	}
	return nil, false
}

func (e *environment) checkShard(shard protocol.ShardID) error {
	if int(shard) >= e.parameters.ShardCount {
		return fmt.Errorf("shard %d is not one of the %d shards", shard, e.parameters.ShardCount)
	}
	return nil
}

// isFreshTerm reports whether the term was announced after this validator caught up (S6).
func (e *environment) isFreshTerm(shard protocol.ShardID, term protocol.TermNumber) bool {
	return e.syncedRoot != nil && term > e.syncedRoot.Shards[shard].GetNewestTerm().Number
}

// isFreshBlock reports whether no earlier process of this validator can have voted at the term and
// height of block. Every vote is within MaxPipelineDepth of a head that the voter knew (S6).
func (e *environment) isFreshBlock(block protocol.BlockReference) bool {
	return e.isFreshTerm(block.Shard, block.Term) ||
		e.syncedRoot != nil && !isWithinPipeline(e.syncedRoot, block.Shard, block.Height)
}

func (e *environment) verifyCertifiedHeader(committee *protocol.Committee, certified *protocol.CertifiedHeader) error {
	message := e.network.ShardVoteMessage(certified.Header.Reference())
	return committee.VerifyCertificate(e.Signer.BLS(), message, &certified.Certificate, protocol.ShardQuorum(committee.Size()))
}

// drawMembers returns count random members of the shard's current term, with replacement.
func (e *environment) drawMembers(shard protocol.ShardID, count int) []protocol.ValidatorID {
	members, drawn := e.root.Shards[shard].Term.Committee.Members, make([]protocol.ValidatorID, count)
	for index := range drawn {
		drawn[index] = members[e.Loop.Random().IntN(len(members))]
	}
	return drawn
}

func isWithinPipeline(root *rootchain.State, shard protocol.ShardID, height protocol.Height) bool {
	return height <= root.GetHead(shard).Height+protocol.MaxPipelineDepth
}

// isAbandoned reports whether block is above the head and of an ended term, so it cannot become final (S3).
func isAbandoned(record *rootchain.ShardRecord, block protocol.BlockReference) bool {
	return block.Height > record.Head.Height && block.Term < record.Term.Number
}

// listTerms returns the current term, followed by its successor if one is announced.
func listTerms(record *rootchain.ShardRecord) []*rootchain.Term {
	if record.Successor == nil {
		return []*rootchain.Term{&record.Term}
	}
	return []*rootchain.Term{&record.Term, record.Successor}
}

func listLeaders(record *rootchain.ShardRecord) []protocol.ValidatorID {
	return slices.Compact([]protocol.ValidatorID{record.Term.Leader, record.GetNewestTerm().Leader})
}
