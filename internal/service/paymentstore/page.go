package paymentstore

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// maxPageBytes is the size of events from which a page takes no more. A client gets no event before the whole
// page has arrived, so it is small enough for a slow link.
const maxPageBytes = 128 << 10

// Query selects a page of events.
type Query struct {
	Address      protocol.Address
	TransferID   *protocol.TransferID // If set, it replaces Address.
	Reference    []byte               // Unless it is empty, it selects among the transfers of Address.
	Cursor       protocol.FeedCursor
	IsDescending bool
	Limit        int
	OmitProofs   bool
	// IsFilling, if set, reports whether the blocks of a gap may still arrive. A descending page ends before the
	// first event that one of theirs could precede.
	IsFilling func(Gap) bool
	// MaxTimes bounds, by shard, the times of the blocks before Cursor. A descending query needs it if the store's
	// Progress does not cover Cursor; the blocks in between count as a gap.
	MaxTimes []protocol.Timestamp
	// End, if set, is after blocks that are known to exist. An ascending query counts those beyond the store's Progress as a gap.
	End protocol.FeedCursor
	// Excluded covers blocks whose events the page leaves out.
	Excluded protocol.Coverage
}

func (q *Query) getTerm() []byte {
	if q.TransferID != nil {
		return q.TransferID[:]
	}
	return getReferenceTerm(q.Address, q.Reference)
}

func (q *Query) matchesEvent(event *Event) bool {
	if event.Transfer == nil {
		return q.TransferID == nil && len(q.Reference) == 0 && event.Payout.Payee == q.Address
	}
	if q.TransferID != nil {
		return event.Transfer.ID == *q.TransferID
	}
	return event.Transfer.IsEventOf(q.Address, event.Result) && (len(q.Reference) == 0 || bytes.Equal(event.Transfer.Reference, q.Reference))
}

// Event is a transfer or a payout from the treasury in a final block.
type Event struct {
	Transfer *protocol.Transfer // Nil for a payout.
	Payout   protocol.Payment
	protocol.Debit
	Shard         protocol.ShardID
	Offset        protocol.TransferOffset
	Timestamp     protocol.Timestamp
	BlockProof    []byte // Nil if the page's previous event is of the same kind and in the same block.
	TransferProof []byte
	BodyProof     []byte // Of Payout.
}

// Page holds every event between the cursor of its Query and Cursor. Shards are merged by block time.
type Page struct {
	Events []Event
	Cursor protocol.FeedCursor
	// IsLast reports that every shard has reached a gap, the genesis or its newest stored block.
	IsLast bool
	// ResumeCursor is set with IsLast if blocks are missing at Cursor. It is the cursor beyond them.
	ResumeCursor protocol.FeedCursor
	// IsWaiting reports that a descending page ends at blocks that may still arrive. ResumeCursor is then nil.
	IsWaiting bool
	// Gaps are those of the missing blocks that are within the retention time.
	Gaps []Gap
}

// pageReader builds one Page from a snapshot, so that pruning cannot remove an event unnoticed.
type pageReader struct {
	snapshot  *pebble.Snapshot
	query     *Query
	filter    accountFilter
	scans     []*shardScan // By shard.
	page      Page
	byteCount int
	tree      *merkle.Tree // The payload tree of the last event's block.
}

// ReadPage returns the events that follow query.Cursor, or with IsDescending those that precede it.
func (s *Store) ReadPage(query *Query) (_ *Page, err error) {
	defer func() { err = s.reportDamage(err) }()
	r := &pageReader{snapshot: s.db.NewSnapshot(), query: query, filter: s.getFilter()}
	defer r.snapshot.Close()
	if err := r.filter.checkAccount(query.Address); err != nil && query.TransferID == nil {
		return nil, err
	}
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
		r.page.Cursor, resumeCursor = append(r.page.Cursor, s.newCursor(scan.cursor)), append(resumeCursor, s.newCursor(near))
		if gap := (Gap{scan.shard, (max(near, scan.cursor) - 1).GetHeight()}); near != scan.cursor && gap.LastHeight > scan.prunedHeight {
			r.page.Gaps = append(r.page.Gaps, gap)
		}
	}
	r.page.IsWaiting = next == nil && slices.ContainsFunc(r.scans, func(scan *shardScan) bool { return scan.isWaiting })
	if r.page.IsLast = next == nil && !r.page.IsWaiting; r.page.IsLast && !slices.Equal(resumeCursor, r.page.Cursor) {
		r.page.ResumeCursor = resumeCursor
	}
	return &r.page, nil
}

func (r *pageReader) openScans(index *pebble.Iterator) error {
	for shard, cursor := range r.query.Cursor {
		scan := &shardScan{index: index, shard: protocol.ShardID(shard), term: r.query.getTerm(), isDescending: r.query.IsDescending, cursor: cursor.TransferOffset}
		if r.query.End != nil {
			scan.end = r.query.End[shard].TransferOffset
		}
		stored, err := r.filter.readCoverage(r.snapshot, scan.shard, r.query.Address)
		if err != nil {
			return err
		}
		scan.coverage, r.scans = stored, append(r.scans, scan)
		if err := r.seekEntry(scan); err != nil {
			return err
		}
	}
	return nil
}

func (r *pageReader) seekEntry(scan *shardScan) error {
	if err := scan.seekEntry(); err != nil {
		return err
	}
	if !scan.hasEntry {
		return r.checkFillingGap(scan)
	}
	if height := scan.getEntry().GetHeight(); height != scan.entryHeight {
		block, err := readBlock(r.snapshot, scan.shard, height)
		if err != nil {
			return err
		}
		scan.entryHeight, scan.entryTime, scan.entryBody = height, block.header.Timestamp, nil
		scan.isExcluded = r.query.Excluded.Covers(&block.header)
	}
	return nil
}

// checkFillingGap makes a descending scan without an entry wait, with the latest time that a missing block can have.
func (r *pageReader) checkFillingGap(scan *shardScan) error {
	gap := Gap{scan.shard, (scan.cursor - 1).GetHeight()}
	switch {
	case !scan.isDescending || !scan.isMissing(gap.LastHeight):
	case gap.LastHeight > scan.getHeight():
		scan.isWaiting, scan.entryTime = r.query.IsFilling == nil || r.query.IsFilling(gap), r.query.MaxTimes[scan.shard]
	case r.query.IsFilling != nil && r.query.IsFilling(gap):
		next := slices.IndexFunc(scan.ranges, func(heights heightRange) bool { return heights.first > gap.LastHeight })
		child, err := readNextBlock(r.snapshot, scan.shard, scan.ranges[next].first)
		if err != nil {
			return err
		}
		scan.isWaiting, scan.entryTime = true, child.header.Timestamp
	}
	return nil
}

// selectScan returns the scan whose entry is next by block time and then by shard. It returns nil if there is
// none, or if that scan is waiting.
func (r *pageReader) selectScan() (next *shardScan) {
	for _, scan := range r.scans {
		if (scan.hasEntry || scan.isWaiting) && (next == nil || (scan.entryTime >= next.entryTime) == r.query.IsDescending) {
			next = scan
		}
	}
	if next != nil && next.isWaiting {
		return nil
	}
	return next
}

func (r *pageReader) addEvent(scan *shardScan) (err error) {
	if scan.isExcluded {
		return nil
	}
	event := Event{Shard: scan.shard, Offset: scan.getEntry(), Timestamp: scan.entryTime}
	height, index := event.Offset.GetHeight(), event.Offset.GetIndex()
	if scan.entryBody == nil && index >= protocol.FirstPayoutIndex {
		if scan.entryBody, err = readBody(r.snapshot, scan.shard, height); err != nil {
			return err
		}
	}
	var group *protocol.TransferGroup
	if index >= protocol.FirstPayoutIndex {
		event.Payout = scan.entryBody.Payouts[index-protocol.FirstPayoutIndex]
	} else {
		if group, err = readValue[protocol.TransferGroup](r.snapshot, newGroupKey(scan.shard, height, index/protocol.TransferGroupSize)); err != nil {
			return err
		}
		event.Transfer, event.Debit = group.Transfers[index%protocol.TransferGroupSize], group.Debits[index%protocol.TransferGroupSize]
	}
	if !r.query.matchesEvent(&event) {
		return nil
	}
	if !r.query.OmitProofs {
		if err := r.proveBlock(&event); err != nil {
			return err
		}
		if group != nil {
			group.Path = r.tree.Prove(1 + index/protocol.TransferGroupSize)
			event.TransferProof = codec.Encode(group)
		}
		if group == nil {
			event.BodyProof = codec.Encode(&protocol.BodyProof{Body: *scan.entryBody, Path: r.tree.Prove(0)})
		}
	}
	if r.byteCount += len(event.BlockProof) + len(event.TransferProof) + len(event.BodyProof); group != nil {
		r.byteCount += codec.MeasureSize(event.Transfer)
	}
	r.page.Events = append(r.page.Events, event)
	return nil
}

// proveBlock sets tree and event.BlockProof, unless the page's last event has done so.
func (r *pageReader) proveBlock(event *Event) (err error) {
	height := event.Offset.GetHeight()
	if count := len(r.page.Events); count > 0 {
		if last := &r.page.Events[count-1]; last.Shard == event.Shard && last.Offset.GetHeight() == height && (last.Transfer == nil) == (event.Transfer == nil) {
			return nil
		}
	}
	r.tree, event.BlockProof, err = proveBlock(r.snapshot, event.Shard, height)
	return err
}
