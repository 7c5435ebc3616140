package receipt

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// ArchiveQuery is a subject for which a state proof against Pruned has shown StatusPruned with Watermark.
type ArchiveQuery struct {
	Subject   *Subject
	Pruned    *protocol.HeaderProof
	Watermark protocol.Timestamp
}

// NewPrunedStatus returns the status of a query that readErrors, of which there is at least one, have left undecided.
func (q *ArchiveQuery) NewPrunedStatus(readErrors ...error) ArchivedStatus {
	reason := fmt.Sprintf("the state has pruned the outcome: %v", readErrors[0])
	return ArchivedStatus{Result: Result{Status: StatusPruned, Reason: reason}, Final: q.Pruned, ReadErrors: readErrors}
}

// SearchArchive reads the blocks of the queries' execution windows (S7), in one pass over each shard for all of them.
// It calls onStatus once for each index of queries, as soon as that status is known.
//
// A transfer executes only in the shard that then owns its payer (S7). The state proof names the owner at one slot
// version. Unless the period's blocks show that the same shard was the owner then, the search covers every shard. If
// it finds nothing, a block that cannot be read leaves the status at StatusPruned.
func SearchArchive(reader SegmentReader, queries []ArchiveQuery, onStatus func(index int, status ArchivedStatus)) {
	var searches []*subjectSearch
	var shardCount int
	for index, query := range queries {
		validUntil := query.Subject.ValidUntil
		searches = append(searches, &subjectSearch{ArchiveQuery: query, index: index, start: protocol.GetAnchorTime(validUntil), end: min(validUntil, query.Watermark)})
		shardCount = max(shardCount, len(query.Pruned.Header.Sent))
	}
	for _, isOwner := range []bool{true, false} {
		for shard := range protocol.ShardID(shardCount) {
			pass := shardPass{reader: reader, shard: shard, onStatus: onStatus, ownedSlots: map[versionedSlot]bool{}}
			pass.searchForwards(pass.searchBackwards(slices.DeleteFunc(slices.Clone(searches), func(s *subjectSearch) bool {
				owner := &s.Pruned.Header
				return s.isDecided || isOwner != (shard == owner.Shard) || !isOwner && owner.Slots.Version == 0 // No slot has moved at version 0.
			})))
		}
	}
	for _, s := range searches {
		if !s.isDecided {
			onStatus(s.index, s.getStatus())
		}
	}
}

// subjectSearch is the progress of one query.
type subjectSearch struct {
	ArchiveQuery
	index      int
	start, end protocol.Timestamp // The inclusive range of the block times at which the subject can have executed.

	found      *ArchivedStatus // The subject's execution, or else a conflict.
	readErrors []error
	isDecided  bool
}

func (s *subjectSearch) getStatus() ArchivedStatus {
	switch {
	case !s.isDecided && len(s.readErrors) > 0:
		return s.NewPrunedStatus(s.readErrors...)
	case s.found != nil:
		return *s.found
	}
	return NewExpiredStatus(s.Subject, s.Pruned)
}

// versionSpan is consecutive blocks of one slot version.
type versionSpan struct {
	version             protocol.SlotVersion
	firstTime, lastTime protocol.Timestamp
}

// shardPass reads the segments of one shard for many searches.
type shardPass struct {
	reader   SegmentReader
	shard    protocol.ShardID
	onStatus func(index int, status ArchivedStatus)

	ownedSlots map[versionedSlot]bool // Of all segments so far.
	// These describe the current sequence of consecutive segments.
	spans []versionSpan         // Newest first.
	final *protocol.HeaderProof // The latest proof with a root block, or nil.
}

// countSharedReads returns the number of leading searches whose times round to the same argument of ReadAfter.
func countSharedReads(searches []*subjectSearch, getTime func(*subjectSearch) protocol.Timestamp) (count int) {
	for count < len(searches) && RoundUpSegmentTime(getTime(searches[count])) == RoundUpSegmentTime(getTime(searches[0])) {
		count++
	}
	return count
}

// searchBackwards reads from a block after each period to one before it, and skips the blocks between the periods.
// It decides a search if it finds the subject, or if the shard owned the payer throughout. It returns the searches that reached a missing block.
func (p *shardPass) searchBackwards(waiting []*subjectSearch) (failed []*subjectSearch) {
	slices.SortFunc(waiting, func(a, b *subjectSearch) int { return cmp.Compare(b.end, a.end) })
	for len(waiting) > 0 {
		segment, err := p.readLastSegment(waiting[0])
		if segment == nil && err == nil {
			waiting = waiting[1:]
			continue
		}
		count := countSharedReads(waiting, func(s *subjectSearch) protocol.Timestamp { return s.end })
		active := slices.Clone(waiting[:count])
		for waiting, p.spans, p.final = waiting[count:], nil, nil; err == nil; {
			p.recordOwnership(segment)
			first := &segment.Blocks[0].Header
			for len(waiting) > 0 && waiting[0].end >= first.Timestamp {
				active = append(active, bounded.PopFront(&waiting))
			}
			if active = slices.DeleteFunc(active, func(s *subjectSearch) bool { return p.stepBackwards(s, segment) }); len(active) == 0 {
				break
			}
			segment, err = p.reader.ReadParent(first)
		}
		for _, s := range active {
			s.readErrors, failed = append(s.readErrors, err), append(failed, s)
		}
	}
	return failed
}

// stepBackwards reports whether s needs no earlier segment.
func (p *shardPass) stepBackwards(s *subjectSearch, segment *IndexedSegment) bool {
	if p.searchSegment(s, segment) {
		return true
	}
	first := &segment.Blocks[0].Header
	isComplete := first.Height == 1 || first.Timestamp < s.start
	if isComplete && p.wasOwnerThroughout(s) {
		p.decideSearch(s)
	}
	return isComplete
}

// recordOwnership takes the segments of a sequence, newest first.
func (p *shardPass) recordOwnership(segment *IndexedSegment) {
	maps.Copy(p.ownedSlots, segment.ownedSlots)
	for _, block := range slices.Backward(segment.Blocks) {
		if header := &block.Header; len(p.spans) == 0 || p.spans[len(p.spans)-1].version != header.Slots.Version {
			p.spans = append(p.spans, versionSpan{version: header.Slots.Version, lastTime: header.Timestamp})
		}
		p.spans[len(p.spans)-1].firstTime = block.Header.Timestamp
	}
}

// wasOwnerThroughout reports whether the shard owned the payer from the last block before the period of s to the first one after it.
func (p *shardPass) wasOwnerThroughout(s *subjectSearch) bool {
	owner := &s.Pruned.Header
	for index, span := range p.spans {
		isAfter := index+1 < len(p.spans) && p.spans[index+1].lastTime > s.end
		isBefore := index > 0 && p.spans[index-1].firstTime < s.start
		isOwner := p.shard == owner.Shard && span.version == owner.Slots.Version || p.ownedSlots[versionedSlot{s.Subject.Payer.Slot(), span.version}]
		if !isAfter && !isBefore && !isOwner {
			return false
		}
	}
	return true
}

// readLastSegment returns a segment that ends after the period of s, or with the last block of an inactive shard. It returns nil if
// such a shard has no block in the period: it owns no slot before its next block is final.
func (p *shardPass) readLastSegment(s *subjectSearch) (_ *IndexedSegment, err error) {
	var head *protocol.ShardHeader
	if int(p.shard) >= s.Pruned.Header.CountActiveShards() {
		if head, err = p.reader.FindInactiveHead(p.shard); err != nil {
			return nil, err
		}
	}
	switch {
	case head != nil && (head.Height == 0 || head.Timestamp < s.start):
		return nil, nil
	case head != nil && head.Timestamp.Sub(s.end) <= SegmentTimeResolution:
		return p.reader.ReadParent(NewChildHeader(head))
	}
	return p.reader.ReadAfter(p.shard, s.end)
}

// searchForwards decides the searches whose subject is between the start of its period and the first missing block.
func (p *shardPass) searchForwards(waiting []*subjectSearch) {
	getStart := func(s *subjectSearch) protocol.Timestamp { return s.start.Add(-SegmentTimeResolution) }
	slices.SortFunc(waiting, func(a, b *subjectSearch) int { return cmp.Compare(a.start, b.start) })
	for len(waiting) > 0 {
		segment, err := p.reader.ReadAfter(p.shard, getStart(waiting[0]))
		count := countSharedReads(waiting, getStart)
		active := slices.Clone(waiting[:count])
		for waiting, p.final = waiting[count:], nil; err == nil; {
			last := &segment.Blocks[len(segment.Blocks)-1].Header
			for len(waiting) > 0 && waiting[0].start <= last.Timestamp {
				active = append(active, bounded.PopFront(&waiting))
			}
			if active = slices.DeleteFunc(active, func(s *subjectSearch) bool { return p.searchSegment(s, segment) || last.Timestamp > s.end }); len(active) == 0 {
				break
			}
			segment, err = p.reader.ReadChild(last)
		}
		for _, s := range active {
			s.readErrors = append(s.readErrors, err)
		}
	}
}

// searchSegment reports whether segment holds the subject itself, which decides s.
func (p *shardPass) searchSegment(s *subjectSearch, segment *IndexedSegment) bool {
	if hasRootProof(segment.Segment) {
		p.final = &segment.Proof.Final
	}
	for _, location := range segment.locations[s.Subject.Key] {
		block, final := segment.Blocks[location.blockIndex], cmp.Or(p.final, s.Pruned)
		outcome := NewBlockOutcome(&block.Header, block.Body.Transfers[location.index], block.Body.Debits[location.index])
		result := classifyOutcome(final, s.Subject, &outcome)
		if s.found = (&ArchivedStatus{Result: result, Final: final, segment: segment.Segment, location: location}); result.Status != StatusConflict {
			p.decideSearch(s)
			return true
		}
	}
	return false
}

func (p *shardPass) decideSearch(s *subjectSearch) {
	s.isDecided = true
	p.onStatus(s.index, s.getStatus())
	s.found = nil // It would retain its segment until the last search ends.
}
