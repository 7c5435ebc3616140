package query

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// ProvedPayees is the result of ProvePayees.
type ProvedPayees struct {
	Final  protocol.HeaderProof
	Proofs []*protocol.PayeeProof // In the order of the request.
}

// Code implements codec.Value.
func (p *ProvedPayees) Code(c *codec.Codec) {
	p.Final.Code(c)
	codec.PointerList(c, &p.Proofs, protocol.MaxPayees)
}

// ProvePayees proves whether at most protocol.MaxPayees addresses exist in shard, at this node's root height or a
// later one. A proof is of no use if the root has meanwhile given its slot to another shard.
func (s *Service) ProvePayees(caller Caller, shard protocol.ShardID, payees []protocol.Address, done func(*ProvedPayees, error)) {
	root := s.roots.getState()
	known := receipt.NewHeightToken(root.Height, shard, root.GetHead(shard).Height)
	s.router.startCall(&call{
		caller:    caller,
		Request:   Request{Operation: OperationPayees, Shard: shard, Timeout: DefaultTimeout, After: []protocol.Token{known}, Payees: payees},
		onFailure: func(err error) { done(nil, err) },
		onResponse: func(response *Response) error {
			err := response.Payees.verifyProofs(shard, root.Height, payees)
			if err == nil {
				done(response.Payees, nil)
			}
			return err
		},
	})
}

// verifyProofs requires that p is nil or that p.Final is verified.
func (p *ProvedPayees) verifyProofs(shard protocol.ShardID, minRootHeight protocol.RootHeight, payees []protocol.Address) error {
	if p == nil || len(p.Proofs) != len(payees) || p.Final.Header.Shard != shard || !p.Final.IsHead() {
		return errors.New("response lacks a proof for each payee under the shard's head")
	}
	head := p.Final.GetHeadState()
	for index, proof := range p.Proofs {
		if rootHeight := p.Final.Root.Header.Height; proof.Payee != payees[index] || proof.RootHeight != rootHeight {
			return fmt.Errorf("proof %d is for %s at root height %d, expected %s at %d", index, proof.Payee, proof.RootHeight, payees[index], rootHeight)
		}
		if err := cmp.Or(proof.VerifyHead(head), proof.VerifyPaths()); err != nil {
			return err
		}
	}
	return receipt.CheckRootHeight(&p.Final, minRootHeight)
}

// provePayees returns nil until the replica's state is a head that reflects request.
func (r *replica) provePayees(request *Request) *Response {
	if !r.final.IsHead() || receipt.CheckRootHeight(r.final, receipt.GetRootHeight(request.After)) != nil {
		return nil
	}
	proofs, creditCount := r.getState().ProvePayees(r.final, request.Payees), 0
	for _, proof := range proofs {
		if proof.Inbox != nil {
			creditCount += len(proof.Inbox.Bucket)
		}
	}
	// Payers choose the bucket of an address, and each proof repeats its own. A whole inbox fits, so one payee always gets a proof.
	if creditCount > protocol.MaxBlockCredits {
		return &Response{Result: ResultBusy}
	}
	return &Response{Result: ResultDone, Payees: &ProvedPayees{Final: *r.final, Proofs: proofs}}
}
