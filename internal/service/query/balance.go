package query

import (
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// proveBalance returns nil until the replica's state is a head that reflects request.
func (r *replica) proveBalance(request *Request) *Response {
	if receipt.CheckReadable(r.final, request.Address, request.After) != nil {
		return nil
	}
	proof, err := receipt.NewBalanceProof(r.final, r.getState(), request.Address)
	if err != nil {
		return &Response{Result: ResultNotServing}
	}
	if request.Hold != (protocol.Hash{}) {
		proof.Hold = receipt.NewHoldProof(r.getState(), request.Address, request.Hold)
	}
	return &Response{Result: ResultDone, Balance: proof}
}
