package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// FindStoredHeight returns the highest height of shard up to maxHeight that a gateway among Options.URLs claims
// to store, or 0.
func (c *Client) FindStoredHeight(ctx context.Context, shard protocol.ShardID, maxHeight protocol.Height) (height protocol.Height, err error) {
	err = c.directory.runRead(ctx, c.directory.newEntryRead(func(ctx context.Context, node *endpoint) error {
		service := salvorav1connect.NewGatewayServiceClient(node, node.url, connect.WithReadMaxBytes(protocol.MaxMessageSize))
		response, err := service.FindStoredBlock(ctx, &salvorav1.FindStoredBlockRequest{Shard: uint32(shard), MaxHeight: uint64(maxHeight)})
		height = min(protocol.Height(response.GetHeight()), maxHeight)
		return err
	}))
	return height, err
}

// PollHeads is GetHeads without its wait for members of every committee, which a stalled committee prolongs.
func (c *Client) PollHeads(ctx context.Context) (*Heads, error) { return c.readHeads(ctx, nil) }

// GetFeedCursor is Client.GetFeedCursor, but is not before the blocks that the gateway has verified, if it answers.
func (g *Gateway) GetFeedCursor(ctx context.Context, after ...protocol.Token) (protocol.FeedCursor, error) {
	g.observeHeads(ctx)
	return g.client.GetFeedCursor(ctx, after...)
}

// GetAccountCursor is Client.GetAccountCursor, but is not before the blocks that the gateway has verified, if it answers.
func (g *Gateway) GetAccountCursor(ctx context.Context, address protocol.Address, after ...protocol.Token) (protocol.FeedCursor, error) {
	g.observeHeads(ctx)
	return g.client.GetAccountCursor(ctx, address, after...)
}

func (g *Gateway) observeHeads(ctx context.Context) {
	gatewayCtx, cancel := context.WithTimeout(ctx, g.client.directory.answerTimeout)
	defer cancel()
	// Verified heads raise the client's lowest root height. A wait for a stopped gateway would skip new payments.
	_, _ = g.client.fetchHeads(gatewayCtx, g.node, 0, nil)
}

// PollSegment is GetSegment for a proxy. Instead of waiting for an unavailable segment, it fails with connect.CodeUnavailable.
func (c *Client) PollSegment(ctx context.Context, query protocol.SegmentQuery) (*protocol.Segment, error) {
	segment, err := c.fetchSegment(ctx, segmentRequest{SegmentQuery: query, endsIfUnavailable: true})
	if errors.Is(err, errUnavailable) {
		err = connect.NewError(connect.CodeUnavailable, err)
	}
	return segment, err
}
