package legacy

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
)

// deferralTable is the part of a state of format 3 that orders account prices and staged credits. Only its hash
// matters here.
type deferralTable struct {
	finalHeight uint64
	entries     [][]byte // Each is a hash and the height that added it, encoded.
}

func readDeferralTable(r *reader) *deferralTable {
	return &deferralTable{r.readUint(), readList(r, func(r *reader) []byte {
		return appendIntegers(slices.Clone(r.readFixed(crypto.HashSize)), r.readUint())
	})}
}

// readDeferralUpdate returns a table whose entries lack their height.
func readDeferralUpdate(r *reader) *deferralTable {
	return &deferralTable{r.readUint(), readList(r, func(r *reader) []byte { return r.readFixed(crypto.HashSize) })}
}

// applyUpdate returns the table after the block at height. t and update may be nil.
func (t *deferralTable) applyUpdate(update *deferralTable, height uint64) *deferralTable {
	const maxEntryCount = 2048
	if update == nil {
		return t
	}
	var entries [][]byte
	if t != nil {
		entries = slices.Clone(t.entries)
	}
	for _, hash := range update.entries {
		entries = append(entries, appendIntegers(slices.Clone(hash), height))
	}
	return &deferralTable{update.finalHeight, entries[max(len(entries)-maxEntryCount, 0):]}
}

// computeHash returns nil for a nil table.
func (t *deferralTable) computeHash() []byte {
	if t == nil {
		return nil
	}
	return new(crypto.Sum(crypto.DomainDeferralTable, appendIntegers(nil, t.finalHeight, uint64(len(t.entries))), slices.Concat(t.entries...)))[:]
}
