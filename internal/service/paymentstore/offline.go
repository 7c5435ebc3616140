package paymentstore

import (
	"log/slog"
	"math"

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
// directory of a stopped gateway of network. It changes no data.
func ReadHistory(directory string, network protocol.NetworkID, shardCount int, addresses ...protocol.Address) (events []export.Event, ranges []export.BlockRange, _ error) {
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
	for shard := range protocol.ShardID(shardCount) {
		stored, err := readCoverage(s.db, shard)
		if err != nil {
			return nil, nil, err
		}
		for _, heights := range stored.ranges {
			ranges = append(ranges, export.BlockRange{Shard: shard, FirstHeight: heights.first, LastHeight: heights.last})
		}
	}
	for _, address := range addresses {
		if events, err = s.appendEvents(events, address); err != nil {
			return nil, nil, err
		}
	}
	return events, ranges, nil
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
