package export

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const fileVersion = 1

// fileHeader is chunk 0 of an export file, in JSON. Ledger.Accounts and Ledger.Outcomes follow.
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
	chunks := slices.Concat([][]byte{header}, l.Accounts, l.Outcomes)
	return storage.WriteChunkFile(filesystem, name, len(chunks), func(index int) []byte { return chunks[index] })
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
	if len(chunks) <= outcomesStart || json.Unmarshal(chunks[0], &header) != nil || header.ExportVersion != fileVersion {
		return nil, fmt.Errorf("%s is not a ledger export of version %d", name, fileVersion)
	}
	l := &Ledger{Manifest: header.Manifest, Accounts: chunks[1:outcomesStart], Outcomes: chunks[outcomesStart:]}
	if len(l.Outcomes) != len(l.Predecessors) || slices.ContainsFunc(l.Accounts, func(records []byte) bool { return len(records)%getRecordSize() != 0 }) {
		return nil, fmt.Errorf("%w: the chunks of %s do not match its header", storage.ErrCorrupt, name)
	}
	return l, l.checkSupply()
}
