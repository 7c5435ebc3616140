package rootnode

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// proofRequest asks for the newest finality proof of Epoch. A proof ends a check at once, whereas a holder with a slow
// uplink may need longer than the check lasts to send blocks to every checker.
type proofRequest struct{ Epoch protocol.Epoch }

// Kind implements host.Message.
func (*proofRequest) Kind() host.Kind { return kindProofRequest }

// Code implements codec.Value.
func (r *proofRequest) Code(c *codec.Codec) { codec.Uint(c, &r.Epoch) }

type proofResponse struct{ protocol.RootProof }

// Kind implements host.Message.
func (*proofResponse) Kind() host.Kind { return kindProofResponse }

func (p *headPoller) requestProof(peer protocol.ValidatorID) {
	p.loop.Send(&proofRequest{p.store.head.state.Epoch}, peer)
}

func (p *headPoller) handleProofRequest(from protocol.ValidatorID, request *proofRequest) error {
	var newest *protocol.RootProof
	if block := p.store.head.block; block != nil {
		newest = block.Proof
	}
	if p.laterProof != nil && p.laterProof.Header.Height > p.store.head.state.Height {
		newest = p.laterProof
	}
	if request.Epoch < p.store.transitions.getCount() {
		if transition, err := p.store.transitions.readTransition(request.Epoch); err == nil && transition != nil {
			newest = &transition.Proof
		}
	}
	if newest != nil && newest.Header.Epoch == request.Epoch {
		p.loop.Send(&proofResponse{*newest}, from)
	}
	return nil
}

// handleProofResponse verifies nothing while this validator follows a running chain.
func (p *headPoller) handleProofResponse(_ protocol.ValidatorID, response *proofResponse) error {
	state, header := p.store.head.state, &response.Header
	if !p.engine.IsStarted() || p.engine.IsCaughtUp() && !p.isStalled() || header.Epoch != state.Epoch || header.Height <= state.Height ||
		p.laterProof != nil && header.Height <= p.laterProof.Header.Height {
		return nil
	}
	if err := response.Verify(p.application.signer.BLS(), state.Network, state.Assignment.Root); err != nil {
		return fmt.Errorf("proof of root height %d: %w", header.Height, err)
	}
	p.laterProof = &response.RootProof
	p.engine.CheckSigners(state.Assignment.Root, p.laterProof)
	return nil
}
