// Package blockrecord collects final blocks, and converts them to the plain records that the checker
// reads. It only copies fields: every rule stays in the checker.
package blockrecord

import (
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/protocol"
)

// ConvertBlock returns the record of block, which must have passed CheckPayload.
func ConvertBlock(block *protocol.ShardBlock) checker.Block {
	header := &block.Header
	record := checker.Block{
		Shard: int(header.Shard), Height: uint64(header.Height), Hash: header.Hash().String(), Parent: header.Parent.String(),
		RootHeight: uint64(header.RootHeight), TimeMillis: uint64(header.Timestamp), Fees: uint64(header.Fees),
		Deposited: uint64(header.Treasury.Deposited), PaidOut: uint64(header.Treasury.PaidOut), Payouts: convertPayments(block.Body.Payouts),
		Sent: ConvertIntegers[uint64](header.Sent), Cursors: ConvertIntegers[uint64](header.Cursors), SlotVersion: uint64(header.Slots.Version),
	}
	if record.IsInactive = header.IsInactive(); header.Rules.Version > protocol.FirstProtocolVersion {
		record.Upgrade = checker.Upgrade{Version: uint64(header.Rules.Version), Fee: uint64(header.Rules.Fee), AccountPrice: uint64(header.Rules.AccountPrice)}
	}
	for _, change := range block.Body.SlotChanges {
		record.SlotChanges = append(record.SlotChanges, checker.SlotChange{Slots: ConvertIntegers[int](change.Slots), Owner: int(change.Owner)})
	}
	for _, delivery := range block.Body.Deliveries {
		record.Deliveries = append(record.Deliveries, convertDelivery(delivery))
	}
	for _, staged := range block.Body.Staged {
		record.Staged = append(record.Staged, convertDelivery(&staged.Delivery))
	}
	record.DroppedCounts = map[int]int{}
	for source, resolution := range block.Body.Resolutions {
		if resolution.DroppedCount > 0 {
			record.DroppedCounts[source] = resolution.DroppedCount
		}
	}
	for index, transfer := range block.Body.Transfers {
		debit := &block.Body.Debits[index]
		record.Transfers = append(record.Transfers, checker.Transfer{
			Payer: checker.Address(transfer.Payer), ID: FormatID(transfer), Hold: convertHoldAction(transfer.Hold), ValidUntilMillis: uint64(transfer.GetValidUntil()),
			Payments: convertPayments(transfer.Payments), IsCommitted: debit.Result == protocol.ResultCommitted,
			MaxCharge: uint64(transfer.MaxCharge), DebitIndex: uint64(debit.Index), Fee: uint64(debit.Fee), AccountPrice: uint64(debit.AccountPrice),
		})
	}
	return record
}

// FormatID returns the id of transfer in a history. A capture key has ids of its own.
func FormatID(transfer *protocol.Transfer) string {
	if transfer.IsSignedByPayer() {
		return transfer.ID.String()
	}
	return checker.JoinID(transfer.ID.String(), transfer.GetSigner().String())
}

func convertHoldAction(action *protocol.HoldAction) *checker.HoldAction {
	if action == nil {
		return nil
	}
	terms := &action.Terms
	converted := &checker.HoldAction{
		Kind: action.Kind.String(), Hash: terms.Hash().String(), Amount: uint64(terms.Amount), ChargeReserve: uint64(terms.ChargeReserve),
		ExpiryMillis: uint64(terms.Expiry), HasVoucherKey: terms.VoucherKey != nil, MaxCaptured: uint64(action.MaxCaptured), IsFinal: action.IsFinal,
	}
	for _, payee := range terms.Payees {
		converted.Payees = append(converted.Payees, checker.Address(payee))
	}
	if action.Voucher != nil {
		converted.VoucherAmount = uint64(action.Voucher.Amount)
	}
	return converted
}

func convertDelivery(delivery *protocol.Delivery) checker.Delivery {
	converted := checker.Delivery{Source: int(delivery.Source), SourceHeight: uint64(delivery.Height), Start: uint64(delivery.Start)}
	for _, batch := range delivery.Batches {
		converted.Batches = append(converted.Batches, convertPayments(batch))
	}
	return converted
}

func convertPayments(payments []protocol.Payment) []checker.Payment {
	converted := make([]checker.Payment, len(payments))
	for index, payment := range payments {
		converted[index] = checker.Payment{Payee: checker.Address(payment.Payee), Amount: uint64(payment.Amount)}
	}
	return converted
}

// ConvertIntegers returns heights, positions, slots or validator IDs as plain integers.
func ConvertIntegers[To int | uint64, From ~uint16 | ~uint32 | ~uint64](values []From) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = To(value)
	}
	return converted
}
