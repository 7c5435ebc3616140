package payout

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

// A marker is a payment of markerAmount from the payer to itself, which states the payout's current rows. Its id is markerTag, the
// payout's tag and its number in the payout, so the ledger admits one successor of each marker. A row is signed only under the
// latest marker, and is canceled by the next. A rejected marker counts too, because its debit has the same contents.
const (
	markerAmount = 1
	// markerPrefix starts a marker's reference. The rest is base64 of the rowsTag, the lineageID, the checksum, and 4 bytes with the flags and a count.
	// That is seenCount under provisionalFlag, and paidCount otherwise.
	markerPrefix    = "payout "
	replacementFlag = 1 << 31
	provisionalFlag = 1 << 30
)

var markerTag = payoutTag([]byte("payout"))

// rowsTag is the start of payerrecord.HashRows.
type rowsTag [7]byte

func computeRowsTag(orders []Order) rowsTag {
	hash := payerrecord.HashRows(orders)
	return rowsTag(hash[:])
}

// lineageID is zero under a name. Otherwise it is computeLineageID of the lineage's first marker, or of an unmarked row that it continues.
type lineageID [5]byte

func computeLineageID(id protocol.TransferID) lineageID {
	hash := sha256.Sum256(id[:])
	return lineageID(hash[:])
}

// checksum is the sum of computeChecksum over a set of rows. A release without markers can pay other rows under any marker, so their
// number alone does not show that a file is finished.
type checksum uint16

func computeChecksum(row rowTag, amount protocol.Amount) checksum {
	return checksum(binary.BigEndian.Uint16(row[:])) + checksum(amount)
}

type marker struct {
	rows      rowsTag
	lineageID lineageID
	// paidCount is the number of the payout's committed rows, of all versions, once this one is finished. It is 0 if transfers of
	// the replaced version can still change that number.
	paidCount int
	checksum  checksum // Of those paidCount rows.
	// seenCount is the number of committed rows that the signer of a replacement had read. It is 0 in any other marker.
	seenCount int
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
	if m.paidCount == 0 {
		count = provisionalFlag | uint32(m.seenCount)
	}
	if m.isReplacement {
		count |= replacementFlag
	}
	data := binary.BigEndian.AppendUint16(slices.Concat(m.rows[:], m.lineageID[:]), uint16(m.checksum))
	return base64.RawURLEncoding.AppendEncode([]byte(markerPrefix), binary.BigEndian.AppendUint32(data, count))
}

// decodeMarker returns nil for any other debit.
func decodeMarker(debit client.Debit) (*marker, payoutTag) {
	id, isMarker := bytes.CutPrefix(debit.Transfer.ID[:], markerTag[:])
	if !isMarker {
		return nil, payoutTag{}
	}
	data, err := base64.RawURLEncoding.AppendDecode(nil, bytes.TrimPrefix(debit.Transfer.Reference, []byte(markerPrefix)))
	const checksumOffset = len(rowsTag{}) + len(lineageID{})
	const countOffset = checksumOffset + 2
	if err != nil || len(data) != countOffset+4 {
		return nil, payoutTag{}
	}
	count := binary.BigEndian.Uint32(data[countOffset:])
	m := &marker{rows: rowsTag(data), lineageID: lineageID(data[len(rowsTag{}):]), isReplacement: count&replacementFlag != 0, debit: debit}
	m.checksum = checksum(binary.BigEndian.Uint16(data[checksumOffset:]))
	if count &^= replacementFlag; m.isReplacement {
		m.seenCount = int(count &^ provisionalFlag)
	}
	if count&provisionalFlag == 0 {
		m.paidCount = int(count)
	}
	return m, payoutTag(id)
}
