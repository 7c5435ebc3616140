package export

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// Period is an inclusive range of times.
type Period struct{ First, Last protocol.Timestamp }

// Transfer describes a transfer of any format.
type Transfer struct {
	Network   protocol.NetworkID
	Payer     protocol.Address
	ID        protocol.TransferID
	Reference []byte
	Payments  []protocol.Payment
	BodyHash  protocol.Hash
	// The transfer can execute at the block times from MaxValidity before ValidUntil up to ValidUntil.
	ValidUntil  protocol.Timestamp
	MaxValidity time.Duration
	// IDWindow is the range of ValidUntil of the bodies with ID that an outcome must account for.
	IDWindow Period
	// Signed is nil unless the transfer has the current format.
	Signed *protocol.Transfer
}

// DescribeTransfer returns the Transfer of one of the current format.
func DescribeTransfer(t *protocol.Transfer) *Transfer {
	return &Transfer{
		Network: t.Network, Payer: t.Payer, ID: t.ID, Reference: t.Reference, Payments: t.Payments, BodyHash: t.BodyHash(),
		ValidUntil: t.GetValidUntil(), MaxValidity: protocol.ExecutionWindow, IDWindow: Period{t.GetValidUntil(), t.GetValidUntil()}, Signed: t,
	}
}

// GetExecutionPeriod returns the block times at which the transfer can execute.
func (t *Transfer) GetExecutionPeriod() Period {
	return Period{t.ValidUntil.Add(-t.MaxValidity), t.ValidUntil}
}

// GetIDPeriod returns the block times at which a body of IDWindow can execute.
func (t *Transfer) GetIDPeriod() Period {
	return Period{t.IDWindow.First.Add(-t.MaxValidity), t.IDWindow.Last}
}

// SumPaymentsTo returns what the transfer pays to payee.
func (t *Transfer) SumPaymentsTo(payee protocol.Address) protocol.Amount {
	return (&protocol.Transfer{Payments: t.Payments}).SumPaymentsTo(payee)
}

// Event is a transfer or a payout from the treasury in a final block of any format.
type Event struct {
	Transfer          *Transfer // Nil for a payout.
	Payout            protocol.Payment
	Status            receipt.Status // Of Transfer: committed, rejected or, in format 3, conflict.
	Fee, AccountPrice protocol.Amount
	DebitIndex        protocol.DebitIndex // 0 before format 4.
	Shard             protocol.ShardID
	Offset            protocol.TransferOffset
	Timestamp         protocol.Timestamp
}

// IsOf reports whether the event belongs to the history of address. Only the payer sees an unpaid transfer.
func (e *Event) IsOf(address protocol.Address) bool {
	if e.Transfer == nil {
		return e.Payout.Payee == address
	}
	return e.Transfer.Payer == address || e.Status == receipt.StatusCommitted && e.Transfer.SumPaymentsTo(address) > 0
}

// DescribeDebit returns the Event of a transfer of the current format, without its block.
func DescribeDebit(transfer *protocol.Transfer, debit protocol.Debit) Event {
	event := Event{Transfer: DescribeTransfer(transfer), Status: receipt.StatusRejected, Fee: debit.Fee, AccountPrice: debit.AccountPrice, DebitIndex: debit.Index}
	if debit.Result == protocol.ResultCommitted {
		event.Status = receipt.StatusCommitted
	}
	return event
}

// Block describes a final block of any format.
type Block struct {
	Shard       protocol.ShardID
	Height      protocol.Height
	Timestamp   protocol.Timestamp
	SlotVersion uint64
	// InactiveCount is the number of the highest shards that own no slot.
	InactiveCount int
	Events        []Event
}

// DescribeBlock returns the Block of one of the current format.
func DescribeBlock(source *protocol.ShardBlock) *Block {
	header := &source.Header
	block := &Block{
		Shard: header.Shard, Height: header.Height, Timestamp: header.Timestamp, SlotVersion: uint64(header.Slots.Version), InactiveCount: header.Slots.InactiveCount,
	}
	for index, transfer := range source.Body.Transfers {
		block.AddEvent(index, DescribeDebit(transfer, source.Body.Debits[index]))
	}
	for index, payout := range source.Body.Payouts {
		block.AddEvent(protocol.FirstPayoutIndex+index, Event{Payout: payout})
	}
	return block
}

// AddEvent appends event with the block's fields, and with index in its Offset.
func (b *Block) AddEvent(index int, event Event) {
	event.Shard, event.Offset, event.Timestamp = b.Shard, protocol.NewTransferOffset(b.Height, index), b.Timestamp
	b.Events = append(b.Events, event)
}

// ListEvents returns the block's part of the history of address.
func (b *Block) ListEvents(address protocol.Address) []Event {
	return slices.DeleteFunc(slices.Clone(b.Events), func(event Event) bool { return !event.IsOf(address) })
}

// Segment is an archived run of blocks whose hashes lead to a root header.
type Segment struct {
	Range      protocol.SegmentRange
	ShardCount int
	Blocks     []*Block
	Epoch      protocol.Epoch      // Of the root header.
	RootHeight protocol.RootHeight // Of the root header.
	RootID     protocol.RootID     // Of the root header, since format 4.
	// UncertifiedRootHash is the hash of the root header if that has no certificate. Both functions are then nil.
	UncertifiedRootHash *protocol.Hash
	// VerifyFinality checks the certificate of the root header.
	VerifyFinality func(network protocol.NetworkID, committee *protocol.Committee) error
	// ProveTransfer returns the proof, without transitions, of the transfer at offset.
	ProveTransfer func(offset protocol.TransferOffset) *receipt.PaymentProof
}

// BlockRange is a run of one shard's blocks.
type BlockRange struct {
	Shard       protocol.ShardID `json:"shard"`
	FirstHeight protocol.Height  `json:"first_height"`
	LastHeight  protocol.Height  `json:"last_height"`
	// MinTime and MaxTime bound the times of the blocks, and are 0 if unknown. Of stored blocks, MaxTime is exact, and MinTime also bounds the earlier blocks.
	MinTime, MaxTime protocol.Timestamp `json:"-"`
}

// MayOverlap reports whether a block of the range can have a time in period.
func (r BlockRange) MayOverlap(period Period) bool {
	return r.MinTime <= period.Last && (r.MaxTime == 0 || period.First <= r.MaxTime)
}
