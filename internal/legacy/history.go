package legacy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/protocol"
)

// blockKeySize covers the table, the shard and the height in a key of a gateway's store.
const blockKeySize = 1 + 2 + 8

// Event is a transfer in a gateway's store.
type Event struct {
	Transfer    *protocol.Transfer
	IsCommitted bool
	Timestamp   protocol.Timestamp
	Shard       protocol.ShardID
	Height      protocol.Height
	Index       int
}

// quietLogger omits Pebble's report of each replayed log.
type quietLogger struct{ pebble.Logger }

// Infof implements pebble.Logger.
func (quietLogger) Infof(string, ...any) {}

// ReadHistory returns the transfers from or to address in the store of a stopped gateway, newest first. The
// gateway verified them before it stored them. It reads the whole store.
func ReadHistory(directory string, address protocol.Address) (events []Event, err error) {
	db, err := pebble.Open(directory, &pebble.Options{ReadOnly: true, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, err
	}
	defer db.Close()
	groups, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{'g'}, UpperBound: []byte{'g' + 1}})
	if err != nil {
		return nil, err
	}
	for groups.First(); groups.Valid() && err == nil; groups.Next() {
		if events, err = appendGroupEvents(events, db, groups, address); err != nil {
			err = fmt.Errorf("%s: key %x: %w", directory, groups.Key(), err)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	slices.Reverse(events)
	return events, errors.Join(err, groups.Close())
}

func appendGroupEvents(events []Event, db *pebble.DB, group *pebble.Iterator, address protocol.Address) ([]Event, error) {
	const groupSize = 8
	var results []uint64
	data, readErr := group.ValueAndErr()
	transfers, err := decodeAll(Format1, slices.Clone(data), func(r *reader) (transfers []*protocol.Transfer) {
		transfers, results = readList(r, readTransfer), readList(r, (*reader).readUint)
		readPath(r)
		return transfers
	})
	if err := cmp.Or(readErr, err); err != nil {
		return nil, err
	}
	for index, transfer := range transfers {
		isCommitted := results[index] == resultCommitted
		if transfer.Payer != address && (!isCommitted || transfer.SumPaymentsTo(address) == 0) {
			continue
		}
		header, err := readStoredHeader(db, append([]byte{'b'}, group.Key()[1:blockKeySize]...))
		if err != nil {
			return nil, err
		}
		index += groupSize * int(binary.BigEndian.Uint16(group.Key()[blockKeySize:]))
		events = append(events, Event{transfer, isCommitted, protocol.Timestamp(header.timestamp), protocol.ShardID(header.shard), protocol.Height(header.height), index})
	}
	return events, nil
}

func readStoredHeader(db *pebble.DB, key []byte) (*shardHeader, error) {
	data, closer, err := db.Get(key)
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	r := &reader{data: data}
	r.skipFields("u") // Whether a proof follows the header.
	header := readShardHeader(r)
	return header, r.err
}
