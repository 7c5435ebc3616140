package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// Heads holds the newest final header of every shard at one root height.
type Heads struct {
	RootHeight protocol.RootHeight
	Timestamp  protocol.Timestamp // Of that root block: the time as of which Headers are the heads.
	Epoch      protocol.Epoch
	Headers    []*protocol.ShardHeader // By shard.

	proofs []*protocol.HeaderProof // Of Headers.
	source *endpoint
}

// GetSlotAuthority returns a shard whose head has the newest slot version. An account counts only in the
// state of the shard that owns it by that shard's slots table; during a move, a second state holds a copy.
func (h *Heads) GetSlotAuthority() protocol.ShardID {
	return slices.MaxFunc(h.Headers, func(a, b *protocol.ShardHeader) int { return cmp.Compare(a.Slots.Version, b.Slots.Version) }).Shard
}

// GetHeads returns verified heads that reflect after and every root block that this client has verified.
func (c *Client) GetHeads(ctx context.Context, after ...protocol.Token) (heads *Heads, err error) {
	if after, err = c.checkTokens(ctx, after); err != nil {
		return nil, fmt.Errorf("check the tokens: %w", err)
	}
	// A download must start while members still hold these states, so members are found first.
	c.directory.waitForMembers(ctx)
	return c.readHeads(ctx, after)
}

func (c *Client) readHeads(ctx context.Context, after []protocol.Token) (heads *Heads, err error) {
	err = c.directory.runRead(ctx, c.directory.newRootRead(c.directory.selectAny, func(ctx context.Context, node *endpoint) (err error) {
		heads, err = c.fetchHeads(ctx, node, max(c.session.GetRootHeight(), receipt.GetRootHeight(after)), after)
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
	heads := &Heads{RootHeight: protocol.RootHeight(response.GetRootHeight()), source: node}
	for shard, head := range response.GetHeads() {
		proof := new(protocol.HeaderProof)
		if err := codec.Decode(head.GetProof(), proof); err != nil {
			return nil, err
		}
		if err := c.verifier.verifyCurrentHeader(ctx, node, proof, time.Now()); err != nil {
			return nil, err
		}
		if int(proof.Header.Shard) != shard || !proof.IsHead() || proof.Root.Header.Height != heads.RootHeight {
			return nil, fmt.Errorf("%w: header is not the head of shard %d at root height %d", protocol.ErrInvalidProof, shard, heads.RootHeight)
		}
		if err := receipt.CheckReflected(&proof.Header, required); err != nil {
			return nil, err
		}
		heads.Epoch, heads.Headers = proof.Root.Header.Epoch, append(heads.Headers, &proof.Header)
		heads.Timestamp, heads.proofs = proof.Root.Header.Timestamp, append(heads.proofs, proof)
	}
	return heads, nil
}

func (c *Client) fetchHeads(ctx context.Context, node *endpoint, minHeight protocol.RootHeight, required []protocol.Token) (*Heads, error) {
	response, err := node.getService().GetHeads(ctx, &salvorav1.GetHeadsRequest{MinRootHeight: uint64(minHeight), MaxAgeMs: receipt.UnlimitedAgeMs})
	if err != nil {
		return nil, err
	}
	if height := response.GetRootHeight(); height < uint64(minHeight) {
		return nil, fmt.Errorf("%w: heads are of root height %d, expected at least %d", receipt.ErrBehind, height, minHeight)
	}
	return c.verifyHeads(ctx, node, response, required)
}
