package client

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// GetFinalBlocks returns the verified blocks of shard from the height from to its head, which includes
// every transfer that this client has seen committed. Validators keep blocks back to the shard's second
// newest checkpoint; for older ones the error is ErrPruned.
func (c *Client) GetFinalBlocks(ctx context.Context, shard protocol.ShardID, from protocol.Height) (blocks []*protocol.ShardBlock, err error) {
	blocks, _, err = c.GetProvenBlocks(ctx, shard, from)
	return blocks, err
}

// GetProvenBlocks is GetFinalBlocks, and also returns the proof of the last block, if there is one.
func (c *Client) GetProvenBlocks(
	ctx context.Context, shard protocol.ShardID, from protocol.Height,
) (blocks []*protocol.ShardBlock, head *protocol.HeaderProof, err error) {
	if int(shard) >= c.shardCount || from == 0 {
		return nil, nil, fmt.Errorf("shard is %d and from is %d, expected a shard below %d and a height above 0", shard, from, c.shardCount)
	}
	required := c.session.GetHeightTokens()
	r := c.directory.newShardRead(shard, func(ctx context.Context, node *endpoint) (err error) {
		blocks, head, err = c.fetchBlocks(ctx, node, shard, from, required)
		return err
	})
	r.timeout *= bulkTimeoutFactor
	if err := c.directory.runRead(ctx, r); err != nil {
		return nil, nil, fmt.Errorf("read the blocks of shard %d from height %d: %w", shard, from, err)
	}
	return blocks, head, nil
}

// fetchBlocks reads pages up to the head of the first page.
func (c *Client) fetchBlocks(
	ctx context.Context, node *endpoint, shard protocol.ShardID, from protocol.Height, required []protocol.Token,
) ([]*protocol.ShardBlock, *protocol.HeaderProof, error) {
	fetchPage := func(height protocol.Height) (*salvorav1.GetFinalBlocksResponse, error) {
		return node.getService().GetFinalBlocks(ctx, &salvorav1.GetFinalBlocksRequest{Shard: uint32(shard), FromHeight: uint64(height)})
	}
	page, err := fetchPage(from)
	if err != nil {
		return nil, nil, err
	}
	proof, err := c.verifier.decodeHeader(ctx, node, page.GetHead().GetProof())
	if err != nil {
		return nil, nil, err
	}
	head := &proof.Header
	if head.Shard != shard {
		return nil, nil, fmt.Errorf("%w: head is of shard %d, expected %d", protocol.ErrInvalidProof, head.Shard, shard)
	}
	if err := receipt.CheckReflected(head, required); err != nil || head.Height < from {
		return nil, nil, err
	}
	count := int(head.Height - from + 1)
	encodings := page.GetBlocks()
	for len(encodings) < count {
		height := from + protocol.Height(len(encodings))
		if page, err = fetchPage(height); err != nil {
			return nil, nil, err
		}
		if len(page.GetBlocks()) == 0 {
			return nil, nil, fmt.Errorf("no block at height %d below the head at height %d", height, head.Height)
		}
		encodings = append(encodings, page.GetBlocks()...)
	}
	blocks, err := decodeChain(encodings[:count], head.Hash())
	return blocks, proof, err
}

// decodeChain verifies blocks backwards from the hash of the last one.
func decodeChain(encodings [][]byte, expected protocol.Hash) ([]*protocol.ShardBlock, error) {
	blocks := make([]*protocol.ShardBlock, len(encodings))
	for index := len(blocks) - 1; index >= 0; index-- {
		block := new(protocol.ShardBlock)
		if err := codec.Decode(encodings[index], block); err != nil {
			return nil, err
		}
		if hash := block.Header.Hash(); hash != expected {
			return nil, fmt.Errorf("%w: block has hash %s, expected %s", protocol.ErrInvalidProof, hash, expected)
		}
		if err := block.CheckPayload(); err != nil {
			return nil, err
		}
		blocks[index], expected = block, block.Header.Parent
	}
	return blocks, nil
}
