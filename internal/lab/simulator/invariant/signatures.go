package invariant

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// messagePrefixSize covers the network id and the type byte of a signed message.
const messagePrefixSize = len(protocol.NetworkID{}) + 1

// Signer checks everything that one honest validator signs, across its restarts: each vote is durable
// before it is signed, and no two signatures conflict.
type Signer struct {
	chain   *RootChain
	id      protocol.ValidatorID
	network protocol.NetworkID

	shardHashes map[shardPosition]protocol.Hash
	rootVotes   map[rootPosition]rootVote
	// unconfirmedVotes wait for their header, which a signed message names only by hash.
	unconfirmedVotes []shardVote
	// finalVotes holds the final blocks for which the validator has voted since its last loss of data.
	finalVotes    []protocol.BlockReference
	dataLossCount int
}

// shardPosition admits one signature of each kind.
type shardPosition struct {
	isProposal bool
	shard      protocol.ShardID
	term       protocol.TermNumber
	height     protocol.Height
}

type shardVote struct {
	block         protocol.BlockReference
	syncedFiles   [][]byte // Of the block's shard, when the vote was signed.
	dataLossCount int      // Of the Signer, when the vote was signed.
}

type rootPosition struct {
	kind  protocol.RootVoteKind
	epoch protocol.Epoch
	view  protocol.View
}

type rootVote struct {
	rootPosition
	hash          protocol.Hash
	origin        protocol.Origin
	dataLossCount int // Of the Signer, when the vote was signed.
}

// Code implements codec.Value for the fields of protocol.RootStatement.GetMessage.
func (v *rootVote) Code(c *codec.Codec) {
	v.kind.Code(c)
	codec.Uint(c, &v.epoch)
	codec.Uint(c, &v.view)
	if v.hash.Code(c); v.kind == protocol.RootNotarize {
		v.origin.Code(c)
	}
}

// NewSigner returns the record of a validator that has signed nothing.
func NewSigner(chain *RootChain, id protocol.ValidatorID) *Signer {
	return &Signer{
		chain: chain, id: id, network: chain.GetLatest().Network,
		shardHashes: map[shardPosition]protocol.Hash{}, rootVotes: map[rootPosition]rootVote{},
	}
}

// ObserveDataLoss records that the validator's disk lost synced data.
func (s *Signer) ObserveDataLoss() { s.dataLossCount, s.finalVotes = s.dataLossCount+1, nil }

// ListStoredBlocks returns the shard blocks for which the validator has voted since its last loss of data: the final ones, and
// those above their shard's head.
func (s *Signer) ListStoredBlocks() (final, pending []protocol.BlockReference) {
	for _, vote := range s.unconfirmedVotes {
		if vote.dataLossCount == s.dataLossCount {
			pending = append(pending, vote.block)
		}
	}
	return s.finalVotes, pending
}

// ObserveSignature checks a message that the validator is about to sign.
func (s *Signer) ObserveSignature(message []byte, disk *storagetest.MemoryFS) error {
	decodeAs := func(example []byte, value codec.Value) bool {
		fields, hasPrefix := bytes.CutPrefix(message, example[:messagePrefixSize])
		return hasPrefix && codec.Decode(fields, value) == nil
	}
	var vote rootVote
	var block protocol.BlockReference
	switch {
	case decodeAs(simplex.Statement{}.GetMessage(s.network, 0), &vote):
		return s.observeRootVote(vote, disk)
	case decodeAs(s.network.ShardVoteMessage(block), &block):
		s.unconfirmedVotes = append(s.unconfirmedVotes, shardVote{block, disk.ReadSyncedFiles(fmt.Sprint("shards/", block.Shard)), s.dataLossCount})
		return s.observeShardSignature(block, false)
	}
	return nil
}

// ObserveProposal checks a shard proposal that the validator sends. One that it only relays is ignored.
func (s *Signer) ObserveProposal(header *protocol.ShardHeader) error {
	if term, isOpen := s.chain.states[header.RootHeight].Shards[header.Shard].FindTerm(header.Term); isOpen && term.Leader == s.id {
		return s.observeShardSignature(header.Reference(), true)
	}
	return nil
}

// ObserveRootProposal is ObserveProposal for a root block. checkErr is the result of RootChain.CheckProposal.
func (s *Signer) ObserveRootProposal(header *protocol.RootHeader, disk *storagetest.MemoryFS, checkErr error) error {
	opening := slices.IndexFunc(s.chain.states, func(state *rootchain.State) bool { return state.Epoch == header.Epoch })
	if s.chain.states[opening].Assignment.GetRootLeader(header.View.GetRun()) != s.id {
		return nil
	}
	if checkErr != nil {
		return fmt.Errorf("S3: an honest leader's proposal for view %d of epoch %d is invalid: %w", header.View, header.Epoch, checkErr)
	}
	statement := header.GetStatement(protocol.RootPropose)
	return s.observeRootVote(rootVote{rootPosition: rootPosition{statement.Kind, header.Epoch, header.View}, hash: statement.Hash, origin: statement.Origin}, disk)
}

// CheckFinalVotes checks that each block that has become final was durable when the validator voted for it.
func (s *Signer) CheckFinalVotes() (err error) {
	s.unconfirmedVotes = slices.DeleteFunc(s.unconfirmedVotes, func(vote shardVote) bool {
		block := vote.block
		header := s.chain.FindHeader(block.Shard, block.Height, block.Hash)
		if header != nil && !containsEncoding(vote.syncedFiles, header) {
			err = fmt.Errorf("S1: vote for height %d of shard %d before the block was fsynced", block.Height, block.Shard)
		}
		if header != nil && vote.dataLossCount == s.dataLossCount {
			s.finalVotes = append(s.finalVotes, block)
		}
		return block.Height <= s.chain.GetLatest().GetHead(block.Shard).Height
	})
	return err
}

func (s *Signer) observeShardSignature(block protocol.BlockReference, isProposal bool) error {
	position := shardPosition{isProposal, block.Shard, block.Term, block.Height}
	if previous, found := s.shardHashes[position]; found && previous != block.Hash {
		return fmt.Errorf("S6: signatures for shard blocks %s and %s at %+v", previous, block.Hash, position)
	}
	s.shardHashes[position] = block.Hash
	return nil
}

func (s *Signer) observeRootVote(vote rootVote, disk *storagetest.MemoryFS) error {
	if !containsEncoding(disk.ReadSyncedFiles("simplex"), &simplex.Statement{Kind: vote.kind, View: vote.view, Hash: vote.hash, Origin: vote.origin}) {
		return fmt.Errorf("S5: root vote %+v was signed before it was fsynced", vote.rootPosition)
	}
	if previous, found := s.rootVotes[vote.rootPosition]; found && previous.hash != vote.hash {
		return fmt.Errorf("S5: signatures for root blocks %s and %s at %+v", previous.hash, vote.hash, vote.rootPosition)
	}
	vote.dataLossCount = s.dataLossCount
	s.rootVotes[vote.rootPosition] = vote
	return s.checkRun(vote.epoch, vote.view.GetRun())
}

// checkRun looks for a finalize vote that a nullify vote covers: one for the same or an earlier view of
// the run. S6 accepts this conflict only if the finalize vote was lost before the member nullified.
func (s *Signer) checkRun(epoch protocol.Epoch, run uint64) error {
	lastView := protocol.View(run * protocol.RootRunLength)
	for view := lastView - protocol.RootRunLength + 1; view <= lastView; view++ {
		nullify, hasNullified := s.rootVotes[rootPosition{protocol.RootNullify, epoch, view}]
		for covered := view; hasNullified && covered <= lastView; covered++ {
			finalize, found := s.rootVotes[rootPosition{protocol.RootFinalize, epoch, covered}]
			if found && finalize.dataLossCount >= nullify.dataLossCount {
				return fmt.Errorf("S5: votes to nullify view %d and to finalize view %d of epoch %d", view, covered, epoch)
			}
		}
	}
	return nil
}

func containsEncoding(files [][]byte, value codec.Value) bool {
	encoding := codec.Encode(value)
	return slices.ContainsFunc(files, func(data []byte) bool { return bytes.Contains(data, encoding) })
}
