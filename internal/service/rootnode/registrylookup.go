package rootnode

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// RegistryLookup follows the root chain in memory, for keys whose ID is unknown, and which so cannot
// start a Node. Its peers may be the only holders of the chain, and serve no API. All methods must run on its loop.
type RegistryLookup struct {
	loop          host.Host
	bls           crypto.BLS
	head, opening *rootchain.State
	// epoch is the latest whose committee is verified, and closingHash is that of the block which has opened it.
	epoch       protocol.Epoch
	committee   *protocol.Committee
	closingHash protocol.Hash
}

// NewRegistryLookup registers its message handler on loop.
func NewRegistryLookup(loop host.Host, bls crypto.BLS, head *rootchain.State) *RegistryLookup {
	l := &RegistryLookup{loop: loop, bls: bls, head: head, opening: head, epoch: head.Epoch, committee: head.Assignment.Root, closingHash: head.Opening}
	loop.Register(kindSyncResponse, l.handleResponse)
	return l
}

// GetOpening returns the latest verified state that opens an epoch, or else the first head.
func (l *RegistryLookup) GetOpening() *rootchain.State { return l.opening }

// BuildRequest returns the message to send to any peer. The lookup asks one that delivers again by itself.
func (l *RegistryLookup) BuildRequest() *SyncRequest {
	return &SyncRequest{Height: l.head.Height, Epoch: l.head.Epoch, TransitionCount: l.epoch, PrefersCheckpoint: true}
}

// BuildProbes returns the exchange with the peers that the known registry lacks.
func (l *RegistryLookup) BuildProbes() *host.Probes {
	return &host.Probes{Requests: []host.Message{l.BuildRequest()}, DownloadKinds: []host.Kind{kindSyncResponse}}
}

func (l *RegistryLookup) handleResponse(from protocol.ValidatorID, payload []byte) error {
	response, before := &SyncResponse{keepsBodiesEncoded: true}, *l.BuildRequest()
	if err := codec.Decode(payload, response); err != nil {
		return err
	}
	if err := l.importResponse(response); err != nil {
		return err
	}
	if request := l.BuildRequest(); *request != before && response.HasMore {
		l.loop.Send(request, from)
	}
	return nil
}

// importResponse skips what does not continue the chain, because honest responses race with each other.
func (l *RegistryLookup) importResponse(response *SyncResponse) error {
	for _, transition := range response.Transitions {
		if header := &transition.Proof.Header; header.Epoch == l.epoch && header.Opening == l.closingHash {
			if err := transition.Verify(l.bls, l.head.Network, l.committee); err != nil {
				return fmt.Errorf("transition of epoch %d: %w", l.epoch, err)
			}
			l.epoch, l.committee, l.closingHash = l.epoch+1, &transition.Next, header.Hash()
		}
	}
	if checkpoint := response.Checkpoint; checkpoint != nil && checkpoint.Block.Proof.Header.Height > l.head.Height {
		return l.importBlock(checkpoint.Block, func() (finalState, error) { return decodeCheckpoint(checkpoint) })
	}
	for _, block := range response.Blocks {
		if block.Proof.Header.Height == l.head.Height+1 {
			if err := l.importBlock(block, func() (finalState, error) { return finalState{state: l.head}.applyBlock(block) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// importBlock takes the state from deriveState, if block is of the head's epoch or has opened the latest verified one.
func (l *RegistryLookup) importBlock(block *FinalBlock, deriveState func() (finalState, error)) error {
	if header := &block.Proof.Header; header.Hash() != l.closingHash {
		if header.Epoch != l.head.Epoch {
			return nil
		}
		if err := block.Proof.Verify(l.bls, l.head.Network, l.head.Assignment.Root); err != nil {
			return err
		}
	}
	if err := block.decodeBody(); err != nil {
		return err
	}
	next, err := deriveState()
	if err != nil {
		return err
	}
	if l.head = next.state; l.head.Epoch > l.opening.Epoch {
		l.opening = l.head
	}
	if l.head.Epoch > l.epoch {
		l.epoch, l.committee, l.closingHash = l.head.Epoch, l.head.Assignment.Root, l.head.BlockHash
	}
	return nil
}
