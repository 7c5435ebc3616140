package ledgerproxy

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxCachedHeaders bounds the headers of one shard in a headerCache.
	maxCachedHeaders = 256
	// maxBusyAnswers is the number of consecutive `busy` answers of a state's holder that are passed on.
	maxBusyAnswers = reader.RequestsPerSource * reader.MaxPinnedAttempts
)

// refusalCodes are those with which an honest node may answer a request that the proxy has not validated.
var refusalCodes = []connect.Code{connect.CodeNotFound, connect.CodeOutOfRange, connect.CodeInvalidArgument}

// confirmRefusal briefly asks a second node after one of refusalCodes. Later reads change their node only if that one answers.
func (r readProxy) confirmRefusal(run func(context.Context, *nodepool.Endpoint) error) func(context.Context, *nodepool.Endpoint) error {
	return func(ctx context.Context, node *nodepool.Endpoint) error {
		nodes, err := r.reader.Nodes, run(ctx, node)
		if !connect.IsWireError(err) || !slices.Contains(refusalCodes, connect.CodeOf(err)) {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, nodes.AnswerTimeout/4) // Below the time from which runReadFrom leaves node.
		defer cancel()
		if other := nodes.SelectOther(node, time.Now()); other == node || run(ctx, other) != nil {
			return err
		}
		nodes.SelectEntry(node, time.Now())
		return nil
	}
}

// GetStateChunk verifies the chunks of a head that it has passed on. It keeps to the node that has pinned the state, until that fails.
func (r readProxy) GetStateChunk(ctx context.Context, request *salvorav1.GetStateChunkRequest) (response *salvorav1.GetStateChunkResponse, err error) {
	known, nodes := r.headers.findHeader(protocol.ShardID(request.GetShard()), protocol.Height(request.GetHeight()), nil), r.reader.Nodes
	head := cmp.Or(known, new(cachedHeader))
	var busyErr error
	err = r.runReadFrom(ctx, cmp.Or(head.holder.Load(), nodes.SelectEntry(nil, time.Now())), r.confirmRefusal(func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		startTime := time.Now()
		if response, err = node.GetService().GetStateChunk(ctx, request); err == nil && known != nil {
			_, err = ledger.DecodeChunkAt(&known.ShardHeader, int(request.GetIndex()), response.GetChunk())
		}
		switch {
		case err == nil:
			head.holder.Store(node)
			head.busyCount.Store(0)
		case connect.CodeOf(err) == connect.CodeResourceExhausted && node == head.holder.Load() && head.busyCount.Add(1) < maxBusyAnswers:
			busyErr, err = err, nil // Another node would answer `pruned`.
		case !connect.IsWireError(err) && (ctx.Err() == nil || time.Since(startTime) >= nodes.AnswerTimeout/2):
			head.holder.CompareAndSwap(node, nil)
		}
		return err
	}), refusalCodes...)
	return response, cmp.Or(busyErr, err)
}

// headerCache holds the shard headers that a proxy has last passed on or used. It is safe for concurrent use.
type headerCache struct {
	mutex  sync.Mutex
	shards map[protocol.ShardID][]*cachedHeader // Least recently used first.
}

type cachedHeader struct {
	protocol.ShardHeader
	sender    *nodepool.Endpoint                // Of a page that ends with this unproved header. Nil for a verified head.
	holder    atomic.Pointer[nodepool.Endpoint] // The last node that has served a chunk of its state.
	busyCount atomic.Int32                      // Of holder, since its last chunk.
}

func (c *headerCache) addHeader(header *protocol.ShardHeader, sender *nodepool.Endpoint) {
	if sender != nil || c.findHeader(header.Shard, header.Height, nil) == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.shards[header.Shard] = bounded.Append(c.shards[header.Shard], &cachedHeader{ShardHeader: *header, sender: sender}, maxCachedHeaders)
	}
}

// findHeader returns the latest one of sender at height, or nil.
func (c *headerCache) findHeader(shard protocol.ShardID, height protocol.Height, sender *nodepool.Endpoint) *cachedHeader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	headers := c.shards[shard]
	for index, found := range slices.Backward(headers) {
		if found.Height == height && found.sender == sender {
			c.shards[shard] = append(slices.Delete(headers, index, index+1), found)
			return found
		}
	}
	return nil
}

// checkPage checks that the blocks of node, from the height first on, form one chain with the heads and with its previous page.
// A caller reads up to a head, so a false page fails here at the latest with the caller's last one.
func (c *headerCache) checkPage(node *nodepool.Endpoint, shard protocol.ShardID, first protocol.Height, encodings [][]byte) error {
	var last *protocol.ShardHeader
	if previous := cmp.Or(c.findHeader(shard, first-1, nil), c.findHeader(shard, first-1, node)); previous != nil {
		last = &previous.ShardHeader
	}
	for index, encoding := range encodings {
		block, height := new(protocol.ShardBlock), first+protocol.Height(index)
		if err := codec.Decode(encoding, block); err != nil {
			return err
		}
		header, head := &block.Header, c.findHeader(shard, height, nil)
		if header.Shard != shard || header.Height != height || last != nil && header.Parent != last.Hash() || head != nil && head.Hash() != header.Hash() {
			return fmt.Errorf("%w: block %d of shard %d contradicts a head or the block before it", protocol.ErrInvalidProof, height, shard)
		}
		if err := block.CheckPayload(); err != nil {
			return err
		}
		last = header
	}
	if len(encodings) > 0 {
		c.addHeader(last, node)
	}
	return nil
}
