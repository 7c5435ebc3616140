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
	Shard      int
	Height     uint64
	Hash       string
	Parent     string
	RootHeight uint64 // Of the root block whose time is TimeMillis.
	TimeMillis uint64
	// Fees, Deposited, PaidOut, Sent (by destination) and Cursors (by source) count from genesis.
	Fees       uint64
	Deposited  uint64
	PaidOut    uint64
	Sent       []uint64
	Cursors    []uint64
	Payouts    []Payment // From the treasury.
	Deliveries []Delivery
	Transfers  []Transfer
	// Staged enters the inbox. A block applies staged batches by advancing its cursor over them, before its Deliveries.
	Staged        []Delivery
	DroppedCounts map[int]int // Of the newest staged batches, by source.
	// SlotVersion counts the SlotChanges since genesis, those of this block included.
	SlotVersion uint64
	SlotChanges []SlotChange
	// IsInactive marks a block after which the shard owns nothing. The SlotChanges of its next active one list all slots.
	IsInactive bool
	// Upgrade is zero until the first upgrade, before which the prices are those of the history's start.
	Upgrade Upgrade
}

// Upgrade is a later protocol version with its prices.
type Upgrade struct{ Version, Fee, AccountPrice uint64 }

// SlotChange gives slots to a shard, before the block's credits and transfers.
type SlotChange struct {
	Slots []int
	Owner int
}

// String identifies the block in messages.
func (b *Block) String() string { return fmt.Sprintf("block %d of shard %d", b.Height, b.Shard) }

// Delivery is a run of credit batches that a block applies before its transfers, or stages.
type Delivery struct {
	Source       int
	SourceHeight uint64 // The source block that proved the batches.
	Start        uint64 // The stream position of the first credit.
	Batches      [][]Payment
}

// Transfer is a transfer in a block, with its result.
type Transfer struct {
	Payer            Address
	ID               string
	ValidUntilMillis uint64
	Payments         []Payment
	Hold             *HoldAction // Nil for a plain payment.
	IsCommitted      bool        // False if it was rejected for insufficient funds.
	MaxCharge        uint64
	DebitIndex       uint64
	Fee              uint64
	AccountPrice     uint64 // The account prices that the block charges for it.
}

// Payment is one payee's part of a transfer, or a credit.
type Payment struct {
	Payee  Address
	Amount uint64
}
