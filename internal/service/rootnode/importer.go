package rootnode

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// maxGroupBlocks bounds the blocks that share a certificate, and so the headers that this adds to a proof.
const maxGroupBlocks = 8

// importer verifies sync responses and commits what continues the local chain. Data that does not
// continue it is skipped without an error, because honest responses race with each other.
type importer struct {
	loop     host.Host
	bls      crypto.BLS
	store    *store
	follower *follower
	release  protocol.Release
	// commitBlock returns false after Host.Fail.
	commitBlock      func(finalState) bool
	commitCheckpoint func(finalState)
	// checkSigners receives each verified proof above the head.
	checkSigners func(*protocol.Committee, *protocol.RootProof)
	// onProgress runs after each response that has extended the store.
	onProgress func()
	isStarted  bool

	proofs             *proofTracker
	findAncestor       AncestorFinder       // May be nil.
	sender             protocol.ValidatorID // Of the latest response or push.
	isCheckingAncestry bool
	hasMore            bool // Of the response that is being imported.
	importedSize       int  // Of the bodies that it has added to the chain.
}

func (i *importer) handleResponse(from protocol.ValidatorID, response *SyncResponse) error {
	if !i.isStarted {
		return nil // A response for the previous process can arrive before Node.Start.
	}
	if proof := i.store.findLaterChainProof(response); proof != nil {
		return i.proofs.checkLaterChain(from, proof)
	}
	if i.proofs.copies.isExcluded(from) {
		i.follower.observeUseless(from, true)
		return nil
	}
	before, startTime := i.store.getProgress(), i.loop.Elapsed()
	i.sender, i.hasMore, i.importedSize = from, response.HasMore, 0
	err := i.importResponse(response)
	i.hasMore = false
	after := i.store.getProgress()
	isBatch := after.Height > before.Height+maxPartialBlocks ||
		response.HasMore && (after.TransitionCount > before.TransitionCount || i.importedSize >= targetResponseSize/2)
	isOvertaken := len(response.Blocks) > 0 && response.Blocks[0].Proof.Header.Height <= before.Height &&
		(!isBatch || !i.follower.isLatestPoll(from, response.Blocks[0].Proof.Header.Height-1))
	if isOvertaken && err == nil {
		i.follower.observeOvertaken(from, len(response.Blocks) > maxPartialBlocks || response.HasMore)
	} else if err != nil || after == before && !i.isCheckingAncestry {
		i.follower.observeUseless(from, err != nil)
	}
	switch {
	case after != before:
		i.follower.observeDelivery(from, delivery{hasMore: response.HasMore, isBatch: isBatch && err == nil, isOvertaken: isOvertaken})
		i.onProgress()
		if len(response.Blocks) > 0 && response.Checkpoint == nil {
			i.follower.meter.measureImport(i.store.head, startTime, before.Height)
		}
	case len(response.Blocks) > 0 && response.Blocks[0].Proof.Header.Height > before.Height+1:
		i.follower.observeLagHint(from) // An earlier push was lost.
	}
	return err
}

func (i *importer) importResponse(response *SyncResponse) error {
	for _, transition := range response.Transitions {
		if canContinue, err := i.importTransition(transition); !canContinue {
			return err
		}
	}
	if response.Checkpoint != nil {
		return i.importCheckpoint(response.Checkpoint)
	}
	return i.importBlocks(response.Blocks)
}

func (i *importer) importTransition(transition *protocol.EpochTransition) (canContinue bool, err error) {
	log := i.store.transitions
	if transition.Proof.Header.Epoch != log.getCount() {
		return true, nil
	}
	header, head := &transition.Proof.Header, i.store.head.state
	if isOfEarlierChain(header, head) || header.Opening != log.getNextOpening() || header.Epoch+1 == head.Epoch && header.Hash() != head.Opening {
		return false, nil
	}
	if err := transition.Verify(i.bls, i.store.head.state.Network, log.getNextCommittee()); err != nil {
		return false, fmt.Errorf("transition of epoch %d: %w", log.getCount(), err)
	}
	if !i.checkVersion(transition.Proof.Header.ProtocolVersion) {
		return false, nil
	}
	if transition.Proof.Header.Height > i.store.head.state.Height {
		i.checkSigners(log.getNextCommittee(), &transition.Proof)
	}
	i.store.transitionSource = new(i.sender)
	return checkDisk(i.loop, log.appendTransition(transition)), nil
}

// importCheckpoint accepts a snapshot of the current epoch, or the closing block of a verified transition.
func (i *importer) importCheckpoint(checkpoint *Checkpoint) error {
	header := &checkpoint.Block.Proof.Header
	if header.Height <= i.store.head.state.Height || isOfEarlierChain(header, i.store.head.state) {
		return nil
	}
	if header.Height == i.store.head.state.Height+1 {
		return i.importBlocks([]*FinalBlock{checkpoint.Block}) // Installing the state would discard the block log.
	}
	if head := i.store.head.state; header.Kind != protocol.RootClosing {
		if header.Epoch != head.Epoch {
			return nil
		}
		if err := checkpoint.Block.Proof.Verify(i.bls, head.Network, head.Assignment.Root); err != nil {
			return err
		}
		i.checkSigners(head.Assignment.Root, checkpoint.Block.Proof)
		return i.installCheckpoint(checkpoint)
	}
	transition, err := i.store.transitions.readTransition(header.Epoch)
	if !checkDisk(i.loop, err) || transition == nil {
		return nil
	}
	if *header != transition.Proof.Header {
		return fmt.Errorf("%w: checkpoint of epoch %d has closing block %s, expected %s",
			protocol.ErrInvalidProof, header.Epoch, header.Hash(), transition.Proof.Header.Hash())
	}
	checkpoint.Block.Proof = &transition.Proof
	return i.installCheckpoint(checkpoint)
}

func (i *importer) installCheckpoint(checkpoint *Checkpoint) error {
	if i.isCheckingAncestry {
		return nil
	}
	if err := checkpoint.Block.decodeBody(); err != nil {
		return err
	}
	next, err := decodeCheckpoint(checkpoint)
	if err != nil || !i.checkVersion(next.state.ProtocolVersion) {
		return err
	}
	if i.findAncestor == nil || i.store.head.state.Height == 0 {
		i.store.headSource = new(i.sender)
		i.commitCheckpoint(next)
	} else {
		i.checkAncestry(next)
	}
	return nil
}

// checkAncestry installs next only if it provably descends from the head. Otherwise it could erase the only copy of a lost chain.
func (i *importer) checkAncestry(next finalState) {
	head, sender := i.store.head.state, i.sender
	i.isCheckingAncestry, i.follower.replayStartTime = true, i.loop.Elapsed() // Blocks get a turn if it fails.
	i.findAncestor(next.state, head.Height, sender, func(hash protocol.Hash, isFound bool) {
		i.isCheckingAncestry = false
		switch {
		case i.store.head.state.BlockHash != head.BlockHash: // The result says nothing about the new head.
		case !isFound:
			i.proofs.reportDivergence("no peer has proved that the checkpoint at height %d is one", next.state.Height)
		case hash != head.BlockHash:
			i.proofs.reportLaterChain(&next.block.Proof.Header, sender)
		default:
			i.store.headSource = &sender
			i.commitCheckpoint(next)
			i.follower.observeDelivery(sender, delivery{hasMore: true, isBatch: true})
			i.onProgress()
		}
	})
}

// importBlocks commits the blocks that continue the chain. It verifies one certificate for each group of them, so that a
// slow machine catches up more cheaply than it follows.
func (i *importer) importBlocks(blocks []*FinalBlock) error {
	for {
		head := i.store.head.state
		children := selectChildren(head, blocks)
		if len(children) == 0 {
			return nil
		}
		if err := shareLastProof(children); err != nil {
			return err
		}
		if err := children[len(children)-1].Proof.Verify(i.bls, head.Network, head.Assignment.Root); err != nil {
			return err
		}
		for _, block := range children {
			i.importedSize += len(block.encodedBody)
			if err := block.decodeBody(); err != nil {
				return err
			}
			if canContinue, err := i.importVerifiedBlock(block); !canContinue {
				return err
			}
		}
	}
}

// importVerifiedBlock commits the head's child, whose proof the caller has verified.
func (i *importer) importVerifiedBlock(block *FinalBlock) (canContinue bool, err error) {
	next, err := i.store.head.applyBlock(block)
	if err != nil { // The signers of a lost chain's block show no loss of votes in this one.
		return false, err
	}
	i.checkSigners(i.store.head.state.Assignment.Root, block.Proof)
	i.store.headSource = new(i.sender)
	return i.commitBlock(next), nil
}

// selectChildren returns up to maxGroupBlocks blocks with the heights that follow head, up to the first closing block.
func selectChildren(head *rootchain.State, blocks []*FinalBlock) (children []*FinalBlock) {
	for _, block := range blocks {
		if header := &block.Proof.Header; header.Height == head.Height+1+protocol.RootHeight(len(children)) {
			if len(children) > 0 && len(children)+len(block.Proof.Descendants) >= maxGroupBlocks {
				break
			}
			if children = append(children, block); header.Kind == protocol.RootClosing {
				break
			}
		}
	}
	return children
}

// shareLastProof replaces the proof of each block with one that is valid if the last block's is. Clients and peers get the
// stored proofs, so no unverified one may remain.
func shareLastProof(blocks []*FinalBlock) error {
	for index := len(blocks) - 2; index >= 0; index-- {
		header, child := blocks[index].Proof.Header, blocks[index+1].Proof
		if child.Header.Parent != header.Hash() {
			return fmt.Errorf("%w: root height %d is not the parent of the next block", protocol.ErrInvalidProof, header.Height)
		}
		blocks[index].Proof = &protocol.RootProof{Header: header, Descendants: append([]protocol.RootHeader{child.Header}, child.Descendants...), Certificate: child.Certificate}
	}
	return nil
}

// checkVersion takes the version of a final state or header. If the release lacks it, the node stops as if it had crashed
// just before that block, so it has signed nothing under the new rules.
func (i *importer) checkVersion(version protocol.Version) (isSupported bool) {
	err := i.release.CheckLatest(version)
	if err != nil {
		i.loop.Fail(err)
	}
	return err == nil
}
