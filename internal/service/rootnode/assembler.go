package rootnode

import (
	"maps"

	"github.com/salvora/salvora/internal/platform/codec"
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
	candidates  []candidateBlock // Decoded, but not verified.
	cancelTimer func()
}

type candidateBlock struct {
	FinalBlock
	commitment erasure.Commitment
	source     protocol.ValidatorID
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
		return a.importCandidates(from)
	}
	return nil
}

// handleResponse also imports the blocks whose shares overtook the response.
func (a *assembler) handleResponse(from protocol.ValidatorID, response *SyncResponse) error {
	if err := a.importer.handleResponse(from, response); err != nil {
		return err
	}
	return a.importCandidates(from)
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
	if body == nil {
		return err
	}
	candidate := candidateBlock{FinalBlock{Proof: message.Proof}, message.Share.Commitment, from}
	if err := codec.Decode(body, &candidate.Body); err != nil {
		return err
	}
	block.candidates = append(block.candidates, candidate)
	return nil
}

// importCandidates returns the error of an invalid candidate only if sender is its source.
func (a *assembler) importCandidates(sender protocol.ValidatorID) (senderErr error) {
	for {
		height := a.store.head.state.Height + 1
		block := a.blocks[height]
		if block == nil || len(block.candidates) == 0 {
			return senderErr
		}
		candidate := block.candidates[0]
		block.candidates = block.candidates[1:]
		if err := a.importBlocks([]*FinalBlock{&candidate.FinalBlock}); err != nil && candidate.source == sender {
			senderErr = err
		}
		if a.store.head.state.Height == height {
			block.cancelTimer()
			a.headCommitment = candidate.commitment
			a.follower.subscriber.recordBlock(candidate.commitment.FragmentCount, func(id protocol.ValidatorID) bool {
				return block.collector.HasShare(id, candidate.commitment)
			})
			a.follower.observeProgress()
		}
	}
}
