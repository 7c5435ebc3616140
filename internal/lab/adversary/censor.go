package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// The treatment of a payer depends on its address modulo payerClassCount. The other classes are served.
const (
	payerIgnored = iota
	payerRefused
	payerClassCount = 4
)

// censorTransfers leads normally, but ignores a quarter of the payers and tells another quarter that
// its queue is full.
func censorTransfers(i *interceptor) {
	isCensored := func(transfer *protocol.Transfer) bool { return transfer.Payer[0]%payerClassCount <= payerRefused }
	filterReceives(i, func(_ protocol.ValidatorID, request *shard.InclusionRequest) bool {
		return !isCensored(request.Transfer)
	})
	filterReceives(i, func(_ protocol.ValidatorID, forward *ingress.Forward) bool {
		response := ingress.Acknowledgement{Shard: forward.Shard}
		forward.Transfers = slices.DeleteFunc(forward.Transfers, func(transfer *protocol.Transfer) bool {
			if transfer.Payer[0]%payerClassCount == payerRefused {
				response.Refusals = append(response.Refusals, ingress.Refusal{Key: transfer.Key(), Reason: ingress.BusyOverloaded})
			}
			return isCensored(transfer)
		})
		if len(response.Refusals) > 0 {
			i.transmitMessage(&response, forward.Origin)
		}
		return true
	})
}

// censorSubmissions leads the root without any header, timeout or report from an honest validator.
func censorSubmissions(i *interceptor) {
	filterReceives(i, func(from protocol.ValidatorID, _ *rootnode.Submission) bool { return i.isColluder(from) })
	// The honest core would submit an omitted header as its own.
	filterReceives(i, func(from protocol.ValidatorID, _ *shard.OmittedHeader) bool { return i.isColluder(from) })
}
