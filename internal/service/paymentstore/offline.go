package paymentstore

import (
	"log/slog"
	"math"

	"github.com/salvora/salvora/protocol"
)

// BlockRange is a run of one shard's blocks.
type BlockRange struct {
	Shard       protocol.ShardID `json:"shard"`
	FirstHeight protocol.Height  `json:"first_height"`
	LastHeight  protocol.Height  `json:"last_height"`
	// MinTime and MaxTime bound the times of the blocks, and are 0 if unknown. Those of stored blocks are exact.
	MinTime, MaxTime protocol.Timestamp `json:"-"`
}

// MayHoldTransfer reports whether a block of the range can have executed a transfer with validUntil.
func (r BlockRange) MayHoldTransfer(validUntil protocol.Timestamp) bool {
	return r.MinTime <= validUntil && (r.MaxTime == 0 || validUntil <= r.MaxTime.Add(2*protocol.ExecutionWindow))
}

// ReadHistory returns all stored events of address, without proofs, and the ranges of stored blocks, from the
// directory of a stopped gateway of network. It changes no data.
func ReadHistory(directory string, network protocol.NetworkID, shardCount int, address protocol.Address) (events []Event, ranges []BlockRange, _ error) {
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
			ranges = append(ranges, BlockRange{Shard: shard, FirstHeight: heights.first, LastHeight: heights.last})
		}
	}
	progress, err := s.GetProgress()
	for cursor := progress.Cursor; cursor != nil; {
		page, err := s.ReadPage(&Query{Address: address, Cursor: cursor, IsDescending: true, Limit: math.MaxInt, OmitProofs: true})
		if err != nil {
			return nil, nil, err
		}
		if events, cursor = append(events, page.Events...), page.Cursor; page.IsLast {
			cursor = page.ResumeCursor
		}
	}
	return events, ranges, err
}

// ListEvents returns the events of address in a block that is not stored, without proofs.
func ListEvents(block *protocol.ShardBlock, address protocol.Address) (events []Event) {
	query, header, body := Query{Address: address}, &block.Header, &block.Body
	addEvent := func(index int, event Event) {
		if query.matchesEvent(&event) {
			event.Shard, event.Offset, event.Timestamp = header.Shard, protocol.NewTransferOffset(header.Height, index), header.Timestamp
			events = append(events, event)
		}
	}
	for index, transfer := range body.Transfers {
		addEvent(index, Event{Transfer: transfer, Debit: body.Debits[index]})
	}
	for index, payout := range body.Payouts {
		addEvent(protocol.FirstPayoutIndex+index, Event{Payout: payout})
	}
	return events
}
