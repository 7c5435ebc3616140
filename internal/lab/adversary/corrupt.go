package adversary

import (
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// inventedHeightOffset is how far ahead of the true root height an invented one is.
const inventedHeightOffset = 1_000_000

// corruptBytes changes one bit in the middle of data, where an encoding most often stays well-formed.
func corruptBytes(data []byte) {
	if len(data) > 0 {
		data[len(data)/2] ^= 1
	}
}

// corruptSyncResponses serves syncing peers altered snapshots and blocks, and invented root heights.
func corruptSyncResponses(i *interceptor) {
	alterSends(i, func(response *statesync.ChunkResponse) { corruptBytes(response.Data) })
	alterSends(i, func(response *archive.Response) {
		if response.Holders = nil; len(response.Segment) > 0 {
			corruptBytes(response.Segment)
		}
	})
	alterSends(i, func(response *statesync.BlockResponse) {
		if count := len(response.Headers); count > 1 {
			forgeState(response.Headers[count-1])
		} else if len(response.Bodies) > 0 {
			corruptBytes(response.Bodies[0])
		}
	})
	alterSends(i, func(response *rootnode.SyncResponse) {
		response.HasMore = true
		for _, transition := range response.Transitions {
			transition.Next.Keys[0] = transition.Next.Keys[transition.Next.Size()-1]
		}
		if response.Checkpoint != nil {
			corruptBytes(response.Checkpoint.State)
		}
		for _, block := range response.Blocks {
			if len(block.Body.Headers) > 0 {
				corruptBytes(block.Body.Headers[0].Difference)
			} else {
				block.Proof.Header.Height += inventedHeightOffset
			}
		}
	})
}

// corruptQueryAnswers lies to the peers that route their clients' requests to this validator: it
// reports each outcome as a rejection, proves balances against a forged header, and inverts whether a payee exists.
func corruptQueryAnswers(i *interceptor) {
	alterSends(i, func(notification *ingress.Notification) {
		for _, event := range notification.Events {
			if event.Proof != nil {
				event.Proof.Outcome.Result = protocol.ResultInsufficientFunds
			}
		}
	})
	alterSends(i, func(response *query.Response) {
		if response.Balance != nil {
			forgeState(&response.Balance.Final.Header)
		}
		if response.Payees != nil {
			for _, proof := range response.Payees.Proofs {
				proof.Exists = !proof.Exists
			}
		}
		for _, data := range response.Data {
			corruptBytes(data)
		}
	})
}
