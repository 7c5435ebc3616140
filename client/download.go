package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// requestsPerSource is the number of chunk requests in flight to one node.
	requestsPerSource = 3
	// bulkTimeoutFactor lengthens the timeout where another node cannot resume a download.
	bulkTimeoutFactor = 8
	// maxPinnedAttempts bounds the attempts at a busy node that has pinned a state.
	maxPinnedAttempts = 16
)

// StateChunk is a verified part of a shard's state.
type StateChunk = ledger.Chunk

// ChunkReader extracts the balances and the slot owners from the chunks of a download.
type ChunkReader = ledger.ChunkReader

// DownloadState calls visit once for each chunk of each active shard's state at heads, except those of the replay
// table. The slots table of heads.GetSlotAuthority comes first, and the other chunks in any order. Calls for
// different shards run concurrently.
// Call it right after GetHeads. After ErrPruned, start again with new heads.
func (c *Client) DownloadState(ctx context.Context, heads *Heads, visit func(protocol.ShardID, *StateChunk) error) error {
	authority, slotChunkCount, slotsVisited := heads.GetSlotAuthority(), 0, make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	for _, header := range heads.Headers {
		if header.IsInactive() {
			continue
		}
		var mutex sync.Mutex
		download := &stateDownload{nodes: c.directory, heads: heads, header: header, visit: func(ctx context.Context, chunk *StateChunk) error {
			isSlotChunk := header.Shard == authority && chunk.Index < chunk.SlotChunkCount
			if !isSlotChunk {
				select {
				case <-slotsVisited:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isSlotChunk {
				slotChunkCount++
				if slotChunkCount == chunk.SlotChunkCount {
					defer close(slotsVisited)
				}
			}
			return visit(header.Shard, chunk)
		}}
		group.Go(func() error { return download.run(ctx) })
	}
	return group.Wait()
}

// stateDownload is the download of one shard.
type stateDownload struct {
	nodes  *directory
	heads  *Heads
	header *protocol.ShardHeader
	// isReplayRead selects the replay table instead of the accounts and streams. Both include the slots table.
	isReplayRead bool
	visit        func(context.Context, *StateChunk) error

	mutex  sync.Mutex
	pinned []*endpoint // The nodes that have served chunk 0.
}

// listPinTargets returns the distinct nodes, at least one, at which a download of shard pins its state: the active members.
// While fewer than minRouteWidth are active, entry nodes complete the list, because a state can be pinned only while it is recent.
func (d *directory) listPinTargets(shard protocol.ShardID, now time.Time) []*endpoint {
	targets := slices.Clone(d.listActive(shard, now))
	if len(targets) >= minRouteWidth {
		return targets
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	start := d.entries.cursor % len(d.entries.endpoints)
	entries := slices.Concat(d.entries.endpoints[start:], d.entries.endpoints[:start])
	slices.SortStableFunc(entries, func(a, b *endpoint) int { return cmp.Compare(a.getCondition(now), b.getCondition(now)) })
	for _, node := range entries {
		if len(targets) < routeWidth && !slices.Contains(targets, node) {
			targets = append(targets, node)
		}
	}
	return targets
}

// run pins the state at every node of listPinTargets, and gives each chunk to the source that is free first.
func (d *stateDownload) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	targets := d.nodes.listPinTargets(d.header.Shard, time.Now())
	sources := make(chan *endpoint, requestsPerSource*len(targets)) // Has an element for each request that may start.
	addSource := func(node *endpoint) {
		d.mutex.Lock()
		d.pinned = append(d.pinned, node)
		d.mutex.Unlock()
		for range requestsPerSource {
			sources <- node
		}
	}
	for _, node := range targets[1:] {
		go func() {
			if d.pinState(ctx, node) {
				addSource(node)
			}
		}()
	}
	first, node, err := d.fetchFirstChunk(ctx, targets[0])
	if err != nil {
		return err
	}
	addSource(node)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.visit(groupCtx, first) })
	for index := 1; index < first.Count && groupCtx.Err() == nil; index++ {
		isReplayChunk := index >= first.ReplayStart && index < first.ReplayEnd
		if index >= first.SlotChunkCount && isReplayChunk != d.isReplayRead {
			continue
		}
		source := <-sources
		group.Go(func() error {
			chunk, node, err := d.fetchChunk(groupCtx, source, index)
			defer func() { sources <- node }()
			if err != nil {
				return err
			}
			return d.visit(groupCtx, chunk)
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx)) // The loop stops early when ctx ends.
}

// pinState reports whether node has served chunk 0 within maxRefusals attempts.
func (d *stateDownload) pinState(ctx context.Context, node *endpoint) bool {
	for attempt := 1; ; attempt++ {
		_, err := d.requestChunk(ctx, node, 0)
		if err == nil || attempt == maxRefusals || !realtime.Sleep(ctx, computeRetryDelay(attempt)) {
			return err == nil
		}
	}
}

// fetchFirstChunk alternates between fetchChunk and a search for a holder that does not know that its state is final.
func (d *stateDownload) fetchFirstChunk(ctx context.Context, preferred *endpoint) (*StateChunk, *endpoint, error) {
	for attempt := 0; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, 2*d.nodes.answerTimeout<<min(attempt, retry.MaxTimeoutDoublings))
		chunk, source, err := d.fetchChunk(attemptCtx, preferred, 0)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return chunk, source, err
		}
		preferred = d.nodes.findHolder(ctx, d.heads, d.header.Shard)
	}
}

// fetchChunk asks preferred, if it is not nil, and then other nodes. It also returns the one that answered.
func (d *stateDownload) fetchChunk(ctx context.Context, preferred *endpoint, index int) (chunk *StateChunk, source *endpoint, err error) {
	r := d.nodes.newShardRead(d.header.Shard, func(ctx context.Context, node *endpoint) (err error) {
		source = node
		chunk, err = d.requestChunk(ctx, node, index)
		return err
	})
	r.prunedQuorum = 1 // The caller then starts again with new heads.
	if index > 0 {
		r.timeout *= bulkTimeoutFactor
	}
	if selectOther := r.selectNode; preferred != nil {
		r.selectNode = func(attempt int, previous *endpoint, previousErr error) *endpoint {
			if attempt == 0 {
				return preferred
			}
			if connect.CodeOf(previousErr) == connect.CodeResourceExhausted && attempt < maxPinnedAttempts {
				return previous
			}
			if node := d.selectPinned(attempt, previous); node != nil {
				return node
			}
			return selectOther(attempt, previous, previousErr)
		}
	}
	if err := d.nodes.runRead(ctx, r); err != nil {
		return nil, source, fmt.Errorf("download chunk %d of shard %d at height %d: %w", index, d.header.Shard, d.header.Height, err)
	}
	return chunk, source, nil
}

// selectPinned returns nil once each pinned node has had two attempts. Other nodes seldom still hold the state.
func (d *stateDownload) selectPinned(attempt int, previous *endpoint) *endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if attempt >= 2*len(d.pinned) {
		return nil
	}
	return d.pinned[(slices.Index(d.pinned, previous)+1)%len(d.pinned)]
}

func (d *stateDownload) requestChunk(ctx context.Context, node *endpoint, index int) (*StateChunk, error) {
	request := &salvorav1.GetStateChunkRequest{Shard: uint32(d.header.Shard), Height: uint64(d.header.Height), Index: uint32(index)}
	response, err := node.getService().GetStateChunk(ctx, request)
	if err != nil {
		return nil, err
	}
	return ledger.DecodeChunkAt(d.header, index, response.GetChunk())
}
