package paymentstore

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/protocol"
)

// OpenStoppedDatabase opens the database at path, which may have any format, for reading.
func OpenStoppedDatabase(path string) (*pebble.DB, error) {
	s, err := openDatabase(Config{Logger: slog.New(slog.DiscardHandler), OnDamage: func(error) {}}, path, true)
	if err != nil {
		return nil, err
	}
	return s.db, nil
}

// ReadHistory returns all stored events of addresses, without proofs, and the ranges of stored blocks, from the
// directory of a stopped gateway of network. It changes no data, and finds no block in one that
// lacks one of the accounts. Unless checkRootBlock is nil, it omits the blocks
// whose root block that function refuses with protocol.ErrForked.
func ReadHistory(directory string, network protocol.NetworkID, shardCount int, checkRootBlock func(protocol.RootReference) error,
	addresses ...protocol.Address) (events []export.Event, ranges []export.BlockRange, _ error) {
	if err := checkFormat(directory); err != nil {
		return nil, nil, err
	}
	config := Config{Network: network, ShardCount: shardCount, Logger: slog.New(slog.DiscardHandler), OnDamage: func(error) {}}
	s, err := openDatabase(config, GetDatabasePath(directory), true)
	if err != nil {
		return nil, nil, err
	}
	defer s.Close()
	if err := s.checkCoverage(); err != nil {
		return nil, nil, err
	}
	filter, err := readFilter(s.db)
	if err != nil || slices.ContainsFunc(addresses, func(address protocol.Address) bool { return !filter.keepsAccount(address) }) {
		return nil, nil, err
	}
	s.filter.Store(&filter)
	lastHeights := make([]protocol.Height, shardCount)
	for shard := range protocol.ShardID(shardCount) {
		stored, err := readCoverage(s.db, shard)
		if err == nil {
			lastHeights[shard], err = s.findLastHeight(shard, stored, checkRootBlock)
		}
		if err != nil {
			return nil, nil, err
		}
		for _, heights := range stored.ranges {
			for _, address := range addresses {
				if chosenHeights := filter[address]; len(chosenHeights) > 0 {
					heights.first = max(heights.first, chosenHeights[shard]+1)
				}
			}
			if heights.first <= min(heights.last, lastHeights[shard]) {
				ranges = append(ranges, export.BlockRange{Shard: shard, FirstHeight: heights.first, LastHeight: min(heights.last, lastHeights[shard])})
			}
		}
	}
	for _, address := range addresses {
		if events, err = s.appendEvents(events, address); err != nil {
			return nil, nil, err
		}
	}
	return slices.DeleteFunc(events, func(event export.Event) bool { return event.Offset.GetHeight() > lastHeights[event.Shard] }), ranges, nil
}

// findLastHeight returns the highest block in stored whose root block checkRootBlock accepts, or 0. A store holds one
// chain, so the lower blocks are its ancestors.
func (s *Store) findLastHeight(shard protocol.ShardID, stored *coverage, checkRootBlock func(protocol.RootReference) error) (protocol.Height, error) {
	checkBlock := func(height protocol.Height) error {
		block, err := readNextBlock(s.db, shard, height)
		if err != nil {
			return err
		}
		proof, err := readBlockProof(s.db, shard, block.header.Height)
		if err != nil {
			return err
		}
		return checkRootBlock(proof.Final.Root.Header.GetReference())
	}
	for _, heights := range slices.Backward(stored.ranges) {
		if checkRootBlock == nil {
			return heights.last, nil
		}
		if err := checkBlock(heights.last); !errors.Is(err, protocol.ErrForked) {
			return heights.last, err
		}
		// Any error counts as a refusal here. The caller then sees missing blocks.
		count := sort.Search(int(heights.last-heights.first), func(offset int) bool { return checkBlock(heights.first+protocol.Height(offset)) != nil })
		if count > 0 {
			return heights.first + protocol.Height(count) - 1, nil
		}
	}
	return 0, nil
}

func (s *Store) appendEvents(events []export.Event, address protocol.Address) ([]export.Event, error) {
	progress, err := s.GetProgress()
	for cursor := progress.Cursor; cursor != nil; {
		page, err := s.ReadPage(&Query{Address: address, Cursor: cursor, IsDescending: true, Limit: math.MaxInt, OmitProofs: true})
		if err != nil {
			return nil, err
		}
		for _, stored := range page.Events {
			event := export.Event{Payout: stored.Payout}
			if stored.Transfer != nil {
				event = export.DescribeDebit(stored.Transfer, stored.Debit)
			}
			event.Shard, event.Offset, event.Timestamp = stored.Shard, stored.Offset, stored.Timestamp
			events = append(events, event)
		}
		if cursor = page.Cursor; page.IsLast {
			cursor = page.ResumeCursor
		}
	}
	return events, err
}
