package client

import (
	"context"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// Balance is a verified read of one account.
type Balance = receipt.Balance

// ErrPruned reports that the nodes that were asked no longer hold a state or a block.
var ErrPruned = nodepool.ErrPruned

// EpochState is the root state with which an epoch opened: the registry, the frozen scores, their
// evidence and the assignment.
type EpochState = rootchain.State

// StateChunk is a verified part of a shard's state.
type StateChunk = ledger.Chunk

// ChunkReader extracts the balances and the slot owners from the chunks of a download.
type ChunkReader = ledger.ChunkReader

// Heads holds the newest final header of every shard at one root height: RootHeight, its Timestamp and Epoch, and Headers by shard.
type Heads = reader.Heads

// GetBalance returns a verified balance that reflects after, every transfer that this client has seen
// committed, and every root block that it has verified. Like all reads, it tries other nodes until ctx ends,
// and then fails with ErrStale if none has proved a root block within Options.MaxAge.
func (c *Client) GetBalance(ctx context.Context, address protocol.Address, after ...protocol.Token) (Balance, error) {
	return c.reader.GetBalance(ctx, address, after...)
}

// GetNetworkStatus returns one entry node's view of the network, which is not verified. Its problems, repairs
// and conditions are safe to print. If that view is stale, it returns the newest of several nodes' views, which names the
// cause of a halt; CheckAge judges its root time.
func (c *Client) GetNetworkStatus(ctx context.Context, includeValidators bool) (*salvorav1.GetNetworkStatusResponse, error) {
	return c.reader.GetNetworkStatus(ctx, includeValidators)
}

// GetHeads returns verified heads that reflect after and every root block that this client has verified.
func (c *Client) GetHeads(ctx context.Context, after ...protocol.Token) (heads *Heads, err error) {
	return c.reader.GetHeads(ctx, after...)
}

// PollHeads is GetHeads without its wait for members of every committee, which a stalled committee prolongs.
func (c *Client) PollHeads(ctx context.Context) (*Heads, error) {
	return c.reader.PollHeads(ctx)
}

// DownloadState calls visit once for each chunk of each active shard's state at heads, except those of the replay
// table. The slots table of heads.GetSlotAuthority comes first, and the other chunks in any order. Calls for
// different shards run concurrently.
// Call it right after GetHeads. After ErrPruned, start again with new heads.
func (c *Client) DownloadState(ctx context.Context, heads *Heads, visit func(protocol.ShardID, *StateChunk) error) error {
	return c.reader.DownloadState(ctx, heads, visit)
}

// GetFinalBlocks returns the verified blocks of shard from the height from to its head, which includes
// every transfer that this client has seen committed. Validators keep blocks back to the shard's second
// newest checkpoint; for older ones the error is ErrPruned.
func (c *Client) GetFinalBlocks(ctx context.Context, shard protocol.ShardID, from protocol.Height) (blocks []*protocol.ShardBlock, err error) {
	blocks, _, err = c.GetProvenBlocks(ctx, shard, from)
	return blocks, err
}

// GetProvenBlocks is GetFinalBlocks, and also returns the proof of the last block, if there is one.
func (c *Client) GetProvenBlocks(ctx context.Context, shard protocol.ShardID, from protocol.Height) (blocks []*protocol.ShardBlock, head *protocol.HeaderProof, err error) {
	return c.reader.GetProvenBlocks(ctx, shard, from)
}

// GetSegmentBefore returns verified blocks that include the parent of child, which must be final and above
// height 1. They come from the validators' archive of the last 24 hours, or from the store of a gateway among
// Options.URLs. If neither has them, the error is ErrPruned. A segment from before Options.Checkpoint has no root proof.
func (c *Client) GetSegmentBefore(ctx context.Context, child *protocol.ShardHeader) (*protocol.Segment, error) {
	return c.reader.GetSegmentBefore(ctx, child)
}

// GetSegment is GetSegmentBefore for any query.
func (c *Client) GetSegment(ctx context.Context, query protocol.SegmentQuery) (*protocol.Segment, error) {
	return c.reader.GetSegment(ctx, query)
}

// GetEpochState returns the state of epoch, verified against the block that closed the epoch before,
// and against the beacon's signature. Validators keep only recent epochs; for older ones the error is
// ErrPruned.
func (c *Client) GetEpochState(ctx context.Context, epoch protocol.Epoch) (state *EpochState, err error) {
	return c.reader.GetEpochState(ctx, epoch)
}

// GetCurrentEpoch returns the newest epoch that a verified root block has begun, after reading the heads.
func (c *Client) GetCurrentEpoch(ctx context.Context) (protocol.Epoch, error) {
	return c.reader.GetCurrentEpoch(ctx)
}

// AwaitEpochState calls isExpected with the verified state of the current epoch, and then with that
// of each later one, until it returns true or an error.
func (c *Client) AwaitEpochState(ctx context.Context, isExpected func(*EpochState) (bool, error)) (*EpochState, error) {
	return c.reader.AwaitEpochState(ctx, isExpected)
}
