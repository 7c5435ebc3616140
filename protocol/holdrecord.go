package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
)

const (
	holdKeySize    = accountKeySize + crypto.HashSize
	holdRecordSize = holdKeySize + 8 + 8 + 8 + 8 + 2
)

// HoldKey is a key of TableHolds: the payer's AccountKey and Hold.Hash. The hash is whole, because a payer that could
// make two terms collide would capture with the other ones.
type HoldKey [holdKeySize]byte

// NewHoldKey returns the key of a hold's record. The zero hash selects the record whose Remaining is the sum of
// HoldRecord.GetHeldAmount over the payer's holds.
func NewHoldKey(payer AccountKey, holdHash Hash) (key HoldKey) {
	copy(key[copy(key[:], payer[:]):], holdHash[:])
	return key
}

// GetSumKey returns the key of the sum that counts the hold at k.
func (k HoldKey) GetSumKey() HoldKey { return NewHoldKey(AccountKey(k[:]), Hash{}) }

// IsSum reports whether k is the key of a held sum, and not of a hold.
func (k HoldKey) IsSum() bool { return k == k.GetSumKey() }

// HoldRecord is the value of a record of TableHolds. The zero value stands for a closed hold, as an absent record does.
type HoldRecord struct {
	// Remaining is Hold.Amount less the captured total.
	Remaining     Amount
	ChargeReserve Amount
	// Deposit is the account price at the opening. It pays for the record, and is released with it.
	Deposit Amount
	// Deadline is Hold.Expiry at first, and then the earliest time of the next grace step.
	Deadline Timestamp
	// GraceSteps counts the steps toward the release of an expired hold.
	GraceSteps uint16
}

// IsOpen reports whether a capture can still take funds.
func (r HoldRecord) IsOpen() bool { return r.Remaining > 0 }

// GetHeldAmount returns the part of the payer's balance that the hold reserves.
func (r HoldRecord) GetHeldAmount() Amount { return r.Remaining + r.ChargeReserve + r.Deposit }

// GetCaptureLimit returns the most that a capture of the open hold can pay, if it has maxCaptured and costs charge.
func (r HoldRecord) GetCaptureLimit(terms *Hold, maxCaptured, charge Amount) Amount {
	available := min(r.Remaining, maxCaptured-min(maxCaptured, terms.Amount-r.Remaining))
	return available - min(available, r.GetExcessCharge(charge))
}

// GetExcessCharge returns the part of charge that the reserve does not cover, and that counts as captured.
func (r HoldRecord) GetExcessCharge(charge Amount) Amount {
	return charge - min(charge, r.ChargeReserve)
}

// AppendHoldRecord appends a record of TableHolds to buffer.
func AppendHoldRecord(buffer []byte, key HoldKey, record HoldRecord) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, key[:]...), uint64(record.Remaining))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(record.ChargeReserve))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(record.Deposit))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(record.Deadline))
	return binary.BigEndian.AppendUint16(buffer, record.GraceSteps)
}

// GetHoldKey returns the key of a record of TableHolds.
func GetHoldKey(record string) (key HoldKey) {
	copy(key[:], record)
	return key
}

// ParseHoldRecord returns the value of a record of TableHolds, and the zero value for a closed or empty one.
func ParseHoldRecord(record string) HoldRecord {
	if record == "" || readUint64(record[holdKeySize:]) == 0 {
		return HoldRecord{}
	}
	value := record[holdKeySize:]
	return HoldRecord{
		Remaining: Amount(readUint64(value)), ChargeReserve: Amount(readUint64(value[8:])), Deposit: Amount(readUint64(value[16:])),
		Deadline: Timestamp(readUint64(value[24:])), GraceSteps: binary.BigEndian.Uint16([]byte(value[32:])),
	}
}

// VerifyHold returns the record of payer's hold, or with the zero hash that of its held sum. The caller must have verified
// the summary, and that its shard owns the payer's slot.
func (s *StateSummary) VerifyHold(proof *trie.Proof, payer Address, holdHash Hash) (HoldRecord, error) {
	key := NewHoldKey(payer.AccountKey(), holdHash)
	record, _, err := proof.VerifyKey(TableHolds.GetLayout(), s.Tables[TableHolds], key[:])
	if err != nil {
		return HoldRecord{}, fmt.Errorf("%w: hold %s: %w", ErrInvalidProof, holdHash, err)
	}
	return ParseHoldRecord(record), nil
}
