package paymentstore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// MaxAccounts bounds Config.Accounts.
const MaxAccounts = 1 << 20

// ErrAccountNotKept reports a read of an account that is not among Config.Accounts.
var ErrAccountNotKept = errors.New("the gateway keeps only chosen accounts")

// accountFilter lists the accounts whose events a store keeps. Each has, by shard, the newest block that was stored
// before it was chosen. A nil filter keeps all. It is immutable.
type accountFilter map[protocol.Address][]protocol.Height

// Code implements codec.Value.
func (f *accountFilter) Code(c *codec.Codec) {
	addresses := slices.SortedFunc(maps.Keys(*f), func(a, b protocol.Address) int { return bytes.Compare(a[:], b[:]) })
	if c.IsDecoding() {
		*f = accountFilter{}
	}
	codec.ListFunc(c, &addresses, MaxAccounts, func(c *codec.Codec, address *protocol.Address) {
		heights := (*f)[*address]
		address.Code(c)
		if codec.UintList(c, &heights, protocol.MaxShards); c.IsDecoding() {
			(*f)[*address] = heights
		}
	})
}

func (f accountFilter) keepsAccount(address protocol.Address) bool {
	_, isKept := f[address]
	return f == nil || isKept
}

func (f accountFilter) keepsTransfer(transfer *protocol.Transfer, result protocol.Result) bool {
	isKeptPayee := func(payment protocol.Payment) bool { return f.keepsAccount(payment.Payee) }
	return f.keepsAccount(transfer.Payer) || result == protocol.ResultCommitted && slices.ContainsFunc(transfer.Payments, isKeptPayee)
}

func (f accountFilter) checkAccount(address protocol.Address) error {
	if !f.keepsAccount(address) {
		return fmt.Errorf("%w, and %s is not one of them", ErrAccountNotKept, address)
	}
	return nil
}

// readCoverage is the package's readCoverage for a read of address. The blocks from before it was chosen count as pruned.
func (f accountFilter) readCoverage(reader valueReader, shard protocol.ShardID, address protocol.Address) (*coverage, error) {
	stored, err := readCoverage(reader, shard)
	if heights := f[address]; err == nil && int(shard) < len(heights) {
		stored.prunedHeight = max(stored.prunedHeight, heights[shard])
		stored.ranges = slices.DeleteFunc(stored.ranges, func(r heightRange) bool { return r.last <= heights[shard] })
		if len(stored.ranges) > 0 {
			stored.ranges[0].first = max(stored.ranges[0].first, heights[shard]+1)
		}
	}
	return stored, err
}

func readFilter(reader valueReader) (accountFilter, error) {
	filter, err := readValue[accountFilter](reader, newKey(tableFilter, 0, 0))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return *filter, nil
}

func (s *Store) getFilter() accountFilter {
	if filter := s.filter.Load(); filter != nil {
		return *filter
	}
	return nil
}

// prepareFilter replaces the stored filter with that of Config.Accounts.
func (s *Store) prepareFilter() error {
	previous, err := readFilter(s.db)
	s.filter.Store(&previous)
	switch {
	case err != nil || len(s.Accounts) == 0 && previous == nil:
		return err
	case len(s.Accounts) == 0:
		return fmt.Errorf("%w in this directory; name them again, or use another directory for all accounts", ErrAccountNotKept)
	case len(s.Accounts) > MaxAccounts:
		return fmt.Errorf("%d accounts exceed the limit of %d", len(s.Accounts), MaxAccounts)
	}
	heights := make([]protocol.Height, s.ShardCount)
	for shard := range heights {
		stored, err := readCoverage(s.db, protocol.ShardID(shard))
		if err != nil {
			return err
		}
		heights[shard] = stored.getHeight()
	}
	chosen := accountFilter{}
	for _, address := range s.Accounts {
		chosen[address] = nil
	}
	return s.writeFilter(chosen, previous, heights)
}

// writeFilter stores the filter for the accounts of chosen, in a store that also has the blocks up to lastHeights that
// were written with source.
func (s *Store) writeFilter(chosen, source accountFilter, lastHeights []protocol.Height) error {
	merged := accountFilter{}
	for address, own := range chosen {
		heights := source[address]
		if !source.keepsAccount(address) {
			heights = lastHeights
		}
		if len(own) > 0 && len(heights) == len(own) {
			heights = slices.Clone(heights)
			for shard := range heights {
				heights[shard] = max(heights[shard], own[shard])
			}
		}
		if merged[address] = own; slices.ContainsFunc(heights, func(height protocol.Height) bool { return height > 0 }) {
			merged[address] = heights
		}
	}
	s.filter.Store(&merged)
	return s.db.Set(newKey(tableFilter, 0, 0), codec.Encode(&merged), pebble.Sync)
}
