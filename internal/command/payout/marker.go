package payout

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// A marker is a payment of markerAmount from the payer to itself, which states the payout's current rows. Its id is markerTag, the
// payout's tag and its number in the payout, so the ledger admits one successor of each marker. A row is signed only under the
// latest marker, and is canceled by the next. A rejected marker counts too, because its debit has the same contents.
const (
	markerAmount = 1
	// markerPrefix starts a marker's reference. The rest is base64 of the rowsTag, and of 4 bytes with paidCount and replacementFlag.
	markerPrefix    = "payout "
	replacementFlag = 1 << 31
)

var markerTag = payoutTag([]byte("payout"))

// rowsTag is the start of payerrecord.HashRows.
type rowsTag [14]byte

type marker struct {
	rows rowsTag
	// paidCount is the number of the payout's committed rows, of all versions, once this one is finished. It is 0 if transfers of
	// the replaced version can still change that number.
	paidCount int
	// isReplacement tells that the previous version is unfinished. No row is signed under such a marker, and the next marker
	// permits rows only after that version's transfers have expired.
	isReplacement bool

	debit client.Debit
}

func computeMarkerID(tag payoutTag, number uint32) protocol.TransferID {
	return protocol.TransferID(binary.BigEndian.AppendUint32(slices.Concat(markerTag[:], tag[:]), number))
}

func (m *marker) encodeReference() []byte {
	count := uint32(m.paidCount)
	if m.isReplacement {
		count |= replacementFlag
	}
	return base64.RawURLEncoding.AppendEncode([]byte(markerPrefix), binary.BigEndian.AppendUint32(m.rows[:], count))
}

// decodeMarker returns nil for any other debit.
func decodeMarker(debit client.Debit) (*marker, payoutTag) {
	id, isMarker := bytes.CutPrefix(debit.Transfer.ID[:], markerTag[:])
	if !isMarker {
		return nil, payoutTag{}
	}
	data, err := base64.RawURLEncoding.AppendDecode(nil, bytes.TrimPrefix(debit.Transfer.Reference, []byte(markerPrefix)))
	if err != nil || len(data) != len(rowsTag{})+4 {
		return nil, payoutTag{}
	}
	count := binary.BigEndian.Uint32(data[len(rowsTag{}):])
	return &marker{rows: rowsTag(data), paidCount: int(count &^ replacementFlag), isReplacement: count&replacementFlag != 0, debit: debit}, payoutTag(id)
}

// history is what the payer's debits show of one payout. A payout of a release without markers has only rows.
type history struct {
	tag       payoutTag
	markers   []*marker
	rowDebits []client.Debit
	paidCount int
	// charge bounds what the payout's transfers have cost since format 4, the rejected ones too.
	charge   protocol.Amount
	lastTime protocol.Timestamp // Of the latest debit.
}

// readHistories returns the history of each payout with a marker, and that of ownTag.
func readHistories(debits []client.Debit, ownTag payoutTag) map[payoutTag]*history {
	histories := map[payoutTag]*history{ownTag: {tag: ownTag}}
	for _, debit := range debits {
		if m, tag := decodeMarker(debit); m != nil {
			if histories[tag] == nil {
				histories[tag] = &history{tag: tag}
			}
			histories[tag].markers = append(histories[tag].markers, m)
			histories[tag].countDebit(debit)
		}
	}
	for _, debit := range debits {
		if h := histories[decodeRowID(debit.Transfer.ID).payout]; h != nil {
			if h.rowDebits = append(h.rowDebits, debit); debit.Result == protocol.ResultCommitted {
				h.paidCount++
			}
			h.countDebit(debit)
		}
	}
	return histories
}

func (h *history) countDebit(debit client.Debit) {
	h.charge, h.lastTime = addSaturating(h.charge, debit.Transfer.MaxCharge), max(h.lastTime, debit.Timestamp)
}

func (h *history) getDebitCount() int { return len(h.markers) + len(h.rowDebits) }

// getCurrent returns the latest marker, or nil.
func (h *history) getCurrent() *marker {
	if len(h.markers) == 0 {
		return nil
	}
	return h.markers[len(h.markers)-1]
}

func (h *history) getNextMarkerID() protocol.TransferID {
	return computeMarkerID(h.tag, uint32(len(h.markers)))
}

func (h *history) isCurrent(rows rowsTag) bool {
	return len(h.markers) > 0 && h.getCurrent().rows == rows
}

func (h *history) hasVersion(rows rowsTag) bool {
	return slices.ContainsFunc(h.markers, func(m *marker) bool { return m.rows == rows })
}

// isUnfinished reports whether the current version has unpaid rows.
func (h *history) isUnfinished() bool {
	current := h.getCurrent()
	return current != nil && (current.paidCount == 0 || h.paidCount < current.paidCount)
}

// permitsRows reports whether a run may sign rows of the current version.
func (h *history) permitsRows() bool { return h.isUnfinished() && !h.getCurrent().isReplacement }

// getExpiryTime returns the last block time at which a transfer of a replaced version can execute, or 0.
func (h *history) getExpiryTime() protocol.Timestamp {
	for _, m := range slices.Backward(h.markers) {
		if m.isReplacement {
			return m.debit.Timestamp.Add(protocol.ExecutionWindow)
		}
	}
	return 0
}
