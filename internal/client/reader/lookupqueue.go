package reader

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// archiveLookup is one call of StartArchiveLookup.
type archiveLookup struct {
	ctx          context.Context
	query        receipt.ArchiveQuery
	onStatus     func(receipt.ArchivedStatus)
	attemptCount int
}

// lookupQueue holds the look-ups that wait for the next search of their payers' shard. A shard has an entry while its goroutine runs.
type lookupQueue struct {
	mutex   sync.Mutex
	byShard map[protocol.ShardID][]*archiveLookup
}

// addLookup reports whether the caller must start the goroutine of shard.
func (q *lookupQueue) addLookup(shard protocol.ShardID, lookup *archiveLookup) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byShard == nil {
		q.byShard = make(map[protocol.ShardID][]*archiveLookup)
	}
	lookups, isRunning := q.byShard[shard]
	q.byShard[shard] = append(lookups, lookup)
	return !isRunning
}

// takeLookups returns nil if the goroutine of shard must end.
func (q *lookupQueue) takeLookups(shard protocol.ShardID) []*archiveLookup {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lookups := q.byShard[shard]
	if q.byShard[shard] = nil; lookups == nil {
		delete(q.byShard, shard)
	}
	return lookups
}

// StartArchiveLookup decides query together with the other look-ups of its shard, and calls onStatus on another goroutine.
// After a failure, the status stays StatusPruned. The call may be omitted once ctx has ended.
func (r *Reader) StartArchiveLookup(ctx context.Context, query receipt.ArchiveQuery, onStatus func(receipt.ArchivedStatus)) {
	if min(query.Subject.ValidUntil, query.Watermark) < r.Genesis.Timestamp {
		go onStatus(receipt.NewExpiredStatus(query.Subject, query.Pruned))
		return
	}
	r.enqueueLookup(&archiveLookup{ctx: ctx, query: query, onStatus: onStatus})
}

// searchArchive is StartArchiveLookup for a caller that waits.
func (r *Reader) searchArchive(ctx context.Context, query receipt.ArchiveQuery) receipt.ArchivedStatus {
	statuses := make(chan receipt.ArchivedStatus, 1)
	r.StartArchiveLookup(ctx, query, func(status receipt.ArchivedStatus) { statuses <- status })
	select {
	case status := <-statuses:
		return status
	case <-ctx.Done():
		return query.NewPrunedStatus(context.Cause(ctx))
	}
}

func (r *Reader) enqueueLookup(lookup *archiveLookup) {
	if shard := lookup.query.Pruned.Header.Shard; lookup.ctx.Err() == nil && r.lookups.addLookup(shard, lookup) {
		go func() {
			for lookups := r.lookups.takeLookups(shard); lookups != nil; lookups = r.lookups.takeLookups(shard) {
				r.runSearch(lookups)
			}
		}()
	}
}

// runSearch ends early once no look-up is open. It passes over the unavailable segments, such as those of a stalled shard,
// and queues the look-ups that have missed them again.
func (r *Reader) runSearch(lookups []*archiveLookup) {
	ctx, cancel := context.WithCancel(r.Nodes.Context)
	defer cancel()
	var endedCount atomic.Int64
	endLookup := func() {
		if endedCount.Add(1) == int64(len(lookups)) {
			cancel()
		}
	}
	queries, stopWaits := make([]receipt.ArchiveQuery, len(lookups)), make([]func() bool, len(lookups))
	for index, lookup := range lookups {
		queries[index], stopWaits[index] = lookup.query, context.AfterFunc(lookup.ctx, endLookup)
	}
	segments := NewPrefetchingReader(r.NewSegmentReader(ctx))
	defer segments.Close()
	receipt.SearchArchive(segments, queries, func(index int, status receipt.ArchivedStatus) {
		if stopWaits[index]() {
			endLookup()
			r.handleArchivedStatus(lookups[index], status)
		}
	})
}

func (r *Reader) handleArchivedStatus(lookup *archiveLookup, status receipt.ArchivedStatus) {
	switch {
	case errors.Is(errors.Join(status.ReadErrors...), nodepool.ErrUnavailable) && r.Nodes.Context.Err() == nil:
		lookup.attemptCount++
		time.AfterFunc(nodepool.ComputeRetryDelay(lookup.attemptCount-1), func() { r.enqueueLookup(lookup) })
	case status.Status == receipt.StatusCommitted:
		go func() { // A payee's stalled shard must not delay the search.
			transfer, header := status.GetExecution()
			r.LocatePayees(lookup.ctx, transfer.Payments, header.Slots.Version)
			status.Tokens = r.Session.GetBlockTokens(header, &status.Final.Root.Header, transfer.Payments)
			lookup.onStatus(status)
		}()
	default:
		lookup.onStatus(status)
	}
}
