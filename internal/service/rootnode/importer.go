package rootnode

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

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
	sender             protocol.ValidatorID // Of the latest response.
	isCheckingAncestry bool
}

func (i *importer) handleResponse(from protocol.ValidatorID, response *SyncResponse) error {
	if !i.isStarted {
		return nil // A response for the previous process can arrive before Node.Start.
	}
	if proof := findLaterChainProof(response, i.store.head.state); proof != nil {
		return i.proofs.checkLaterChain(from, proof)
	}
	i.sender = from
	before := i.store.getProgress()
	err := i.importResponse(response)
	i.follower.wasResponseRedundant = i.store.getProgress() == before
	switch {
	case i.store.getProgress() != before:
		i.follower.observeDelivery(from, response.HasMore)
		i.onProgress()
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
	if isOfEarlierChain(&transition.Proof.Header, i.store.head.state) {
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
		if err := verifyProofs(i.bls, head, []*FinalBlock{checkpoint.Block}); err != nil {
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
	next, err := decodeCheckpoint(checkpoint)
	if err != nil || !i.checkVersion(next.state.ProtocolVersion) {
		return err
	}
	if i.findAncestor == nil || i.store.head.state.Height == 0 {
		i.commitCheckpoint(next)
	} else {
		i.checkAncestry(next)
	}
	return nil
}

// checkAncestry installs next only if it provably descends from the head. Otherwise it could erase the only copy of a lost chain.
func (i *importer) checkAncestry(next finalState) {
	head, sender := i.store.head.state, i.sender
	i.isCheckingAncestry = true
	i.findAncestor(next.state, head.Height, sender, func(hash protocol.Hash, isFound bool) {
		i.isCheckingAncestry = false
		switch {
		case i.store.head.state.BlockHash != head.BlockHash: // The result says nothing about the new head.
		case !isFound:
			i.proofs.reportDivergence("no peer has proved that the checkpoint at height %d is one", next.state.Height)
		case hash != head.BlockHash:
			i.proofs.reportLaterChain(&next.block.Proof.Header)
		default:
			i.commitCheckpoint(next)
			i.follower.wasResponseRedundant = false
			i.follower.observeDelivery(sender, true)
			i.onProgress()
		}
	})
}

// importBlocks commits the blocks that continue the chain. It verifies each block's own proof, because
// clients and other peers receive it unchanged, in one batch for each epoch.
func (i *importer) importBlocks(blocks []*FinalBlock) error {
	for {
		head := i.store.head.state
		children := selectChildren(head, blocks)
		if len(children) == 0 {
			return nil
		}
		if err := crypto.BatchVerifications(i.bls, func(bls crypto.BLS) error { return verifyProofs(bls, head, children) }); err != nil {
			return err
		}
		for _, block := range children {
			if canContinue, err := i.importVerifiedBlock(block); !canContinue {
				return err
			}
		}
	}
}

// importVerifiedBlock commits the head's child, whose proof the caller has verified.
func (i *importer) importVerifiedBlock(block *FinalBlock) (canContinue bool, err error) {
	i.checkSigners(i.store.head.state.Assignment.Root, block.Proof)
	next, err := i.store.head.applyBlock(block)
	return err == nil && i.commitBlock(next), err
}

// selectChildren returns the blocks with the heights that follow head, up to the first closing block.
func selectChildren(head *rootchain.State, blocks []*FinalBlock) (children []*FinalBlock) {
	for _, block := range blocks {
		if header := &block.Proof.Header; header.Height == head.Height+1+protocol.RootHeight(len(children)) {
			children = append(children, block)
			if header.Kind == protocol.RootClosing {
				break
			}
		}
	}
	return children
}

func verifyProofs(bls crypto.BLS, head *rootchain.State, blocks []*FinalBlock) error {
	for _, block := range blocks {
		if err := block.Proof.Verify(bls, head.Network, head.Assignment.Root); err != nil {
			return err
		}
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
