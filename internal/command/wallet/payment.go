// Package wallet owns payments that survive a crash of the payer's program. The signed transfer is durable
// in a record file before it is sent, so a retry sends the same bytes, which execute at most once (S7).
package wallet

import "github.com/salvora/salvora/protocol"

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
