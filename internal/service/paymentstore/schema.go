package paymentstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// table is the first byte of a key. The shard and a big-endian number follow.
type table byte

const (
	tableCoverage   table = 'c' // The number is 0.
	tableRetention  table = 't' // The shard and the number are 0: Config.Retention of the latest start.
	tableRootHeight table = 'h' // The shard and the number are 0: the highest argument of RaiseRootBlock.
	tableRootBlocks table = 'a' // The shard is 0. By timestamp, and then the encoded reference: no value. The arguments of RaiseRootBlock.
	tableFilter     table = 'f' // The shard and the number are 0: the accountFilter, if there is one.
	tableExcerpts   table = 'e' // By height: the excerpt of a block that was stored with a filter.
	tableBlocks     table = 'b' // By height: a blockRecord.
	tableLeaves     table = 'l' // By height: payloadLeaves.
	tableBodies     table = 'r' // By height: the ShardBody without its transfers.
	tableGroups     table = 'g' // By height, and then group index: a TransferGroup without its path.
	tableWitnesses  table = 'w' // By height: the blockWitnesses of a whole block that has any. Only a segment needs them.
	tableIndex      table = 'i' // By segment, and then term and offset in the segment: no value.
	// By segment, and then payer and the index of its first debit in a TransferGroup: that debit's offset.
	tableDebits table = 'd'
)

const (
	// segmentBits makes a segment of the index 8,192 blocks long. Only the newest segment takes writes, so
	// compaction does not slow down as history grows, and retention deletes a segment with one tombstone.
	segmentBits = 29
	// maxRanges bounds the gaps of one shard. Beyond it, the oldest range counts as pruned.
	maxRanges = 1024
)

// keyNumberOffset is the size of a key's table and shard.
const keyNumberOffset = 3

func newKey(t table, shard protocol.ShardID, number uint64) []byte {
	const maxKeySize = 32
	key := append(make([]byte, 0, maxKeySize), byte(t))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(key, uint16(shard)), number)
}

func newGroupKey(shard protocol.ShardID, height protocol.Height, groupIndex int) []byte {
	return binary.BigEndian.AppendUint16(newKey(tableGroups, shard, uint64(height)), uint16(groupIndex))
}

func getSegment(offset protocol.TransferOffset) uint64 { return uint64(offset >> segmentBits) }

// getReferenceTerm includes address, so that others cannot fill the result for a reference.
func getReferenceTerm(address protocol.Address, reference []byte) []byte {
	return append(address[:], reference...)
}

// newIndexKey shortens term, an address, a transfer id or a result of getReferenceTerm, to a hash. Reads discard its collisions.
func newIndexKey(shard protocol.ShardID, term []byte, offset protocol.TransferOffset) []byte {
	key := binary.BigEndian.AppendUint64(newKey(tableIndex, shard, getSegment(offset)), xxhash.Sum64(term))
	return binary.BigEndian.AppendUint32(key, uint32(offset%(1<<segmentBits)))
}

// parseIndexKey returns the offset of key, unless its term or segment is not that of sought.
func parseIndexKey(key, sought []byte, segment uint64) (protocol.TransferOffset, bool) {
	prefixSize := len(sought) - 4
	if len(key) != len(sought) || !slices.Equal(key[:prefixSize], sought[:prefixSize]) {
		return 0, false
	}
	return protocol.TransferOffset(segment<<segmentBits | uint64(binary.BigEndian.Uint32(key[prefixSize:]))), true
}

// heightRange is a run of stored blocks, whose last one has a proof.
type heightRange struct{ first, last protocol.Height }

func (r heightRange) getStart() protocol.TransferOffset {
	return protocol.NewTransferOffset(r.first, 0)
}

func (r heightRange) getEnd() protocol.TransferOffset { return protocol.NewTransferOffset(r.last+1, 0) }

// coverage lists the stored blocks of one shard. Reads ignore every key outside its ranges.
type coverage struct {
	network      protocol.NetworkID
	ranges       []heightRange // Ascending, with a gap between neighbors.
	headTime     protocol.Timestamp
	prunedHeight protocol.Height // Blocks up to it are beyond the retention time, and are no gap.
}

// Code implements codec.Value.
func (v *coverage) Code(c *codec.Codec) {
	c.Version("gateway store", 2)
	v.network.Code(c)
	codec.ListFunc(c, &v.ranges, maxRanges, func(c *codec.Codec, r *heightRange) {
		codec.Uint(c, &r.first)
		codec.Uint(c, &r.last)
	})
	codec.Uint(c, &v.headTime)
	codec.Uint(c, &v.prunedHeight)
}

func (v *coverage) getHeight() protocol.Height {
	if len(v.ranges) == 0 {
		return 0
	}
	return v.ranges[len(v.ranges)-1].last
}

// isMissing reports whether the block at height is neither stored nor pruned.
func (v *coverage) isMissing(height protocol.Height) bool {
	return height > v.prunedHeight && !v.isStored(height)
}

func (v *coverage) isStored(height protocol.Height) bool {
	return slices.ContainsFunc(v.ranges, func(r heightRange) bool { return r.first <= height && height <= r.last })
}

// addHeight takes a missing height.
func (v *coverage) addHeight(height protocol.Height) {
	index, _ := slices.BinarySearchFunc(v.ranges, height, func(r heightRange, height protocol.Height) int { return cmp.Compare(r.first, height) })
	merged, end := heightRange{height, height}, index
	if end < len(v.ranges) && v.ranges[end].first == height+1 {
		merged.last, end = v.ranges[end].last, end+1
	}
	if index > 0 && v.ranges[index-1].last == height-1 {
		merged.first, index = v.ranges[index-1].first, index-1
	}
	if v.ranges = slices.Replace(v.ranges, index, end, merged); len(v.ranges) > maxRanges {
		v.prunedHeight, v.ranges = v.ranges[0].last, v.ranges[1:]
	}
}

// blockRecord is a final header.
type blockRecord struct {
	header protocol.ShardHeader
	proof  *protocol.BlockProof // Nil if a stored descendant has one.
}

// Code implements codec.Value.
func (r *blockRecord) Code(c *codec.Codec) {
	codec.Optional(c, &r.proof)
	switch {
	case r.proof == nil:
		r.header.Code(c)
	case len(r.proof.Ancestors) > 0:
		r.header = r.proof.Ancestors[0]
	default:
		r.header = r.proof.Final.Header
	}
}

// payloadLeaves lets a read prove one group of a block without decoding the others.
type payloadLeaves []protocol.Hash

// Code implements codec.Value.
func (l *payloadLeaves) Code(c *codec.Codec) {
	codec.List(c, l, 1+protocol.MaxBlockPayments/protocol.TransferGroupSize)
}

// blockWitnesses codes the Witness of each transfer of a block, which a TransferGroup omits. It decodes into existing transfers.
type blockWitnesses []*protocol.Transfer

// Code implements codec.Value.
func (w blockWitnesses) Code(c *codec.Codec) { protocol.CodeWitnesses(c, w, protocol.PartProofs) }

// valueReader is the part of pebble.Reader that reads blocks.
type valueReader interface {
	Get(key []byte) ([]byte, io.Closer, error)
}

func readBytes(reader valueReader, key []byte) ([]byte, error) {
	data, closer, err := reader.Get(key)
	if err != nil {
		return nil, err
	}
	// If a blob file is damaged, Get returns no data, and only Close returns the error.
	return slices.Clone(data), closer.Close()
}

func readInto(reader valueReader, key []byte, value codec.Value) error {
	data, err := readBytes(reader, key)
	if err == nil {
		err = codec.Decode(data, value)
	}
	if err != nil {
		return fmt.Errorf("read key %x: %w", key, err)
	}
	return nil
}

func readValue[T any, P codec.Pointer[T]](reader valueReader, key []byte) (*T, error) {
	value := new(T)
	if err := readInto(reader, key, P(value)); err != nil {
		return nil, err
	}
	return value, nil
}

func readCoverage(reader valueReader, shard protocol.ShardID) (*coverage, error) {
	return readValue[coverage](reader, newKey(tableCoverage, shard, 0))
}

func readBlock(reader valueReader, shard protocol.ShardID, height protocol.Height) (*blockRecord, error) {
	return readValue[blockRecord](reader, newKey(tableBlocks, shard, uint64(height)))
}

// readBlockProof proves a stored block by the first proof at or above its height.
func readBlockProof(reader valueReader, shard protocol.ShardID, height protocol.Height) (*protocol.BlockProof, error) {
	for ancestors := []protocol.ShardHeader(nil); ; height++ {
		block, err := readBlock(reader, shard, height)
		if err != nil {
			return nil, err
		}
		if block.proof != nil {
			return &protocol.BlockProof{Ancestors: append(ancestors, block.proof.Ancestors...), Final: block.proof.Final}, nil
		}
		ancestors = append(ancestors, block.header)
	}
}

func readBody(reader valueReader, shard protocol.ShardID, height protocol.Height) (*protocol.ShardBody, error) {
	return readValue[protocol.ShardBody](reader, newKey(tableBodies, shard, uint64(height)))
}
