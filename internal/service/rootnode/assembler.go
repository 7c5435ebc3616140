package rootnode

import (
	"fmt"
	"maps"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

// maxPartialBlocks bounds the heights above the head whose shares are kept.
const maxPartialBlocks = 4

// assembler decodes final blocks from the shares of the follower's sources, and passes them to the importer.
type assembler struct {
	*importer
	blocks map[protocol.RootHeight]*partialBlock
	// headCommitment is that of the latest imported block. It tells a spare share from a false one.
	headCommitment erasure.Commitment
}

type partialBlock struct {
	collector   *broadcast.Collector
	verified    *FinalBlock        // Nil until the shares yield a proved body.
	commitment  erasure.Commitment // Of verified.
	cancelTimer func()
}

func newAssembler(importer *importer) *assembler {
	return &assembler{importer: importer, blocks: make(map[protocol.RootHeight]*partialBlock)}
}

func (a *assembler) handleShare(from protocol.ValidatorID, message *BlockShare) error {
	subscriber, height, head := a.follower.subscriber, message.Proof.Header.Height, a.store.head.state.Height
	switch index := subscriber.findSource(from); {
	case index < 0:
	case height == head && message.Share.Commitment == a.headCommitment:
		subscriber.sources[index].missedCount = 0
	case height > head+maxPartialBlocks:
		a.follower.observeLagHint(from)
	case height > head:
		if err := a.addShare(from, message); err != nil {
			return err
		}
		return a.importCandidates()
	}
	return nil
}

// handleResponse also imports the blocks whose shares overtook the response.
func (a *assembler) handleResponse(from protocol.ValidatorID, response *SyncResponse) error {
	if err := a.importer.handleResponse(from, response); err != nil {
		return err
	}
	return a.importCandidates()
}

func (a *assembler) addShare(from protocol.ValidatorID, message *BlockShare) error {
	height := message.Proof.Header.Height
	block := a.blocks[height]
	if block == nil {
		maps.DeleteFunc(a.blocks, func(old protocol.RootHeight, _ *partialBlock) bool { return old <= a.store.head.state.Height })
		a.follower.restartTimeout()
		delay := broadcast.GetRepairDelay(message.Share.Commitment, a.store.head.state.Parameters.FragmentSize)
		block = &partialBlock{collector: broadcast.NewCollector(), cancelTimer: a.loop.After(delay, func() {
			if height > a.store.head.state.Height {
				a.follower.observeLagHint(from)
			}
		})}
		a.blocks[height] = block
	}
	body, err := block.collector.AddShare(from, &message.Share)
	if body == nil || block.verified != nil {
		return err
	}
	block.commitment = message.Share.Commitment
	block.verified, err = a.verifyBlock(message.Proof, body)
	return err
}

// verifyBlock authenticates body before it decodes it, because a forged one can decode to over 50 times its size.
// It returns nil for another epoch than the head's, whose committee may differ. Subscriptions end with their epoch.
func (a *assembler) verifyBlock(proof *protocol.RootProof, body []byte) (*FinalBlock, error) {
	head, header := a.store.head.state, &proof.Header
	if header.Epoch != head.Epoch {
		return nil, nil
	}
	if hash := crypto.Sum(crypto.DomainRootBody, body); hash != header.BodyHash {
		return nil, fmt.Errorf("the shares of root height %d have body hash %s, expected %s", header.Height, hash, header.BodyHash)
	}
	if err := proof.Verify(a.bls, head.Network, head.Assignment.Root); err != nil {
		return nil, err
	}
	block := &FinalBlock{Proof: proof}
	if err := codec.Decode(body, &block.Body); err != nil {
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
		a.headCommitment = block.commitment
		a.follower.subscriber.recordBlock(block.commitment.FragmentCount, func(id protocol.ValidatorID) bool {
			return block.collector.HasShare(id, block.commitment)
		})
		a.follower.observeProgress()
	}
}
