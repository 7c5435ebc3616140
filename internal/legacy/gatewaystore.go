package legacy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// A key of a gateway's store is a table, the shard and a number, which is a height unless noted.
const (
	tableCoverage = 'c' // The number is 0.
	tableHeaders  = 'b'
	tableLeaves   = 'l'
	tableBodies   = 'r'
	tableGroups   = 'g' // The index of the group follows.
	tableIndex    = 'i' // The number is an offset without its low indexOffsetBits. The hash of an address and those bits follow.

	blockKeySize    = 1 + 2 + 8
	indexOffsetBits = 29
	heightShift     = 16 // Of the height in an offset.
)

func newStoreKey(table byte, shard protocol.ShardID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{table}, uint16(shard)), number)
}

// gatewayStore is the database of a stopped gateway, which verified each block before it stored it.
type gatewayStore struct {
	*pebble.DB
	genesis *Genesis
}

func (g *Genesis) openStore(directory string) (*gatewayStore, error) {
	path := paymentstore.GetDatabasePath(directory)
	if old, err := pebble.Peek(directory, vfs.Default); err == nil && old.Exists { // Format 1 has no subdirectory.
		path = directory
	}
	db, err := paymentstore.OpenStoppedDatabase(path)
	return &gatewayStore{db, g}, err
}

// ReadHistory returns the ranges of stored blocks in the directory of a stopped gateway, and the events of addresses in them.
func (g *Genesis) ReadHistory(directory string, addresses ...protocol.Address) (events []export.Event, ranges []export.BlockRange, _ error) {
	s, err := g.openStore(directory)
	if err != nil {
		return nil, nil, err
	}
	defer s.Close()
	for shard := range protocol.ShardID(len(g.Shards)) {
		stored, err := s.readRanges(shard)
		if err != nil {
			return nil, nil, fmt.Errorf("read the stored heights of shard %d: %w", shard, err)
		}
		ranges = append(ranges, stored...)
	}
	for _, address := range addresses {
		for _, stored := range ranges {
			if err := s.visitCandidates(stored, address, func(block *export.Block) { events = append(events, block.ListEvents(address)...) }); err != nil {
				return nil, nil, fmt.Errorf("read shard %d: %w", stored.Shard, err)
			}
		}
	}
	return events, ranges, nil
}

// readValue decodes the value of key. If isPrefix, decode may leave a remainder.
func readValue[T any](s *gatewayStore, key []byte, isPrefix bool, decode func(*reader) T) (value T, _ error) {
	data, closer, err := s.Get(key)
	if err == nil {
		data, err = slices.Clone(data), closer.Close() // Only Close reports a damaged blob file.
	}
	if err == nil {
		value, err = decodeAll(s.genesis.Version, data, func(r *reader) T {
			decoded := decode(r)
			if isPrefix {
				r.data = nil
			}
			return decoded
		})
	}
	if err != nil {
		return value, fmt.Errorf("key %x: %w", key, err)
	}
	return value, nil
}

func (s *gatewayStore) readRanges(shard protocol.ShardID) ([]export.BlockRange, error) {
	var network protocol.NetworkID
	ranges, err := readValue(s, newStoreKey(tableCoverage, shard, 0), true, func(r *reader) []export.BlockRange {
		r.skipFields("u") // The version follows from the network.
		network = protocol.NetworkID(r.readFixed(networkIDSize))
		return readList(r, func(r *reader) export.BlockRange {
			return export.BlockRange{Shard: shard, FirstHeight: protocol.Height(r.readUint()), LastHeight: protocol.Height(r.readUint())}
		})
	})
	if err == nil && network != s.genesis.Network {
		err = fmt.Errorf("%w: the data is of network %s, expected %s", protocol.ErrWrongNetwork, network, s.genesis.Network)
	}
	for index := 0; err == nil && index < len(ranges); index++ {
		err = s.checkRange(&ranges[index])
	}
	return ranges, err
}

// checkRange sets the times of stored, and requires each of its headers, because a damaged manifest can hide whole files.
func (s *gatewayStore) checkRange(stored *export.BlockRange) error {
	var count protocol.Height
	err := s.visitKeys(newStoreKey(tableHeaders, stored.Shard, uint64(stored.FirstHeight)), newStoreKey(tableHeaders, stored.Shard, uint64(stored.LastHeight)+1), func([]byte) error {
		count++
		return nil
	})
	if err == nil && stored.FirstHeight+count != stored.LastHeight+1 {
		err = fmt.Errorf("%w: it has only %d of the heights %d to %d", paymentstore.ErrDamaged, count, stored.FirstHeight, stored.LastHeight)
	}
	first, firstErr := s.readHeader(stored.Shard, uint64(stored.FirstHeight))
	last, lastErr := s.readHeader(stored.Shard, uint64(stored.LastHeight))
	if err = cmp.Or(err, firstErr, lastErr); err == nil {
		stored.MinTime, stored.MaxTime = protocol.Timestamp(first.timestamp), protocol.Timestamp(last.timestamp)
	}
	return err
}

func (s *gatewayStore) visitKeys(start, end []byte, visit func(key []byte) error) error {
	keys, err := s.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for keys.First(); keys.Valid() && err == nil; keys.Next() {
		err = visit(keys.Key())
	}
	return errors.Join(err, keys.Close())
}

func (s *gatewayStore) readHeader(shard protocol.ShardID, height uint64) (*shardHeader, error) {
	return readValue(s, newStoreKey(tableHeaders, shard, height), true, func(r *reader) *shardHeader {
		if hasProof := r.readUint() == 1; hasProof && r.format != Format1 {
			r.skipFields("u") // The count of a blockProof's ancestors. Its first header is the block's.
		}
		return readShardHeader(r)
	})
}

// visitCandidates passes to visit parts of the blocks of stored that include all events of address. Of format 1, it reads every transfer.
func (s *gatewayStore) visitCandidates(stored export.BlockRange, address protocol.Address, visit func(*export.Block)) error {
	shard, firstHeight, endHeight := stored.Shard, uint64(stored.FirstHeight), uint64(stored.LastHeight)+1
	var previous [2]uint64
	visitGroup := func(height, groupIndex uint64) error {
		if height < firstHeight || height >= endHeight || previous == [2]uint64{height, groupIndex} {
			return nil
		}
		previous = [2]uint64{height, groupIndex}
		block, err := s.readGroup(shard, height, int(groupIndex))
		if err == nil {
			visit(block)
		}
		return err
	}
	if s.genesis.Version == Format1 {
		return s.visitKeys(newStoreKey(tableGroups, shard, firstHeight), newStoreKey(tableGroups, shard, endHeight), func(key []byte) error {
			return visitGroup(binary.BigEndian.Uint64(key[blockKeySize-8:]), uint64(binary.BigEndian.Uint16(key[blockKeySize:])))
		})
	}
	for number := firstHeight << heightShift >> indexOffsetBits; number <= endHeight<<heightShift>>indexOffsetBits; number++ {
		prefix := binary.BigEndian.AppendUint64(newStoreKey(tableIndex, shard, number), xxhash.Sum64(address[:]))
		err := s.visitKeys(prefix, append(slices.Clone(prefix), 0xff), func(key []byte) error {
			offset := number<<indexOffsetBits | uint64(binary.BigEndian.Uint32(key[len(prefix):]))
			return visitGroup(offset>>heightShift, min(offset%(1<<heightShift), firstPayoutIndex)/groupSize)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readGroup returns a block with only one group of its transfers, or with only its payouts for the group of firstPayoutIndex.
func (s *gatewayStore) readGroup(shard protocol.ShardID, height uint64, groupIndex int) (*export.Block, error) {
	header, err := s.readHeader(shard, height)
	if err != nil {
		return nil, err
	}
	block, remainder := header.newBlock(), new(shardBody)
	var leaves []protocol.Hash
	checkLeaf := func(index int, leaf protocol.Hash) error {
		if index >= len(leaves) {
			return fmt.Errorf("%w: the block at height %d has %d payload leaves, expected over %d", paymentstore.ErrDamaged, height, len(leaves), index)
		}
		leaves[index] = leaf
		return header.checkPayloadRoot(merkle.NewTree(leaves).Root())
	}
	if s.genesis.Version != Format1 {
		var leavesErr error
		leaves, leavesErr = readValue(s, newStoreKey(tableLeaves, shard, height), false, func(r *reader) []protocol.Hash { return readList(r, (*reader).readHash) })
		remainder, err = readValue(s, newStoreKey(tableBodies, shard, height), false, func(r *reader) *shardBody { return readBodyFields(r, len(header.sent)) })
		if err = cmp.Or(err, leavesErr); err != nil {
			return nil, err
		}
		if err := checkLeaf(0, remainder.remainderHash); err != nil {
			return nil, err
		}
	}
	if groupIndex == firstPayoutIndex/groupSize {
		addPayouts(block, remainder.payouts)
		return block, nil
	}
	group, err := readValue(s, binary.BigEndian.AppendUint16(newStoreKey(tableGroups, shard, height), uint16(groupIndex)), false, readTransferGroup)
	if err == nil && s.genesis.Version != Format1 {
		err = checkLeaf(1+groupIndex, group.computeLeaf())
	}
	if err != nil {
		return nil, err
	}
	s.genesis.GetPrices().addGroup(block, groupIndex*groupSize, group, remainder.accountCharges)
	return block, nil
}
