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
	// markerPrefix starts a marker's reference. The rest is base64 of the rowsTag, and of 4 bytes with paidCount and the flags.
	markerPrefix    = "payout "
	replacementFlag = 1 << 31
	separateFlag    = 1 << 30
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
	// isSeparate tells that the file has no name and corrects no other. If the previous file is unfinished, it stays so.
	isSeparate bool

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
	if m.isSeparate {
		count |= separateFlag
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
	return &marker{
		rows: rowsTag(data), paidCount: int(count &^ (replacementFlag | separateFlag)),
		isReplacement: count&replacementFlag != 0, isSeparate: count&separateFlag != 0, debit: debit,
	}, payoutTag(id)
}
