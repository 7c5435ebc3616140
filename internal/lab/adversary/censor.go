package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/rootnode"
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

// censorSubmissions leads the root without any header or report from an honest validator.
func censorSubmissions(i *interceptor) {
	filterReceives(i, func(from protocol.ValidatorID, submission *rootnode.Submission) bool {
		// The honest core of a colluder submits such headers as a backup.
		submission.Items.Headers = slices.DeleteFunc(submission.Items.Headers, func(certified *protocol.CertifiedHeader) bool {
			term, isOpen := i.findTerm(certified.Header.Shard, certified.Header.Term)
			return isOpen && !i.isColluder(term.Leader)
		})
		return i.isColluder(from)
	})
}
