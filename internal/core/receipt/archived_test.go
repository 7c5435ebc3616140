package receipt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// resizedArchive holds at most one block of each shard. Only shard 0 is active. It implements receipt.SegmentReader.
type resizedArchive []*protocol.ShardBlock

func (a resizedArchive) readBlock(shard protocol.ShardID, isStored bool) (*receipt.IndexedSegment, error) {
	if !isStored {
		return nil, fmt.Errorf("shard %d has no such block", shard)
	}
	return receipt.NewIndexedSegment(&protocol.Segment{Blocks: a[shard : shard+1]}), nil
}

func (a resizedArchive) ReadAfter(shard protocol.ShardID, _ protocol.Timestamp) (*receipt.IndexedSegment, error) {
	return a.readBlock(shard, shard == 0)
}

func (a resizedArchive) ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return a.readBlock(child.Shard, child.Shard == 1 && child.Parent == a[1].Header.Hash())
}

func (a resizedArchive) ReadChild(parent *protocol.ShardHeader) (*receipt.IndexedSegment, error) {
	return a.readBlock(parent.Shard, false)
}

func (a resizedArchive) FindInactiveHead(shard protocol.ShardID) (*protocol.ShardHeader, error) {
	return &a[shard].Header, nil
}

// Shard 1 retires during the transfer's validity, shard 2 has retired before, and shard 3 has never been active.
func TestS7ArchiveSearchDecidesBesideInactiveShards(t *testing.T) {
	const anchorTime = protocol.Timestamp(1_000_000)
	transfer := &protocol.Transfer{AnchorTime: anchorTime, Payments: make([]protocol.Payment, 1)}
	subject := receipt.NewSubject(transfer)
	var archive resizedArchive
	for shard, timestamp := range []protocol.Timestamp{anchorTime.Add(time.Hour), anchorTime + 1, anchorTime - 1, 0} {
		header := protocol.ShardHeader{Shard: protocol.ShardID(shard), Height: protocol.Height(min(timestamp, 1)), Timestamp: timestamp}
		archive = append(archive, &protocol.ShardBlock{Header: header})
	}
	pruned := &protocol.HeaderProof{Header: protocol.ShardHeader{Sent: make([]protocol.Position, len(archive)), Slots: protocol.SlotReport{Version: 1, InactiveCount: 3}}}
	query := receipt.ArchiveQuery{Subject: &subject, Pruned: pruned, Watermark: subject.ValidUntil}
	require.Equal(t, receipt.StatusExpired, listArchivedStatuses(t, archive, query)[0])
	archive[1].Body = protocol.ShardBody{Transfers: []*protocol.Transfer{transfer}, Debits: []protocol.Debit{{Result: protocol.ResultCommitted}}}
	require.Equal(t, receipt.StatusCommitted, listArchivedStatuses(t, archive, query)[0])
}
