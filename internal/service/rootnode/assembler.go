package rootnode

import (
	"cmp"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

// maxPartialBlocks bounds the heights above the head whose shares are kept.
const maxPartialBlocks = 4

// assembler decodes final blocks from the shares and proofs of the follower's sources, and passes them to the importer.
// Shares usually arrive first, so a block is complete with the fastest source's proof.
type assembler struct {
	*importer
	// blocks includes the head's height, to tell the sources that were merely slower from those that have failed.
	blocks map[protocol.RootHeight]*partialBlock
}

type partialBlock struct {
	collector *broadcast.Collector
	// commitments holds that of each source's first proof.
	commitments map[protocol.ValidatorID]erasure.Commitment
	unchecked   []receivedProof
	verified    *FinalBlock        // Nil until the shares yield a proved body.
	commitment  erasure.Commitment // Of verified.
	cancelTimer func()
}

type receivedProof struct {
	*BlockProof
	from protocol.ValidatorID
}

// isDeliveredBy reports whether source has sent both the proof and its share of the verified block.
func (b *partialBlock) isDeliveredBy(source protocol.ValidatorID) bool {
	return b.verified != nil && b.commitments[source] == b.commitment && b.collector.HasShare(source, b.commitment)
}

func newAssembler(importer *importer) *assembler {
	return &assembler{importer: importer, blocks: make(map[protocol.RootHeight]*partialBlock)}
}

// openBlock returns nil unless from is a source, and height is the head's or one of the next maxPartialBlocks.
func (a *assembler) openBlock(from protocol.ValidatorID, height protocol.RootHeight) *partialBlock {
	head := a.store.head.state.Height
	if a.follower.subscriber.findSource(from) < 0 || a.proofs.copies.isExcluded(from) || height < head || height > head+maxPartialBlocks {
		return nil
	}
	if a.blocks[height] == nil {
		maps.DeleteFunc(a.blocks, func(old protocol.RootHeight, _ *partialBlock) bool { return old < head })
		a.blocks[height] = &partialBlock{collector: broadcast.NewCollector(), commitments: map[protocol.ValidatorID]erasure.Commitment{}}
	}
	return a.blocks[height]
}

func (a *assembler) handleShare(from protocol.ValidatorID, message *BlockShare) error {
	block := a.openBlock(from, message.Height)
	if block == nil {
		return nil
	}
	if err := block.collector.AddShare(from, &message.Share); err != nil {
		return err
	}
	return a.assembleBlock(from, message.Height, block)
}

func (a *assembler) handleProof(from protocol.ValidatorID, message *BlockProof) error {
	height, head := message.Proof.Header.Height, a.store.head.state
	block := a.openBlock(from, height)
	if block == nil {
		if height > head.Height && a.follower.subscriber.findSource(from) >= 0 {
			a.follower.observeLagHint(from)
		}
		return nil
	}
	if _, isRepeated := block.commitments[from]; isRepeated {
		return nil
	}
	block.commitments[from], block.unchecked = message.Commitment, append(block.unchecked, receivedProof{message, from})
	if block.cancelTimer == nil && height > head.Height {
		a.follower.restartTimeout()
		block.cancelTimer = a.loop.After(broadcast.GetRepairDelay(message.Commitment, head.Parameters.FragmentSize), func() {
			if height > a.store.head.state.Height {
				a.follower.observeLagHint(from)
			}
		})
	}
	return a.assembleBlock(from, height, block)
}

// assembleBlock checks each proof once its shares suffice. It returns the error of only the proof of from.
func (a *assembler) assembleBlock(from protocol.ValidatorID, height protocol.RootHeight, block *partialBlock) (proofErr error) {
	if subscriber := a.follower.subscriber; height == a.store.head.state.Height {
		if block.isDeliveredBy(from) {
			subscriber.sources[subscriber.findSource(from)].missedCount = 0
		}
		return nil
	}
	startTime, startHeight := a.loop.Elapsed(), a.store.head.state.Height
	block.unchecked = slices.DeleteFunc(block.unchecked, func(received receivedProof) (isChecked bool) {
		if block.verified != nil {
			return true
		}
		body := block.collector.DecodePayload(received.Commitment)
		if body == nil {
			return false
		}
		var err error
		if block.verified, err = a.verifyBlock(received.Proof, body); received.from == from {
			proofErr = err
		}
		block.commitment = received.Commitment
		return true
	})
	a.sender = from
	importErr := a.importCandidates()
	a.follower.meter.measureImport(a.store.head, startTime, startHeight)
	return cmp.Or(importErr, proofErr)
}

// handleResponse also imports the blocks whose shares overtook the response.
func (a *assembler) handleResponse(from protocol.ValidatorID, payload []byte) error {
	response := &SyncResponse{keepsBodiesEncoded: true}
	if err := codec.Decode(payload, response); err != nil {
		return err
	}
	if err := a.importer.handleResponse(from, response); err != nil {
		return err
	}
	return a.importCandidates()
}

// verifyBlock returns nil for another epoch than the head's, whose committee may differ. Subscriptions end with their epoch.
func (a *assembler) verifyBlock(proof *protocol.RootProof, body []byte) (*FinalBlock, error) {
	head, block := a.store.head.state, &FinalBlock{Proof: proof, encodedBody: body}
	if proof.Header.Epoch != head.Epoch {
		return nil, nil
	}
	if err := proof.Verify(a.bls, head.Network, head.Assignment.Root); err != nil {
		return nil, err
	}
	if err := block.decodeBody(); err != nil {
		return nil, err
	}
	return block, nil
}

// importCandidates commits the verified blocks that continue the chain.
func (a *assembler) importCandidates() error {
	for {
		block := a.blocks[a.store.head.state.Height+1]
		if block == nil || block.verified == nil {
			return nil
		}
		if canContinue, err := a.importVerifiedBlock(block.verified); !canContinue {
			block.verified = nil
			return err
		}
		block.cancelTimer()
		a.follower.subscriber.recordBlock(block.commitment.FragmentCount, block.isDeliveredBy)
		a.follower.observeProgress()
	}
}
