package paymentstore

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// maxPageBytes is the size of events from which a page takes no more.
const maxPageBytes = 1 << 20

// Query selects a page of events.
type Query struct {
	Address      protocol.Address
	TransferID   *protocol.TransferID // If set, it replaces Address.
	Cursor       protocol.FeedCursor  // If IsDescending, the store's Progress must cover it.
	IsDescending bool
	Limit        int
	OmitProofs   bool
}

func (q *Query) getTerm() []byte {
	if q.TransferID != nil {
		return q.TransferID[:]
	}
	return q.Address[:]
}

func (q *Query) matchesEvent(event *Event) bool {
	if q.TransferID != nil {
		return event.Transfer.ID == *q.TransferID
	}
	return event.Transfer.IsEventOf(q.Address, event.Result)
}

// Event is a transfer in a final block.
type Event struct {
	Transfer      *protocol.Transfer
	Result        protocol.Result
	Shard         protocol.ShardID
	Offset        protocol.TransferOffset
	Timestamp     protocol.Timestamp
	BlockProof    []byte // Nil if the page's previous event is in the same block.
	TransferProof []byte
}

// Page holds every event between the cursor of its Query and Cursor. Shards are merged by block time.
type Page struct {
	Events []Event
	Cursor protocol.FeedCursor
	// IsLast reports that every shard has reached a gap, the genesis or its newest stored block.
	IsLast bool
	// ResumeCursor is set with IsLast if blocks are missing at Cursor. It is the cursor beyond them.
	ResumeCursor protocol.FeedCursor
}

// pageReader builds one Page from a snapshot, so that pruning cannot remove an event unnoticed.
type pageReader struct {
	snapshot  *pebble.Snapshot
	query     *Query
	scans     []*shardScan // By shard.
	page      Page
	byteCount int
	tree      *merkle.Tree // The payload tree of the last event's block.
}

// ReadPage returns the events that follow query.Cursor, or with IsDescending those that precede it.
func (s *Store) ReadPage(query *Query) (*Page, error) {
	r := &pageReader{snapshot: s.db.NewSnapshot(), query: query}
	defer r.snapshot.Close()
	index, err := r.snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(tableIndex)}, UpperBound: []byte{byte(tableIndex + 1)}})
	if err != nil {
		return nil, err
	}
	defer index.Close()
	if err := r.openScans(index); err != nil {
		return nil, err
	}
	// Limit counts collisions too, so that it bounds the work.
	next := r.selectScan()
	for count := 0; next != nil && count < query.Limit && r.byteCount < maxPageBytes; count++ {
		if err := r.addEvent(next); err != nil {
			return nil, err
		}
		next.skipEntry()
		if err := r.seekEntry(next); err != nil {
			return nil, err
		}
		next = r.selectScan()
	}
	var resumeCursor protocol.FeedCursor
	for _, scan := range r.scans {
		near, _ := scan.findStored()
		r.page.Cursor, resumeCursor = append(r.page.Cursor, scan.cursor), append(resumeCursor, near)
	}
	if r.page.IsLast = next == nil; r.page.IsLast && !slices.Equal(resumeCursor, r.page.Cursor) {
		r.page.ResumeCursor = resumeCursor
	}
	return &r.page, nil
}

func (r *pageReader) openScans(index *pebble.Iterator) error {
	for shard, cursor := range r.query.Cursor {
		scan := &shardScan{index: index, shard: protocol.ShardID(shard), term: r.query.getTerm(), isDescending: r.query.IsDescending, cursor: cursor}
		stored, err := readCoverage(r.snapshot, scan.shard)
		if err != nil {
			return err
		}
		scan.ranges, r.scans = stored.ranges, append(r.scans, scan)
		if err := r.seekEntry(scan); err != nil {
			return err
		}
	}
	return nil
}

func (r *pageReader) seekEntry(scan *shardScan) error {
	if err := scan.seekEntry(); err != nil || !scan.hasEntry {
		return err
	}
	if height := scan.getEntry().GetHeight(); height != scan.entryHeight {
		block, err := readBlock(r.snapshot, scan.shard, height)
		if err != nil {
			return err
		}
		scan.entryHeight, scan.entryTime = height, block.header.Timestamp
	}
	return nil
}

// selectScan returns the scan whose entry is next by block time and then by shard, or nil.
func (r *pageReader) selectScan() (next *shardScan) {
	for _, scan := range r.scans {
		if scan.hasEntry && (next == nil || (scan.entryTime >= next.entryTime) == r.query.IsDescending) {
			next = scan
		}
	}
	return next
}

func (r *pageReader) addEvent(scan *shardScan) error {
	offset := scan.getEntry()
	groupIndex := offset.GetIndex() / protocol.TransferGroupSize
	index := offset.GetIndex() % protocol.TransferGroupSize
	group, err := readValue[protocol.TransferGroup](r.snapshot, newGroupKey(scan.shard, offset.GetHeight(), groupIndex))
	if err != nil {
		return err
	}
	event := Event{Transfer: group.Transfers[index], Result: group.Results[index], Shard: scan.shard, Offset: offset, Timestamp: scan.entryTime}
	if !r.query.matchesEvent(&event) {
		return nil
	}
	if !r.query.OmitProofs {
		if event.BlockProof, err = r.enterBlock(scan.shard, offset.GetHeight()); err != nil {
			return err
		}
		group.Path = r.tree.Prove(1 + groupIndex)
		event.TransferProof = codec.Encode(group)
	}
	r.byteCount += codec.MeasureSize(event.Transfer) + len(event.BlockProof) + len(event.TransferProof)
	r.page.Events = append(r.page.Events, event)
	return nil
}

// enterBlock sets tree and returns the block's encoded proof, unless the last event is in that block.
func (r *pageReader) enterBlock(shard protocol.ShardID, height protocol.Height) ([]byte, error) {
	if count := len(r.page.Events); count > 0 && r.page.Events[count-1].Shard == shard && r.page.Events[count-1].Offset.GetHeight() == height {
		return nil, nil
	}
	leaves, err := readValue[payloadLeaves](r.snapshot, newKey(tableLeaves, shard, uint64(height)))
	if err != nil {
		return nil, err
	}
	r.tree = merkle.NewTree(*leaves)
	var proof protocol.BlockProof
	for ; ; height++ {
		block, err := readBlock(r.snapshot, shard, height)
		if err != nil {
			return nil, err
		}
		if block.proof != nil {
			proof.Final = *block.proof
			return codec.Encode(&proof), nil
		}
		proof.Ancestors = append(proof.Ancestors, block.header)
	}
}
