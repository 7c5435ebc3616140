package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// OutcomesProofVersion is the version of a payment proof that holds only a predecessor's transfer. The outcomes file,
// to which the genesis commits, shows that the transfer is committed.
const OutcomesProofVersion = 3

const (
	// outcomeKeySize is the length of a body hash.
	outcomeKeySize = len(protocol.Hash{})
	// watermarkOffset is the position of the time in a watermark record.
	watermarkOffset = outcomeKeySize - 8
	// watermarkKind is the last byte of a watermark record.
	watermarkKind = 2
	// usedIDKind is the last byte of the record of a payer and id that have an outcome.
	usedIDKind = 3
)

// OutcomeRecord is an entry of an outcomes file: the body hash, and 1 if the transfer paid.
type OutcomeRecord [outcomeKeySize + 1]byte

// NewOutcomeRecord returns the record of an executed transfer.
func NewOutcomeRecord(bodyHash protocol.Hash, isCommitted bool) (record OutcomeRecord) {
	copy(record[:], bodyHash[:])
	if isCommitted {
		record[outcomeKeySize] = 1
	}
	return record
}

// newUsedIDRecord returns the record that makes every other body with the payer and id of an outcome a conflict: its
// protocol.ReplayKey, zeros and usedIDKind.
func newUsedIDRecord(replayKey []byte) (record OutcomeRecord) {
	copy(record[:], replayKey)
	record[outcomeKeySize] = usedIDKind
	return record
}

// AppendOutcome appends to records those of one entry of a replay table.
func AppendOutcome(records []OutcomeRecord, replayKey []byte, bodyHash protocol.Hash, isCommitted bool) []OutcomeRecord {
	return append(records, NewOutcomeRecord(bodyHash, isCommitted), newUsedIDRecord(replayKey))
}

// NewWatermarkRecord returns the record of a slot whose watermark is below the predecessor's, as in a shard that had
// stalled: zeros, the slot, the watermark and watermarkKind.
func NewWatermarkRecord(slot protocol.Slot, watermark protocol.Timestamp) (record OutcomeRecord) {
	binary.BigEndian.PutUint16(record[watermarkOffset-2:], uint16(slot))
	binary.BigEndian.PutUint64(record[watermarkOffset:], uint64(watermark))
	record[outcomeKeySize] = watermarkKind
	return record
}

// EncodeOutcomes sorts records, and returns the contents of their file.
func EncodeOutcomes(records []OutcomeRecord) []byte {
	slices.SortFunc(records, func(a, b OutcomeRecord) int { return bytes.Compare(a[:], b[:]) })
	data := make([]byte, 0, len(records)*len(OutcomeRecord{}))
	for _, record := range records {
		data = append(data, record[:]...)
	}
	return data
}

// HashOutcomes returns the protocol.Predecessor.OutcomesHash of a file's contents.
func HashOutcomes(data []byte) protocol.Hash { return sha256.Sum256(data) }

// Outcomes answers for the transfers that were in flight when a predecessor stopped.
type Outcomes struct {
	Data      []byte // The contents of the file.
	watermark protocol.Timestamp
}

// GetOutcomesFileName returns the name of a predecessor's outcomes file, which lies beside the genesis file.
func GetOutcomesFileName(network protocol.NetworkID) string { return network.String() + ".outcomes" }

// NewOutcomes verifies data, the contents of the outcomes file of predecessor.
func NewOutcomes(data []byte, predecessor *protocol.Predecessor) (*Outcomes, error) {
	if hash := HashOutcomes(data); hash != predecessor.OutcomesHash {
		return nil, fmt.Errorf("its hash is %s, expected %s", hash, predecessor.OutcomesHash)
	}
	return &Outcomes{Data: data, watermark: predecessor.Watermark}, nil
}

// GetStatus returns the final status of a transfer of the predecessor: committed (and then also settled),
// rejected, pruned if the predecessor can have forgotten its id, conflict if another body has its id, or else expired.
func (o *Outcomes) GetStatus(transfer *Transfer) receipt.Status {
	hash, watermark := transfer.BodyHash, o.GetWatermark(transfer.Payer.Slot())
	switch record := o.findRecord(hash[:]); {
	case record != nil && record[outcomeKeySize] == 1:
		return receipt.StatusCommitted
	case record != nil:
		return receipt.StatusRejected
	case transfer.ValidUntil <= watermark:
		return receipt.StatusPruned
	case o.IsIDUsed(transfer):
		return receipt.StatusConflict
	case transfer.IDWindow.First <= watermark:
		return receipt.StatusPruned
	}
	return receipt.StatusExpired
}

// IsIDUsed reports whether the file has the outcome of any body with the payer and id of transfer.
func (o *Outcomes) IsIDUsed(transfer *Transfer) bool {
	key := protocol.ComputeTransferKey(transfer.Payer, transfer.ID)
	if transfer.Signed != nil {
		key = transfer.Signed.Key()
	}
	record := newUsedIDRecord(new(protocol.NewReplayKey(transfer.Payer.Slot(), key))[:])
	return o.findRecord(record[:]) != nil
}

// GetWatermark returns the highest ValidUntil of an outcome that slot can have pruned.
func (o *Outcomes) GetWatermark(slot protocol.Slot) protocol.Timestamp {
	key := NewWatermarkRecord(slot, 0)
	if record := o.findRecord(key[:watermarkOffset]); record != nil {
		return protocol.Timestamp(binary.BigEndian.Uint64(record[watermarkOffset:]))
	}
	return o.watermark
}

// findRecord returns the record that starts with prefix, or nil.
func (o *Outcomes) findRecord(prefix []byte) []byte {
	const size = len(OutcomeRecord{})
	index, found := sort.Find(len(o.Data)/size, func(index int) int { return bytes.Compare(prefix, o.Data[index*size:][:len(prefix)]) })
	if !found {
		return nil
	}
	return o.Data[index*size:][:size]
}
