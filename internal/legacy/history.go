package legacy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// blockKeySize covers the table, the shard and the height in a key of a gateway's store.
const blockKeySize = 1 + 2 + 8

// quietLogger omits Pebble's report of each replayed log.
type quietLogger struct{ pebble.Logger }

// Infof implements pebble.Logger.
func (quietLogger) Infof(string, ...any) {}

// ReadHistory returns the events of address and the ranges of stored blocks, from the directory of a stopped
// gateway. The gateway verified them before it stored them. Of format 1, it reads the whole store.
func (g *Genesis) ReadHistory(directory string, address protocol.Address) (events []paymentstore.Event, ranges []paymentstore.BlockRange, _ error) {
	if old, err := pebble.Peek(directory, vfs.Default); err != nil || !old.Exists {
		return paymentstore.ReadHistory(directory, g.Network, len(g.Shards), address)
	}
	db, err := pebble.Open(directory, &pebble.Options{ReadOnly: true, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, nil, err
	}
	defer db.Close()
	for shard := range protocol.ShardID(len(g.Shards)) {
		stored, err := g.readStoredRanges(db, shard)
		if err != nil {
			return nil, nil, err
		}
		ranges = append(ranges, stored...)
	}
	groups, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{'g'}, UpperBound: []byte{'g' + 1}})
	if err != nil {
		return nil, nil, err
	}
	for groups.First(); groups.Valid() && err == nil; groups.Next() {
		if events, err = appendGroupEvents(events, db, groups, address); err != nil {
			err = fmt.Errorf("%s: key %x: %w", directory, groups.Key(), err)
		}
	}
	return events, ranges, errors.Join(err, groups.Close())
}

func (g *Genesis) readStoredRanges(db *pebble.DB, shard protocol.ShardID) ([]paymentstore.BlockRange, error) {
	data, closer, err := db.Get(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{'c'}, uint16(shard)), 0))
	if err != nil {
		return nil, fmt.Errorf("read the stored heights of shard %d: %w", shard, err)
	}
	defer closer.Close()
	r := &reader{format: Format1, data: data}
	r.readVersion(1)
	if network := protocol.NetworkID(r.readFixed(networkIDSize)); r.err == nil && network != g.Network {
		return nil, fmt.Errorf("%w: the data is of network %s, expected %s", protocol.ErrWrongNetwork, network, g.Network)
	}
	ranges := readList(r, func(r *reader) paymentstore.BlockRange {
		return paymentstore.BlockRange{Shard: shard, FirstHeight: protocol.Height(r.readUint()), LastHeight: protocol.Height(r.readUint())}
	})
	for index, stored := range ranges {
		ranges[index].MinTime, ranges[index].MaxTime = readStoredTime(db, shard, stored.FirstHeight), readStoredTime(db, shard, stored.LastHeight)
	}
	return ranges, r.err
}

// readStoredTime returns 0 if the block is unreadable.
func readStoredTime(db *pebble.DB, shard protocol.ShardID, height protocol.Height) protocol.Timestamp {
	header, err := readStoredHeader(db, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{'b'}, uint16(shard)), uint64(height)))
	if err != nil {
		return 0
	}
	return protocol.Timestamp(header.timestamp)
}

func appendGroupEvents(events []paymentstore.Event, db *pebble.DB, group *pebble.Iterator, address protocol.Address) ([]paymentstore.Event, error) {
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
		result := convertResult(results[index])
		if !transfer.IsEventOf(address, result) {
			continue
		}
		header, err := readStoredHeader(db, append([]byte{'b'}, group.Key()[1:blockKeySize]...))
		if err != nil {
			return nil, err
		}
		index += groupSize * int(binary.BigEndian.Uint16(group.Key()[blockKeySize:]))
		events = append(events, paymentstore.Event{
			Transfer: transfer, Debit: protocol.Debit{Result: result}, Timestamp: protocol.Timestamp(header.timestamp),
			Shard: protocol.ShardID(header.shard), Offset: protocol.NewTransferOffset(protocol.Height(header.height), index),
		})
	}
	return events, nil
}

func readStoredHeader(db *pebble.DB, key []byte) (*shardHeader, error) {
	data, closer, err := db.Get(key)
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	r := &reader{format: Format1, data: data}
	r.skipFields("u") // Whether a proof follows the header.
	header := readShardHeader(r)
	return header, r.err
}
