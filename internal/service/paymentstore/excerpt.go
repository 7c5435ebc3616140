package paymentstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// A store with an accountFilter has a header only for the blocks with a kept event, for both ends of each heightRange, and
// for one in maxSkippedCount others, which bound the times of the rest.
const maxSkippedCount = 1024

// excerpt lists what a store holds of one block.
type excerpt struct {
	// skippedCount is the number of blocks directly below it that have no kept event and no header.
	skippedCount protocol.Height
	groupIndices []int
	hasBody      bool
}

// Code implements codec.Value.
func (e *excerpt) Code(c *codec.Codec) {
	codec.Uint(c, &e.skippedCount)
	codec.UintList(c, &e.groupIndices, protocol.MaxBlockPayments/protocol.TransferGroupSize)
	c.Bool(&e.hasBody)
}

func (e *excerpt) hasEvents() bool { return len(e.groupIndices) > 0 || e.hasBody }

// blockContents is the parts of a block that a store writes.
type blockContents struct {
	excerpt
	record blockRecord
	leaves payloadLeaves
	body   protocol.ShardBody       // Without its transfers; only with hasBody.
	groups []protocol.TransferGroup // By index in groupIndices.
	// witnesses is nil unless the block is whole and has a witness.
	witnesses blockWitnesses
}

func selectContents(block *protocol.ShardBlock, filter accountFilter) *blockContents {
	body := &block.Body
	contents := &blockContents{record: blockRecord{header: block.Header}, body: *body, excerpt: excerpt{hasBody: filter == nil}}
	contents.body.Transfers = nil
	if filter == nil && body.WitnessHash != nil {
		contents.witnesses = body.Transfers
	}
	for index := 0; index < len(body.Transfers); index++ {
		if groupIndex := index / protocol.TransferGroupSize; filter.keepsTransfer(body.Transfers[index], body.Debits[index].Result) {
			contents.groupIndices, contents.groups = append(contents.groupIndices, groupIndex), append(contents.groups, body.GetTransferGroup(groupIndex))
			index = (groupIndex+1)*protocol.TransferGroupSize - 1
		}
	}
	for _, payout := range body.Payouts {
		contents.hasBody = contents.hasBody || filter.keepsAccount(payout.Payee)
	}
	if contents.hasEvents() {
		contents.leaves = body.ComputePayloadLeaves()
	}
	return contents
}

// writeBlock adds the contents and their index entries to batch.
func (b *blockContents) writeBlock(batch *pebble.Batch, filter accountFilter) (err error) {
	shard, height := b.record.header.Shard, b.record.header.Height
	setValue := func(key, value []byte) { err = cmp.Or(err, batch.Set(key, value, nil)) }
	addEntries := func(address protocol.Address, reference []byte, offset protocol.TransferOffset) {
		if filter.keepsAccount(address) {
			if setValue(newIndexKey(shard, address[:], offset), nil); len(reference) > 0 {
				setValue(newIndexKey(shard, getReferenceTerm(address, reference), offset), nil)
			}
		}
	}
	if setValue(newKey(tableBlocks, shard, uint64(height)), codec.Encode(&b.record)); filter != nil {
		setValue(newKey(tableExcerpts, shard, uint64(height)), codec.Encode(&b.excerpt))
	}
	if b.hasEvents() {
		setValue(newKey(tableLeaves, shard, uint64(height)), codec.Encode(&b.leaves))
	}
	if b.hasBody {
		setValue(newKey(tableBodies, shard, uint64(height)), codec.Encode(&b.body))
		for index, payout := range b.body.Payouts {
			addEntries(payout.Payee, nil, protocol.NewTransferOffset(height, protocol.FirstPayoutIndex+index))
		}
	}
	if b.witnesses != nil {
		setValue(newKey(tableWitnesses, shard, uint64(height)), codec.Encode(b.witnesses))
	}
	var encoding []byte
	for position, groupIndex := range b.groupIndices {
		group := &b.groups[position]
		encoding = codec.Append(encoding[:0], group)
		setValue(newGroupKey(shard, height, groupIndex), encoding)
		for index, transfer := range group.Transfers {
			debit, offset := group.Debits[index], protocol.NewTransferOffset(height, groupIndex*protocol.TransferGroupSize+index)
			if !filter.keepsTransfer(transfer, debit.Result) {
				continue
			}
			if isFirstDebitInGroup(group.Transfers, index) && filter.keepsAccount(transfer.Payer) {
				setValue(newDebitKey(shard, getSegment(offset), transfer.Payer, debit.Index), binary.AppendUvarint(nil, uint64(offset)))
			}
			setValue(newIndexKey(shard, transfer.ID[:], offset), nil)
			if addEntries(transfer.Payer, transfer.Reference, offset); debit.Result == protocol.ResultCommitted {
				for _, payment := range transfer.Payments {
					addEntries(payment.Payee, transfer.Reference, offset)
				}
			}
		}
	}
	return err
}

// addExcerpts is AddSegment for a store with a filter. It deletes the header that ended a range, so the blocks and the
// coverage are one batch.
func (s *Store) addExcerpts(segment *protocol.Segment, stored *coverage, filter accountFilter) error {
	shard, batch := segment.GetRange().Shard, s.db.NewIndexedBatch()
	defer batch.Close()
	selected := make([]*blockContents, len(segment.Blocks)+1) // Nil for a block that is not missing.
	for index, block := range segment.Blocks {
		if stored.isMissing(block.Header.Height) {
			selected[index] = selectContents(block, filter)
		}
	}
	var skippedCount protocol.Height
	for index, block := range segment.Blocks {
		contents, next, height := selected[index], selected[index+1], block.Header.Height
		if contents == nil {
			continue
		}
		startsRange := !stored.isStored(height - 1)
		if !startsRange && (index == 0 || selected[index-1] == nil) && stored.isStored(height-2) {
			var err error
			if skippedCount, err = deleteEmptyHeader(batch, shard, height-1); err != nil {
				return err
			}
		}
		stored.addHeight(height)
		stored.headTime = max(stored.headTime, block.Header.Timestamp)
		if !contents.hasEvents() && !startsRange && next != nil && skippedCount < maxSkippedCount {
			skippedCount++
			continue
		}
		if next == nil || !next.hasEvents() {
			contents.record.proof = new(segment.ProveBlock(index))
		}
		contents.skippedCount, skippedCount = skippedCount, 0
		if err := contents.writeBlock(batch, filter); err != nil {
			return err
		}
	}
	return cmp.Or(batch.Set(newKey(tableCoverage, shard, 0), codec.Encode(stored), nil), batch.Commit(pebble.Sync))
}

// deleteEmptyHeader deletes the header at height if only the end of its range needed it. It returns the skippedCount of the next block.
func deleteEmptyHeader(batch *pebble.Batch, shard protocol.ShardID, height protocol.Height) (protocol.Height, error) {
	key := newKey(tableExcerpts, shard, uint64(height))
	previous, err := readValue[excerpt](batch, key)
	switch {
	case errors.Is(err, pebble.ErrNotFound): // The block is whole, from before the filter.
		return 0, nil
	case err != nil || previous.hasEvents() || previous.skippedCount >= maxSkippedCount:
		return 0, err
	}
	return previous.skippedCount + 1, cmp.Or(batch.Delete(key, nil), batch.Delete(newKey(tableBlocks, shard, uint64(height)), nil))
}

// readNextBlock returns the header of a stored block, or if that is skipped, the next one.
func readNextBlock(reader pebble.Reader, shard protocol.ShardID, height protocol.Height) (*blockRecord, error) {
	block, missingErr := readBlock(reader, shard, height)
	if !errors.Is(missingErr, pebble.ErrNotFound) {
		return block, missingErr
	}
	keys, err := reader.NewIter(&pebble.IterOptions{LowerBound: newKey(tableExcerpts, shard, uint64(height)), UpperBound: newKey(tableExcerpts, shard, math.MaxInt64)})
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	if !keys.First() {
		return nil, cmp.Or(keys.Error(), missingErr)
	}
	nextHeight := protocol.Height(binary.BigEndian.Uint64(keys.Key()[keyNumberOffset:]))
	if next, err := readValue[excerpt](reader, keys.Key()); err != nil || nextHeight-height > next.skippedCount {
		return nil, cmp.Or(err, missingErr)
	}
	return readBlock(reader, shard, nextHeight)
}

// readContents returns the verified parts of the block at height that listed names, with a proof of its own.
func readContents(reader valueReader, shard protocol.ShardID, height protocol.Height, listed *excerpt) (*blockContents, error) {
	proof, err := readBlockProof(reader, shard, height)
	if err != nil {
		return nil, err
	}
	header, err := proof.VerifyAncestry()
	if err != nil {
		return nil, err
	}
	contents := &blockContents{excerpt: *listed, record: blockRecord{*header, proof}}
	if !listed.hasEvents() {
		return contents, nil
	}
	leaves, err := readValue[payloadLeaves](reader, newKey(tableLeaves, shard, uint64(height)))
	if err != nil {
		return nil, err
	}
	tree := merkle.NewTree(*leaves)
	if contents.leaves = *leaves; tree.Root() != header.PayloadRoot {
		return nil, fmt.Errorf("%w: the leaves of height %d", protocol.ErrInvalidProof, height)
	}
	for _, groupIndex := range listed.groupIndices {
		group, err := readValue[protocol.TransferGroup](reader, newGroupKey(shard, height, groupIndex))
		if err != nil || groupIndex+1 >= len(*leaves) {
			return nil, cmp.Or(err, protocol.ErrInvalidProof)
		}
		contents.groups = append(contents.groups, *group)
		if group.Path = tree.Prove(1 + groupIndex); group.VerifyInclusion(header) != nil {
			return nil, fmt.Errorf("%w: group %d of height %d", protocol.ErrInvalidProof, groupIndex, height)
		}
	}
	if !listed.hasBody {
		return contents, nil
	}
	body, err := readBody(reader, shard, height)
	if err != nil {
		return nil, err
	}
	contents.body = *body
	return contents, (&protocol.BodyProof{Body: *body, Path: tree.Prove(0)}).VerifyInclusion(header)
}

// readSalvagedExcerpt returns nil unless the store has a filter, and source has an intact excerpt at height.
func (s *Store) readSalvagedExcerpt(source *damagedReader, shard protocol.ShardID, height protocol.Height) *blockContents {
	if s.getFilter() == nil {
		return nil
	}
	listed, err := readValue[excerpt](source, newKey(tableExcerpts, shard, uint64(height)))
	if err != nil {
		return nil
	}
	contents, err := readContents(source, shard, height, listed)
	if err != nil || contents.record.header.Network != s.Network || contents.record.header.Height != height {
		return nil
	}
	return contents
}

// addContents stores a copied block, and counts the skippedCount blocks above it as stored. They count only between
// two copied headers, so that each range ends with one.
func (s *Store) addContents(contents *blockContents, skippedCount protocol.Height) error {
	header := &contents.record.header
	s.writeMutexes[header.Shard].Lock()
	defer s.writeMutexes[header.Shard].Unlock()
	stored, err := readCoverage(s.db, header.Shard)
	if err != nil || !stored.isMissing(header.Height) {
		return err
	}
	// A download may have stored the upper blocks meanwhile, with other headers. The rest is then left to it.
	for offset := range skippedCount {
		if !stored.isMissing(header.Height + 1 + offset) {
			skippedCount = 0
		}
	}
	if above, err := readValue[excerpt](s.db, newKey(tableExcerpts, header.Shard, uint64(header.Height+1+skippedCount))); err != nil || above.skippedCount != skippedCount {
		skippedCount = 0
	}
	for offset := range skippedCount + 1 {
		stored.addHeight(header.Height + offset)
	}
	stored.headTime = max(stored.headTime, header.Timestamp)
	batch := s.db.NewBatch()
	defer batch.Close()
	return cmp.Or(contents.writeBlock(batch, s.getFilter()), batch.Set(newKey(tableCoverage, header.Shard, 0), codec.Encode(stored), nil), batch.Commit(pebble.NoSync))
}
