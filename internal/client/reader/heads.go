package reader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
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

	Proofs []*protocol.HeaderProof // Of Headers.
	source *nodepool.Endpoint
}

// GetSlotAuthority returns a shard whose head has the newest slot version. An account counts only in the
// state of the shard that owns it by that shard's slots table; during a move, a second state holds a copy.
func (h *Heads) GetSlotAuthority() protocol.ShardID {
	return slices.MaxFunc(h.Headers, func(a, b *protocol.ShardHeader) int { return cmp.Compare(a.Slots.Version, b.Slots.Version) }).Shard
}

// GetHeads implements client.Client.GetHeads.
func (r *Reader) GetHeads(ctx context.Context, after ...protocol.Token) (heads *Heads, err error) {
	if after, err = r.Verifier.CheckTokens(ctx, after); err != nil {
		return nil, fmt.Errorf("check the tokens: %w", err)
	}
	// A download must start while members still hold these states, so members are found first.
	r.Nodes.WaitForMembers(ctx)
	return r.ReadHeads(ctx, after)
}

// ReadHeads is GetHeads for tokens that are already checked, and without the wait for members.
func (r *Reader) ReadHeads(ctx context.Context, after []protocol.Token) (heads *Heads, err error) {
	err = r.Nodes.RunRead(ctx, r.Nodes.NewRootRead(r.Nodes.SelectAny, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		heads, err = r.FetchHeads(ctx, node, max(r.Session.GetRootHeight(), receipt.GetRootHeight(after)), after)
		return err
	}))
	if err != nil {
		return nil, fmt.Errorf("read the shard heads: %w", err)
	}
	return heads, nil
}

// VerifyHeads checks that node's response holds the current head of every shard, and that those reflect required.
func (r *Reader) VerifyHeads(ctx context.Context, node *nodepool.Endpoint, response *salvorav1.GetHeadsResponse, required []protocol.Token) (*Heads, error) {
	if count := len(response.GetHeads()); count != r.ShardCount {
		return nil, fmt.Errorf("%w: %d heads, expected %d", protocol.ErrInvalidProof, count, r.ShardCount)
	}
	heads := &Heads{RootHeight: protocol.RootHeight(response.GetRootHeight()), source: node}
	for shard, head := range response.GetHeads() {
		proof := new(protocol.HeaderProof)
		if err := codec.Decode(head.GetProof(), proof); err != nil {
			return nil, err
		}
		if err := r.Verifier.VerifyCurrentHeader(ctx, node, proof, time.Now()); err != nil {
			return nil, err
		}
		if int(proof.Header.Shard) != shard || !proof.IsHead() || proof.Root.Header.Height != heads.RootHeight {
			return nil, fmt.Errorf("%w: header is not the head of shard %d at root height %d", protocol.ErrInvalidProof, shard, heads.RootHeight)
		}
		if err := receipt.CheckReflected(&proof.Header, required); err != nil {
			return nil, err
		}
		heads.Epoch, heads.Headers = proof.Root.Header.Epoch, append(heads.Headers, &proof.Header)
		heads.Timestamp, heads.Proofs = proof.Root.Header.Timestamp, append(heads.Proofs, proof)
	}
	return heads, nil
}

// FetchHeads is one attempt of ReadHeads, at node.
func (r *Reader) FetchHeads(ctx context.Context, node *nodepool.Endpoint, minHeight protocol.RootHeight, required []protocol.Token) (*Heads, error) {
	response, err := node.GetService().GetHeads(ctx, &salvorav1.GetHeadsRequest{MinRootHeight: uint64(minHeight), MaxAgeMs: receipt.UnlimitedAgeMs})
	if err != nil {
		return nil, err
	}
	if height := response.GetRootHeight(); height < uint64(minHeight) {
		return nil, fmt.Errorf("%w: heads are of root height %d, expected at least %d", receipt.ErrBehind, height, minHeight)
	}
	return r.VerifyHeads(ctx, node, response, required)
}

// PollHeads implements client.Client.PollHeads.
func (r *Reader) PollHeads(ctx context.Context) (*Heads, error) {
	return r.ReadHeads(ctx, nil)
}
