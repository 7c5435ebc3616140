package reader

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// maxUnverifiedBlockBytes bounds the memory that a lying node can fill during one download of blocks.
const maxUnverifiedBlockBytes = 256 << 20

// GetProvenBlocks implements client.Client.GetProvenBlocks.
func (r *Reader) GetProvenBlocks(
	ctx context.Context, shard protocol.ShardID, from protocol.Height,
) (blocks []*protocol.ShardBlock, head *protocol.HeaderProof, err error) {
	if int(shard) >= r.ShardCount || from == 0 {
		return nil, nil, fmt.Errorf("shard is %d and from is %d, expected a shard below %d and a height above 0", shard, from, r.ShardCount)
	}
	required, silenceTimeout := r.Session.GetHeightTokens(), r.Nodes.AnswerTimeout
	read := r.Nodes.NewShardRead(shard, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		// A download may take long, but a node that sends nothing is replaced as soon as in any other read.
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		silence := time.AfterFunc(silenceTimeout, func() { cancel(context.DeadlineExceeded) })
		defer silence.Stop()
		blocks, head, err = r.fetchBlocks(nodepool.WithProgressCallback(ctx, func() { silence.Reset(silenceTimeout) }), node, shard, from, required)
		if err != nil && ctx.Err() != nil {
			silenceTimeout, err = silenceTimeout+r.Nodes.AnswerTimeout, context.Cause(ctx)
		}
		return err
	})
	read.Timeout *= bulkTimeoutFactor
	read.PrunedQuorum = 1 // The caller then asks the archive.
	if err := r.Nodes.RunRead(ctx, read); err != nil {
		return nil, nil, fmt.Errorf("read the blocks of shard %d from height %d: %w", shard, from, err)
	}
	return blocks, head, nil
}

// fetchBlocks reads pages up to the head of the first page.
func (r *Reader) fetchBlocks(
	ctx context.Context, node *nodepool.Endpoint, shard protocol.ShardID, from protocol.Height, required []protocol.Token,
) ([]*protocol.ShardBlock, *protocol.HeaderProof, error) {
	fetchPage := func(height protocol.Height) (*salvorav1.GetFinalBlocksResponse, error) {
		return node.GetService().GetFinalBlocks(ctx, &salvorav1.GetFinalBlocksRequest{Shard: uint32(shard), FromHeight: uint64(height)})
	}
	minRootHeight, startTime := r.Session.GetRootHeight(), time.Now() // A page may take long on a slow link.
	page, err := fetchPage(from)
	if err != nil {
		return nil, nil, err
	}
	proof := new(protocol.HeaderProof)
	if err := codec.Decode(page.GetHead().GetProof(), proof); err != nil {
		return nil, nil, err
	}
	if err := r.Verifier.VerifyCurrentHeader(ctx, node, proof, startTime); err != nil {
		return nil, nil, err
	}
	head := &proof.Header
	if head.Shard != shard {
		return nil, nil, fmt.Errorf("%w: head is of shard %d, expected %d", protocol.ErrInvalidProof, head.Shard, shard)
	}
	if err := cmp.Or(r.Nodes.CheckLag(node, proof, minRootHeight), receipt.CheckReflected(head, required)); err != nil || head.Height < from {
		return nil, nil, err
	}
	download := blockDownload{fetchPage: fetchPage, maxUnverifiedBytes: maxUnverifiedBlockBytes}
	blocks, err := download.fetchRange(page.GetBlocks(), from, head.Height, head.Hash())
	return blocks, proof, err
}

// blockDownload reads blocks from one node. Pages ascend, but only a block's child authenticates it.
type blockDownload struct {
	fetchPage          func(from protocol.Height) (*salvorav1.GetFinalBlocksResponse, error)
	maxUnverifiedBytes int
}

// fetchRange returns the verified blocks in [first, last]. page is empty or starts at first.
func (d blockDownload) fetchRange(page [][]byte, first, last protocol.Height, lastHash protocol.Hash) ([]*protocol.ShardBlock, error) {
	var encodings [][]byte
	for byteCount, height := 0, first; height <= last; height++ {
		if byteCount > d.maxUnverifiedBytes {
			return d.fetchHalves(first, last, lastHash)
		}
		if len(page) == 0 {
			response, err := d.fetchPage(height)
			if err != nil {
				return nil, err
			}
			if page = response.GetBlocks(); len(page) == 0 {
				return nil, fmt.Errorf("no block at height %d, although height %d is final", height, last)
			}
		}
		encodings, byteCount, page = append(encodings, page[0]), byteCount+len(page[0]), page[1:]
	}
	return decodeChain(encodings, lastHash)
}

// fetchHalves is fetchRange for at least two blocks. It verifies the upper half before it reads the lower.
func (d blockDownload) fetchHalves(first, last protocol.Height, lastHash protocol.Hash) ([]*protocol.ShardBlock, error) {
	middle := first + (last-first)/2
	upper, err := d.fetchRange(nil, middle+1, last, lastHash)
	if err != nil {
		return nil, err
	}
	lower, err := d.fetchRange(nil, first, middle, upper[0].Header.Parent)
	if err != nil {
		return nil, err
	}
	return append(lower, upper...), nil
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
