package reader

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

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// RequestsPerSource is the number of chunk requests in flight to one node.
	RequestsPerSource = 3
	// bulkTimeoutFactor lengthens the timeout where another node cannot resume a download.
	bulkTimeoutFactor = 8
	// MaxPinnedAttempts bounds the attempts at a busy node that has pinned a state.
	MaxPinnedAttempts = 16
)

// DownloadState implements client.Client.DownloadState.
func (r *Reader) DownloadState(ctx context.Context, heads *Heads, visit func(protocol.ShardID, *ledger.Chunk) error) error {
	authority, slotChunkCount, slotsVisited := heads.GetSlotAuthority(), 0, make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	for _, header := range heads.Headers {
		if header.IsInactive() {
			continue
		}
		var mutex sync.Mutex
		download := &stateDownload{nodes: r.Nodes, heads: heads, header: header, visit: func(ctx context.Context, chunk *ledger.Chunk) error {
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
	nodes  *nodepool.Pool
	heads  *Heads
	header *protocol.ShardHeader
	// isReplayRead selects the replay table instead of the accounts and streams. Both include the slots table.
	isReplayRead bool
	visit        func(context.Context, *ledger.Chunk) error

	mutex  sync.Mutex
	pinned []*nodepool.Endpoint // The nodes that have served chunk 0.
}

// run pins the state at every node of ListPinTargets, and gives each chunk to the source that is free first.
func (d *stateDownload) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	targets := d.nodes.ListPinTargets(d.header.Shard, time.Now())
	sources := make(chan *nodepool.Endpoint, RequestsPerSource*len(targets)) // Has an element for each request that may start.
	addSource := func(node *nodepool.Endpoint) {
		d.mutex.Lock()
		d.pinned = append(d.pinned, node)
		d.mutex.Unlock()
		for range RequestsPerSource {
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

// pinState reports whether node has served chunk 0 within MaxRefusals attempts.
func (d *stateDownload) pinState(ctx context.Context, node *nodepool.Endpoint) bool {
	for attempt := 1; ; attempt++ {
		_, err := d.requestChunk(ctx, node, 0)
		if err == nil || attempt == nodepool.MaxRefusals || !realtime.Sleep(ctx, nodepool.ComputeRetryDelay(attempt)) {
			return err == nil
		}
	}
}

// fetchFirstChunk alternates between fetchChunk and a search for a holder that does not know that its state is final.
func (d *stateDownload) fetchFirstChunk(ctx context.Context, preferred *nodepool.Endpoint) (*ledger.Chunk, *nodepool.Endpoint, error) {
	for attempt := 0; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, 2*d.nodes.AnswerTimeout<<min(attempt, retry.MaxTimeoutDoublings))
		chunk, source, err := d.fetchChunk(attemptCtx, preferred, 0)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return chunk, source, err
		}
		preferred = d.findHolder(ctx)
	}
}

// fetchChunk asks preferred, if it is not nil, and then other nodes. It also returns the one that answered.
func (d *stateDownload) fetchChunk(ctx context.Context, preferred *nodepool.Endpoint, index int) (chunk *ledger.Chunk, source *nodepool.Endpoint, err error) {
	r := d.nodes.NewShardRead(d.header.Shard, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		source = node
		chunk, err = d.requestChunk(ctx, node, index)
		return err
	})
	r.PrunedQuorum = 1 // The caller then starts again with new heads.
	if index > 0 {
		r.Timeout *= bulkTimeoutFactor
	}
	if selectOther := r.SelectNode; preferred != nil {
		r.SelectNode = func(attempt int, previous *nodepool.Endpoint, previousErr error) *nodepool.Endpoint {
			if attempt == 0 {
				return preferred
			}
			if connect.CodeOf(previousErr) == connect.CodeResourceExhausted && attempt < MaxPinnedAttempts {
				return previous
			}
			if node := d.selectPinned(attempt, previous); node != nil {
				return node
			}
			return selectOther(attempt, previous, previousErr)
		}
	}
	if err := d.nodes.RunRead(ctx, r); err != nil {
		return nil, source, fmt.Errorf("download chunk %d of shard %d at height %d: %w", index, d.header.Shard, d.header.Height, err)
	}
	return chunk, source, nil
}

// selectPinned returns nil once each pinned node has had two attempts. Other nodes seldom still hold the state.
func (d *stateDownload) selectPinned(attempt int, previous *nodepool.Endpoint) *nodepool.Endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if attempt >= 2*len(d.pinned) {
		return nil
	}
	return d.pinned[(slices.Index(d.pinned, previous)+1)%len(d.pinned)]
}

func (d *stateDownload) requestChunk(ctx context.Context, node *nodepool.Endpoint, index int) (*ledger.Chunk, error) {
	request := &salvorav1.GetStateChunkRequest{Shard: uint32(d.header.Shard), Height: uint64(d.header.Height), Index: uint32(index)}
	response, err := node.GetService().GetStateChunk(ctx, request)
	if err != nil {
		return nil, err
	}
	return ledger.DecodeChunkAt(d.header, index, response.GetChunk())
}

// DownloadReplayTable is DownloadState for the slots table and the replay table of one shard. Calls of visit may run concurrently.
func (r *Reader) DownloadReplayTable(ctx context.Context, heads *Heads, shard protocol.ShardID, visit func(*ledger.Chunk)) error {
	download := stateDownload{nodes: r.Nodes, heads: heads, header: heads.Headers[shard], isReplayRead: true}
	download.visit = func(_ context.Context, chunk *ledger.Chunk) error {
		visit(chunk)
		return nil
	}
	return download.run(ctx)
}
