// Package wallet owns payments that survive a crash of the payer's program. The signed transfer is durable
// in a record file before it is sent, so a retry sends the same bytes, which execute at most once (S7).
package wallet

import (
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// Payment is a signed transfer and its record file.
type Payment struct {
	// IsResumed tells that the record file existed, so the transfer may have been sent before.
	IsResumed bool
	// IsTemporary tells that a new default record is only in a temporary directory.
	IsTemporary bool

	path     string
	transfer *protocol.Transfer
	result   *Result // Nil until final.

	resultNetwork *protocol.NetworkID // See record.ResultNetwork.
}

// GetPath returns the path of the record file.
func (p *Payment) GetPath() string { return p.path }

// GetTransfer returns the transfer in the record.
func (p *Payment) GetTransfer() *protocol.Transfer { return p.transfer }

func (p *Payment) hasFailed() bool { return p.result != nil && p.result.CheckPaid() != nil }

// isResultStale reports whether the stored result may be from the genesis of a network that is not in networks. A migration
// from old data calls a paid transfer expired, so that result holds only for its genesis and the successors.
func (p *Payment) isResultStale(networks []protocol.NetworkID) bool {
	if p.resultNetwork == nil { // Earlier releases did not store it.
		return p.result.Status == client.StatusExpired.String() && p.result.Reason == migrationReason
	}
	return p.hasFailed() && !slices.Contains(networks, *p.resultNetwork)
}
