package reader

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// maxParallelPins bounds the requests of one search for a state's holder.
const maxParallelPins = 16

// findHolder returns a node that has pinned the state of shard at heads, or nil. The members that certified a
// header may since have been cut off from the root and rotated out, so it offers the proof of finality to
// all known nodes.
func (d *stateDownload) findHolder(ctx context.Context) *nodepool.Endpoint {
	heads, shard := d.heads, d.header.Shard
	// A committee may certify a block one epoch early.
	firstEpoch := max(heads.Headers[shard].Epoch, 1) - 1
	transitions := d.fetchTransitionPage(ctx, heads.source, firstEpoch)
	// Later transitions would retire the committee that signed the proof.
	transitions = transitions[:min(protocol.Epoch(len(transitions)), heads.Epoch-firstEpoch)]
	request := &salvorav1.PinStateRequest{HeaderProof: codec.Encode(heads.Proofs[shard]), Transitions: transitions}
	nodes := d.nodes.ListDialable()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var holder atomic.Pointer[nodepool.Endpoint]
	var requests errgroup.Group
	requests.SetLimit(maxParallelPins)
	for _, index := range rand.Perm(len(nodes)) {
		if node := nodes[index]; node != nil && ctx.Err() == nil {
			requests.Go(func() error {
				pinCtx, cancelPin := context.WithTimeout(ctx, d.nodes.AnswerTimeout)
				defer cancelPin()
				_, err := node.GetService().PinState(pinCtx, request)
				if err == nil {
					holder.Store(node)
					cancel()
				}
				return err
			})
		}
	}
	_ = requests.Wait() // Most nodes do not hold the state.
	return holder.Load()
}

// fetchTransitionPage returns node's unverified transitions from an epoch on, or nil after a failure.
func (d *stateDownload) fetchTransitionPage(ctx context.Context, node *nodepool.Endpoint, from protocol.Epoch) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, d.nodes.AnswerTimeout)
	defer cancel()
	response, _ := node.GetService().GetEpochTransitions(ctx, &salvorav1.GetEpochTransitionsRequest{FromEpoch: uint64(from)})
	return response.GetTransitions()
}
