package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// maxDeferrals bounds a deferralTable. An entry stays for at least 32 blocks, which exceeds protocol.MaxPipelineDepth.
const maxDeferrals = 32 * protocol.MaxBlockDeferrals

// ErrPriceUndecided is the ErrCreditUndecided of a transfer that commits either way. It also ends after a block that
// has the transfer in Draft.Deferred is final.
var ErrPriceUndecided = fmt.Errorf("%w: one would create a payee's account", ErrCreditUndecided)

// deferralTable orders transfers and root blocks without a clock (S23). A root block that records the block of an
// entry was built after that transfer was sent, so it follows every root block that had settled a credit by then.
// A table is immutable, and nil is the empty one.
type deferralTable struct {
	finalHeight protocol.Height
	entries     []deferral // Oldest first.
	hash        protocol.Hash
}

// deferral is an element of the protocol.DeferralUpdate in the block at height.
type deferral struct {
	signedHash protocol.Hash
	height     protocol.Height
}

// Code implements codec.Value.
func (t *deferralTable) Code(c *codec.Codec) {
	codec.Uint(c, &t.finalHeight)
	codec.ListFunc(c, &t.entries, maxDeferrals, func(c *codec.Codec, entry *deferral) {
		entry.signedHash.Code(c)
		codec.Uint(c, &entry.height)
	})
	if c.IsDecoding() {
		t.updateHash()
	}
}

func (t *deferralTable) updateHash() { t.hash = crypto.SumEncoding(crypto.DomainDeferralTable, t.Code) }

func (s *State) getDeferrals() *deferralTable { return s.streams[s.header.Shard].deferrals }

// findEntry reports whether t has signedHash, and whether the block that added it is known to be final.
func (t *deferralTable) findEntry(signedHash protocol.Hash) (found, isFinal bool) {
	if t == nil {
		return false, false
	}
	index := slices.IndexFunc(t.entries, func(entry deferral) bool { return entry.signedHash == signedHash })
	return index >= 0, index >= 0 && t.entries[index].height <= t.finalHeight
}

func (t *deferralTable) hasFinalEntry(transfer *protocol.Transfer) bool {
	_, isFinal := t.findEntry(transfer.ComputeSignedHash())
	return isFinal
}

// buildUpdate returns nil if t has all of transfers, and finalHeight makes no further entry final.
func (t *deferralTable) buildUpdate(finalHeight protocol.Height, transfers []*protocol.Transfer) *protocol.DeferralUpdate {
	var hashes []protocol.Hash
	for index := 0; index < len(transfers) && len(hashes) < protocol.MaxBlockDeferrals; index++ {
		hash := transfers[index].ComputeSignedHash()
		if found, _ := t.findEntry(hash); !found {
			hashes = append(hashes, hash)
		}
	}
	isNewlyFinal := func(entry deferral) bool { return t.finalHeight < entry.height && entry.height <= finalHeight }
	if len(hashes) == 0 && (t == nil || !slices.ContainsFunc(t.entries, isNewlyFinal)) {
		return nil
	}
	return &protocol.DeferralUpdate{FinalHeight: finalHeight, Transfers: hashes}
}

// applyUpdate returns the table after the block at height. update may be nil.
func (t *deferralTable) applyUpdate(update *protocol.DeferralUpdate, height protocol.Height) *deferralTable {
	if update == nil {
		return t
	}
	entries := slices.Clone(cmp.Or(t, new(deferralTable)).entries)
	for _, hash := range update.Transfers {
		entries = append(entries, deferral{hash, height})
	}
	next := &deferralTable{finalHeight: update.FinalHeight, entries: entries[max(len(entries)-maxDeferrals, 0):]}
	next.updateHash()
	return next
}

func (s *State) validateDeferrals(view RootView, update *protocol.DeferralUpdate) error {
	if update == nil {
		return nil
	}
	return compareField("final height of deferrals", update.FinalHeight, view.GetHead(s.header.Shard).Height)
}
