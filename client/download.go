package client

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxParallelChunks bounds the chunk requests of one download after each shard's first.
	maxParallelChunks = 16
	// bulkTimeoutFactor lengthens the timeout where another node cannot resume a download.
	bulkTimeoutFactor = 8
	// maxPinnedAttempts bounds the attempts at a busy node that has pinned a state.
	maxPinnedAttempts = 16
)

// Heads holds the newest final header of every shard at one root height.
type Heads struct {
	RootHeight protocol.RootHeight
	Epoch      protocol.Epoch
	Headers    []*protocol.ShardHeader // By shard.
}

// StateChunk is a verified part of a shard's state.
type StateChunk = ledger.Chunk

// GetHeads returns verified heads that reflect after and every transfer that this client has seen committed.
func (c *Client) GetHeads(ctx context.Context, after ...protocol.Token) (heads *Heads, err error) {
	if err := receipt.ValidateTokens(after, c.shardCount); err != nil {
		return nil, err
	}
	// A download must start while members still hold these states, so members are found first.
	c.directory.waitForMembers(ctx)
	required := append(c.session.GetHeightTokens(), after...)
	err = c.directory.runRead(ctx, c.directory.newEntryRead(func(ctx context.Context, node *endpoint) error {
		response, err := node.getService().GetHeads(ctx, &salvorav1.GetHeadsRequest{})
		if err == nil {
			heads, err = c.verifyHeads(ctx, node, response, required)
		}
		return err
	}))
	if err != nil {
		return nil, fmt.Errorf("read the shard heads: %w", err)
	}
	return heads, nil
}

func (c *Client) verifyHeads(ctx context.Context, node *endpoint, response *salvorav1.GetHeadsResponse, required []protocol.Token) (*Heads, error) {
	if count := len(response.GetHeads()); count != c.shardCount {
		return nil, fmt.Errorf("%w: %d heads, expected %d", protocol.ErrInvalidProof, count, c.shardCount)
	}
	heads := &Heads{RootHeight: protocol.RootHeight(response.GetRootHeight())}
	for shard, head := range response.GetHeads() {
		proof, err := c.verifier.decodeHeader(ctx, node, head.GetProof())
		if err != nil {
			return nil, err
		}
		if int(proof.Header.Shard) != shard || !proof.IsHead() || proof.Root.Header.Height != heads.RootHeight {
			return nil, fmt.Errorf("%w: header is not the head of shard %d at root height %d", protocol.ErrInvalidProof, shard, heads.RootHeight)
		}
		if err := receipt.CheckReflected(&proof.Header, required); err != nil {
			return nil, err
		}
		heads.Epoch, heads.Headers = proof.Root.Header.Epoch, append(heads.Headers, &proof.Header)
	}
	return heads, nil
}

// DownloadState calls visit once for each chunk of each shard's state at heads: one call at a time, in any
// order. Call it right after GetHeads. After ErrPruned, start again with new heads.
func (c *Client) DownloadState(ctx context.Context, heads *Heads, visit func(protocol.ShardID, *StateChunk) error) error {
	var mutex sync.Mutex
	downloads := make([]stateDownload, len(heads.Headers))
	fetchAndVisit := func(ctx context.Context, download *stateDownload, index int) error {
		chunk, err := download.fetchChunk(ctx, c.directory, index)
		if err != nil {
			return fmt.Errorf("download chunk %d of shard %d at height %d: %w", index, download.header.Shard, download.header.Height, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		return visit(download.header.Shard, chunk)
	}

	// The first chunk pins a state, so all shards get theirs at once.
	group, groupCtx := errgroup.WithContext(ctx)
	for shard, header := range heads.Headers {
		downloads[shard].header = header
		group.Go(func() error { return fetchAndVisit(groupCtx, &downloads[shard], 0) })
	}
	if err := group.Wait(); err != nil {
		return err
	}

	// Taking the shards in turn keeps every lease in use.
	group, groupCtx = errgroup.WithContext(ctx)
	group.SetLimit(maxParallelChunks)
	for index, hasMore := 1, true; hasMore && groupCtx.Err() == nil; index++ {
		hasMore = false
		for shard := range downloads {
			if download := &downloads[shard]; index < download.chunkCount {
				hasMore = true
				group.Go(func() error { return fetchAndVisit(groupCtx, download, index) })
			}
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err() // The loop stops early when ctx ends.
}

// stateDownload is the download of one shard. Chunk 0 sets pinnedNode and chunkCount.
type stateDownload struct {
	header     *protocol.ShardHeader
	pinnedNode *endpoint
	chunkCount int
}

func (d *stateDownload) fetchChunk(ctx context.Context, nodes *directory, index int) (chunk *StateChunk, err error) {
	request := &salvorav1.GetStateChunkRequest{Shard: uint32(d.header.Shard), Height: uint64(d.header.Height), Index: uint32(index)}
	r := nodes.newShardRead(d.header.Shard, func(ctx context.Context, node *endpoint) error {
		response, err := node.getService().GetStateChunk(ctx, request)
		if err != nil {
			return err
		}
		if chunk, err = ledger.DecodeChunk(d.header, response.GetChunk()); err != nil {
			return err
		}
		if chunk.Index != index {
			return fmt.Errorf("%w: index is %d, expected %d", ledger.ErrInvalidChunk, chunk.Index, index)
		}
		if index == 0 {
			d.pinnedNode, d.chunkCount = node, chunk.Count
		}
		return nil
	})
	if selectOther := r.selectNode; index > 0 {
		r.timeout *= bulkTimeoutFactor
		r.selectNode = func(attempt int, previous *endpoint, previousErr error) *endpoint {
			if attempt == 0 || connect.CodeOf(previousErr) == connect.CodeResourceExhausted && attempt < maxPinnedAttempts {
				return d.pinnedNode
			}
			return selectOther(attempt, previous, previousErr)
		}
	}
	err = nodes.runRead(ctx, r)
	return chunk, err
}
