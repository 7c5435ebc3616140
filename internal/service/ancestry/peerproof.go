package ancestry

import "github.com/salvora/salvora/protocol"

// proofCall is an unanswered ProofRequest.
type proofCall struct {
	height        protocol.RootHeight
	ancestorsRoot protocol.Hash
	done          func(protocol.Hash)
}

// RequestAncestor asks peer once for the block at height in the chain of header, of which this validator has no state. done gets
// its verified hash, or is never called. A later request to the same peer replaces this one.
func (s *Service) RequestAncestor(header *protocol.RootHeader, height protocol.RootHeight, peer protocol.ValidatorID, done func(protocol.Hash)) {
	s.proofCalls[peer] = proofCall{height, header.AncestorsRoot, done}
	s.config.Loop.Send(&ProofRequest{Height: height, RootHeight: header.Height}, peer)
}

func (s *Service) handleProofResponse(from protocol.ValidatorID, response *ProofResponse) error {
	// An honest answer to a replaced request fails too.
	if call, isOpen := s.proofCalls[from]; isOpen && response.Verify(call.height, call.ancestorsRoot) == nil {
		delete(s.proofCalls, from)
		call.done(response.Hash)
	}
	return nil
}

// handleProofRequest does not answer without the proof. It reads a few pages, and so costs a whole pageBurst.
func (s *Service) handleProofRequest(from protocol.ValidatorID, request *ProofRequest) error {
	now := s.config.Loop.Elapsed()
	if s.root == nil || s.pageLimiter.IsExceeded(from, now) || request.Height >= request.RootHeight || request.RootHeight > s.root.Height {
		return nil
	}
	s.pageLimiter.AddCost(from, pageBurst, now)
	s.ProveAncestors([]protocol.RootHeight{request.Height}, request.RootHeight, func(proofs []*protocol.AncestorProof, err error) {
		if err == nil {
			s.config.Loop.Send(&ProofResponse{*proofs[0]}, from)
		}
	})
	return nil
}
