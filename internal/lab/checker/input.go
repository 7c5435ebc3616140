// Package checker owns the independent check of the promises P1-P5 in docs/guarantees.md. It replays
// the final blocks on its own model of the ledger, and compares the model with what clients sent and
// received. It is written from the documents and imports only the standard library, so it cannot
// inherit a bug from the product.
package checker

import (
	"fmt"
	"io"
)

// Input is the evidence of one run.
type Input struct {
	// History, if set, supplies the records before Records, as the lines of a history file.
	History io.Reader
	// Records is the history, which must hold every transfer sent during the run. Audit and assignment
	// records from other observers may follow it.
	Records []Record
	// Blocks holds each shard's final blocks, from its head in the first audit (or from height 1) on.
	// They may come in any order, and repeat.
	Blocks []Block
}

// Block is a final block of one shard.
type Block struct {
	Shard      int    `json:"shard"`
	Height     uint64 `json:"height"`
	Hash       string `json:"hash"`
	Parent     string `json:"parent"`
	TimeMillis uint64 `json:"time_ms"`
	// Fees, Deposited, PaidOut, Sent (by destination) and Cursors (by source) count from genesis.
	Fees       uint64     `json:"fees,string"`
	Deposited  uint64     `json:"deposited,string,omitzero"`
	PaidOut    uint64     `json:"paid_out,string,omitzero"`
	Sent       []uint64   `json:"sent"`
	Cursors    []uint64   `json:"cursors"`
	Payouts    []Payment  `json:"payouts,omitempty"` // From the treasury.
	Deliveries []Delivery `json:"deliveries,omitempty"`
	Transfers  []Transfer `json:"transfers,omitempty"`
	// SlotVersion counts the SlotChanges since genesis, those of this block included.
	SlotVersion uint64       `json:"slot_version,omitzero"`
	SlotChanges []SlotChange `json:"slot_changes,omitempty"`
}

// SlotChange gives slots to a shard, before the block's credits and transfers.
type SlotChange struct {
	Slots []int `json:"slots"`
	Owner int   `json:"owner"`
}

// String identifies the block in messages.
func (b *Block) String() string { return fmt.Sprintf("block %d of shard %d", b.Height, b.Shard) }

// Delivery is a run of credit batches that a block applied, before its transfers.
type Delivery struct {
	Source       int         `json:"source"`
	SourceHeight uint64      `json:"source_height"` // The source block that proved the batches.
	Start        uint64      `json:"start"`         // The stream position of the first credit.
	Batches      [][]Payment `json:"batches"`
}

// Transfer is a transfer in a block, with its result.
type Transfer struct {
	Payer            Address   `json:"payer"`
	ID               string    `json:"id"`
	ValidUntilMillis uint64    `json:"valid_until_ms"`
	Payments         []Payment `json:"payments"`
	IsCommitted      bool      `json:"committed"` // False if it was rejected for insufficient funds.
}

// Payment is one payee's part of a transfer, or a credit.
type Payment struct {
	Payee  Address `json:"payee"`
	Amount uint64  `json:"amount,string"`
}
