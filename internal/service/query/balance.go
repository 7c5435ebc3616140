package query

import (
	"slices"

	"github.com/salvora/salvora/internal/core/receipt"
)

// proveBalance answers request at the newest root height at which the replica's state is its shard's head. It
// returns nil if there is none that reflects the request.
func (r *replica) proveBalance(roots *rootHistory, request *Request) *Response {
	for _, update := range slices.Backward(roots.updates) {
		if update.State.GetHead(request.Shard).Height != r.final.Header.Height {
			continue
		}
		final, found := update.ProveHeader(request.Shard, r.final.Header.Height)
		if !found || receipt.CheckReadable(final, request.Address, request.After) != nil {
			break
		}
		proof, err := receipt.NewBalanceProof(final, r.getState(), request.Address)
		if err != nil {
			return &Response{Result: ResultNotServing}
		}
		return &Response{Result: ResultDone, Balance: proof}
	}
	return nil
}
