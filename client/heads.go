package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// Heads holds the newest final header of every shard at one root height.
type Heads struct {
	RootHeight protocol.RootHeight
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

// GetHeads returns verified heads that reflect after and every transfer that this client has seen committed.
func (c *Client) GetHeads(ctx context.Context, after ...protocol.Token) (heads *Heads, err error) {
	if err := receipt.ValidateTokens(after, c.shardCount); err != nil {
		return nil, err
	}
	// A download must start while members still hold these states, so members are found first.
	c.directory.waitForMembers(ctx)
	required := append(c.session.GetHeightTokens(), after...)
	err = c.directory.runRead(ctx, c.directory.newRootRead(c.directory.selectAny, func(ctx context.Context, node *endpoint) (err error) {
		heads, err = c.fetchHeads(ctx, node, 0, required)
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
		heads.proofs = append(heads.proofs, proof)
	}
	return heads, nil
}

func (c *Client) fetchHeads(ctx context.Context, node *endpoint, minHeight protocol.RootHeight, required []protocol.Token) (*Heads, error) {
	response, err := node.getService().GetHeads(ctx, &salvorav1.GetHeadsRequest{MinRootHeight: uint64(minHeight)})
	if err != nil {
		return nil, err
	}
	if height := response.GetRootHeight(); height < uint64(minHeight) {
		return nil, fmt.Errorf("heads are of root height %d, expected at least %d", height, minHeight)
	}
	return c.verifyHeads(ctx, node, response, required)
}

// pollHeads asks node for the heads at minHeight or later. It returns nil after a failure.
func (c *Client) pollHeads(ctx context.Context, node *endpoint, minHeight protocol.RootHeight) *Heads {
	pollCtx, cancel := context.WithTimeout(ctx, 2*c.directory.answerTimeout)
	defer cancel()
	heads, err := c.fetchHeads(pollCtx, node, minHeight, nil)
	if err != nil {
		penalty := conditionFailed
		if connect.IsWireError(err) {
			penalty = conditionSlow // The root may be stalled.
		}
		c.directory.penalize(node, penalty, time.Now())
	}
	return heads
}

const (
	// pollsPerHeight nodes are asked for each root height, and as many more after each 1.5 rounds without it.
	pollsPerHeight = 2
	maxPolls       = 8
)

// headPoller follows the heads for the tracker, on whose goroutine it runs.
type headPoller struct {
	results    chan *Heads // Has capacity for maxPolls.
	pollCount  int         // Of the calls of pollHeads in progress.
	rootHeight protocol.RootHeight
	dueTime    time.Time
	// fastest was the first to report rootHeight, and gets one poll for the next height. Nodes learn of a root
	// block over 100 ms apart, so random ones would delay every settlement.
	fastest *endpoint
}

func (p *headPoller) startPolls(ctx context.Context, c *Client, now time.Time) {
	if now.Before(p.dueTime) {
		return
	}
	minHeight := p.rootHeight + 1
	for range min(pollsPerHeight, maxPolls-p.pollCount) {
		p.pollCount, p.dueTime = p.pollCount+1, now.Add(c.directory.getRound()*3/2)
		node := p.selectNode(c.directory.selectAny(nil, now))
		go func() { p.results <- c.pollHeads(ctx, node, minHeight) }()
	}
}

func (p *headPoller) selectNode(random *endpoint) (node *endpoint) {
	node, p.fastest = cmp.Or(p.fastest, random), nil
	return node
}

// recordResult takes a value from results, and reports whether it is newer than all earlier ones.
func (p *headPoller) recordResult(heads *Heads) bool {
	p.pollCount--
	if heads == nil || heads.RootHeight <= p.rootHeight {
		return false
	}
	p.rootHeight, p.dueTime, p.fastest = heads.RootHeight, time.Time{}, heads.source
	return true
}
