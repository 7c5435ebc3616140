package payout

import (
	"crypto/sha256"
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// A row's idempotency key is a payoutTag, a rowTag and one byte for the attempt. The ledger's debits thus show which rows each
// payout has paid, also those that the file no longer has. No part depends on the amount.
type (
	payoutTag [6]byte
	rowTag    [9]byte
)

const (
	// continuedFlag is set in the last byte if a release before format 4 has paid other rows of the file.
	continuedFlag = 0x80
	maxAttempt    = continuedFlag - 1
)

type rowID struct {
	payout payoutTag
	row    rowTag
	// attempt counts the row's rejected transfers.
	attempt     int
	isContinued bool
}

// computePayoutTag takes "" for the payouts without a name.
func computePayoutTag(name string) (tag payoutTag) {
	hash := sha256.Sum256([]byte("salvora payout\x00" + name))
	return payoutTag(hash[:len(tag)])
}

// NewRowMatcher returns a function that recognizes the ids of the payout with name.
func NewRowMatcher(name string) func(protocol.TransferID) bool {
	tag := computePayoutTag(name)
	return func(id protocol.TransferID) bool {
		return decodeRowID(id).payout == tag || id == computeMarkerID(tag, 0)
	}
}

// computeRowTag takes the row's occurrence among those with its payee and reference, from 0.
func computeRowTag(order Order, occurrence int) (tag rowTag) {
	hash := sha256.Sum256(fmt.Appendf(nil, "salvora payout row\x00%s%d\x00%s", order.Payee[:], occurrence, order.Reference))
	return rowTag(hash[:len(tag)])
}

func (r rowID) encode() (id protocol.TransferID) {
	copy(id[copy(id[:], r.payout[:]):], r.row[:])
	if id[len(id)-1] = byte(r.attempt); r.isContinued {
		id[len(id)-1] |= continuedFlag
	}
	return id
}

func decodeRowID(id protocol.TransferID) (r rowID) {
	copy(r.row[:], id[copy(r.payout[:], id[:]):])
	r.attempt, r.isContinued = int(id[len(id)-1]&maxAttempt), id[len(id)-1]&continuedFlag != 0
	return r
}
