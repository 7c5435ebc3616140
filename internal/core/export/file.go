package export

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	fileVersion = 2
	// uncountedVersion is the file version that formats 2 and 3 wrote.
	uncountedVersion = 1
	// uncountedRecordSize covers the key and the balance of an account before format 4.
	uncountedRecordSize = len(protocol.AccountKey{}) + 8
)

// AppendUncountedAccount converts an account record from before format 4, whose debit count starts at 0.
func AppendUncountedAccount(records, record []byte) []byte {
	balance := binary.BigEndian.Uint64(record[len(protocol.AccountKey{}):])
	return protocol.AppendAccountRecord(records, protocol.AccountKey(record), protocol.Account{Balance: protocol.Amount(balance)})
}

// fileHeader is chunk 0 of an export file, in JSON. Ledger.Accounts, Ledger.Outcomes and Ledger.Holds follow.
type fileHeader struct {
	ExportVersion int
	Manifest
}

// WriteFile atomically and durably stores the ledger as the chunk file name.
func (l *Ledger) WriteFile(filesystem storage.FS, name string) error {
	header, err := json.Marshal(fileHeader{fileVersion, l.Manifest})
	if err != nil {
		return err
	}
	chunks := slices.Concat([][]byte{header}, l.Accounts, l.Outcomes, l.Holds)
	return storage.WriteChunkFile(filesystem, name, len(chunks), func(index int) []byte { return chunks[index] })
}

func hasPartialRecord(chunks [][]byte, recordSize int) bool {
	return slices.ContainsFunc(chunks, func(records []byte) bool { return len(records)%recordSize != 0 })
}

// ReadFile loads the ledger that WriteFile stored, and checks its supply.
func ReadFile(filesystem storage.FS, name string) (*Ledger, error) {
	file, err := storage.OpenChunkFile(filesystem, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunks := make([][]byte, file.Count())
	for index := range chunks {
		if chunks[index], err = file.Read(index); err != nil {
			return nil, err
		}
	}
	var header fileHeader
	const outcomesStart = 1 + protocol.SlotCount
	if len(chunks) <= outcomesStart || json.Unmarshal(chunks[0], &header) != nil || header.ExportVersion != fileVersion && header.ExportVersion != uncountedVersion {
		return nil, fmt.Errorf("%s is not a ledger export of version %d or %d", name, uncountedVersion, fileVersion)
	}
	l := &Ledger{Manifest: header.Manifest, Accounts: chunks[1:outcomesStart], Outcomes: chunks[outcomesStart:]}
	if len(l.Outcomes) == len(l.Predecessors)+protocol.SlotCount {
		l.Outcomes, l.Holds = l.Outcomes[:len(l.Predecessors)], l.Outcomes[len(l.Predecessors):]
	}
	recordSize := map[int]int{uncountedVersion: uncountedRecordSize, fileVersion: getRecordSize()}[header.ExportVersion]
	if len(l.Outcomes) != len(l.Predecessors) || hasPartialRecord(l.Accounts, recordSize) || hasPartialRecord(l.Holds, protocol.TableHolds.GetLayout().RecordSize) {
		return nil, fmt.Errorf("%w: the chunks of %s do not match its header", storage.ErrCorrupt, name)
	}
	for slot := 0; slot < len(l.Accounts) && header.ExportVersion == uncountedVersion; slot++ {
		var converted []byte
		for record := range slices.Chunk(l.Accounts[slot], recordSize) {
			converted = AppendUncountedAccount(converted, record)
		}
		l.Accounts[slot] = converted
	}
	if header.ExportVersion == uncountedVersion {
		l.ShardEnds = slices.Repeat([]ShardEnd{{Height: UnknownHeight, Watermark: l.GetSource().Watermark}}, min(max(l.Shape.CommitteeCount, 0), protocol.MaxShards))
	}
	return l, l.checkSupply()
}
