package paymentstore

import (
	"log/slog"
	"math"

	"github.com/salvora/salvora/protocol"
)

// ReadHistory returns all stored events of address, newest first and without proofs, from the directory of a
// stopped gateway. It changes no data.
func ReadHistory(directory string, shardCount int, address protocol.Address) (events []Event, err error) {
	config := Config{ShardCount: shardCount, Logger: slog.New(slog.DiscardHandler), OnDamage: func(error) {}}
	s, err := openDatabase(config, GetDatabasePath(directory), true)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	progress, err := s.GetProgress()
	for cursor := progress.Cursor; cursor != nil; {
		page, err := s.ReadPage(&Query{Address: address, Cursor: cursor, IsDescending: true, Limit: math.MaxInt, OmitProofs: true})
		if err != nil {
			return nil, err
		}
		if events, cursor = append(events, page.Events...), page.Cursor; page.IsLast {
			cursor = page.ResumeCursor
		}
	}
	return events, err
}
