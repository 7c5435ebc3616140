package verifier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// linkRoot accepts a final header only as part of the client's chain (S25). Consecutive blocks need no request.
//
// The tip moves only to a block that is not stale, and an older block must be an ancestor of a tip that is not stale. So a
// node that replays a lost chain gets its proof refused, and can neither hide the fork nor cause ErrForked.
func (v *Verifier) linkRoot(ctx context.Context, node *nodepool.Endpoint, header *protocol.RootHeader) error {
	reference := header.GetReference()
	for isTipFresh := false; ; {
		tip := v.chain.getTip()
		switch {
		case v.nodes.Context.Err() != nil:
			return context.Cause(v.nodes.Context)
		case tip.covers(header.Timestamp) && (isTipFresh || v.isTipRecent(v.maxAge)):
			err := v.checkAncestors(ctx, node, tip, reference)
			if errors.Is(err, protocol.ErrForked) {
				return fmt.Errorf("%w: root block %s is not in the live chain", protocol.ErrInvalidProof, reference)
			}
			return err
		case header.Timestamp >= tip.getNewest().Timestamp && v.light.IsRecent(header.Epoch) && v.checkReadAge(ctx, header.Timestamp, time.Now()) == nil:
			if err := v.advanceTip(ctx, node, tip, header); err != nil {
				return err
			}
			isTipFresh = v.chain.getTip().covers(header.Timestamp)
		case isTipFresh:
			return fmt.Errorf("%w: the node's newest root block is older than its block %s", receipt.ErrBehind, reference)
		default:
			if err := v.fetchTip(ctx, node); err != nil {
				return err
			}
			isTipFresh = true
		}
	}
}

// advanceTip takes a final header that is not older than tip. If it is of another chain, that closes the client.
func (v *Verifier) advanceTip(ctx context.Context, node *nodepool.Endpoint, tip chainTip, header *protocol.RootHeader) error {
	err := v.checkDescent(ctx, node, tip, header)
	if err == nil {
		v.chain.advanceTip(tip, *header, header.GetReference())
		v.light.ConfirmHeader(header)
	}
	return err
}

// checkDescent closes the client unless header, which is final and not older than tip, descends from it.
func (v *Verifier) checkDescent(ctx context.Context, node *nodepool.Endpoint, tip chainTip, header *protocol.RootHeader) error {
	references := slices.DeleteFunc([]protocol.RootReference{tip.newest, tip.required}, func(reference protocol.RootReference) bool {
		return reference.IsZero() || reference.Height+1 == header.Height && reference.ID == protocol.NewRootID(header.Parent)
	})
	err := receipt.CheckAncestors(header.GetReference(), references, func(heights []protocol.RootHeight) ([]*protocol.AncestorProof, error) {
		return v.fetchAncestors(ctx, node, header, heights)
	})
	if errors.Is(err, protocol.ErrForked) || errors.Is(err, receipt.ErrBeyondHorizon) {
		v.closeClient(fmt.Errorf("%w; the %w", err, nodepool.ErrClosed))
		return context.Cause(v.nodes.Context)
	}
	return err
}

// checkAncestors returns ErrForked unless the chain has each of references, which tip must cover.
func (v *Verifier) checkAncestors(ctx context.Context, node *nodepool.Endpoint, tip chainTip, references ...protocol.RootReference) error {
	if references = v.chain.listUnknown(references...); len(references) == 0 {
		return nil
	}
	return receipt.CheckAncestors(tip.newest, references, func(heights []protocol.RootHeight) ([]*protocol.AncestorProof, error) {
		proofs, err := v.fetchAncestors(ctx, node, tip.header, heights)
		v.chain.recordAncestors(proofs)
		return proofs, err
	})
}

// PrefetchAncestors saves linkRoot one request for each of headers, which need not be verified. Errors are left to linkRoot.
func (v *Verifier) PrefetchAncestors(ctx context.Context, node *nodepool.Endpoint, headers []*protocol.RootHeader) {
	var references []protocol.RootReference
	for _, header := range headers {
		references = append(references, header.GetReference())
	}
	if len(references) > 0 && (v.isTipRecent(v.maxAge) || v.fetchTip(ctx, node) == nil) {
		_ = v.checkAncestors(ctx, node, v.chain.getTip(), slices.Compact(references)...)
	}
}

// fetchAncestors returns the verified proofs of heights against header. If node is behind header, or lacks old hashes,
// that does not invalidate its own proof, so one other node is asked.
func (v *Verifier) fetchAncestors(ctx context.Context, node *nodepool.Endpoint, header *protocol.RootHeader, heights []protocol.RootHeight) ([]*protocol.AncestorProof, error) {
	request := &salvorav1.GetRootAncestorsRequest{RootHeight: uint64(header.Height), AncestorsRoot: header.AncestorsRoot[:]}
	for _, height := range heights {
		request.Heights = append(request.Heights, uint64(height))
	}
	_, proofs, err := RequestAncestors(ctx, node, request)
	if err != nil && ctx.Err() == nil {
		if other := v.nodes.SelectAny(node, time.Now()); other != node {
			_, proofs, err = RequestAncestors(ctx, other, request)
		}
	}
	if err != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("%w: no ancestors of root height %d: %v", receipt.ErrBehind, header.Height, err) //nolint:errorlint // The code is not that of the caller's request.
	}
	return proofs, err
}

// RequestAncestors verifies the answer to a valid request.
func RequestAncestors(
	ctx context.Context, node *nodepool.Endpoint, request *salvorav1.GetRootAncestorsRequest,
) (*salvorav1.GetRootAncestorsResponse, []*protocol.AncestorProof, error) {
	response, err := node.GetService().GetRootAncestors(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	proofs := make([]*protocol.AncestorProof, len(request.GetHeights()))
	if count := len(response.GetProofs()); count != len(proofs) {
		return nil, nil, fmt.Errorf("%w: %d ancestors, expected %d", protocol.ErrInvalidProof, count, len(proofs))
	}
	for index, data := range response.GetProofs() {
		proofs[index] = new(protocol.AncestorProof)
		if err := codec.Decode(data, proofs[index]); err != nil {
			return nil, nil, err
		}
		if err := proofs[index].Verify(protocol.RootHeight(request.GetHeights()[index]), protocol.Hash(request.GetAncestorsRoot())); err != nil {
			return nil, nil, err
		}
	}
	return response, proofs, nil
}

// fetchTip verifies node's newest root block. After a nil error, the tip is that block or a newer one.
func (v *Verifier) fetchTip(ctx context.Context, node *nodepool.Endpoint) error {
	response, err := node.GetService().GetHeads(ctx, &salvorav1.GetHeadsRequest{MaxAgeMs: receipt.UnlimitedAgeMs})
	if err != nil {
		return err
	}
	proof := new(protocol.HeaderProof)
	if len(response.GetHeads()) == 0 {
		return fmt.Errorf("%w: no heads", protocol.ErrInvalidProof)
	}
	if err := codec.Decode(response.GetHeads()[0].GetProof(), proof); err != nil {
		return err
	}
	if err := v.verifyFinality(ctx, node, proof, v.light.VerifyHeader); err != nil {
		return err
	}
	header := &proof.Root.Header
	for {
		tip := v.chain.getTip()
		if err := v.checkReadAge(ctx, header.Timestamp, time.Now()); err != nil || tip.covers(header.Timestamp) {
			return err
		}
		if newest := tip.getNewest(); header.Timestamp < newest.Timestamp {
			return fmt.Errorf("%w: root height is %d, expected a block as new as %s", receipt.ErrBehind, header.Height, newest)
		}
		if err := v.advanceTip(ctx, node, tip, header); err != nil {
			return err
		}
	}
}

// isTipRecent reports whether the chain is known to have advanced within maxAge.
func (v *Verifier) isTipRecent(maxAge time.Duration) bool {
	tip := v.chain.getTip()
	return tip.covers(0) && receipt.CheckAge(tip.newest.Timestamp, protocol.NewTimestamp(time.Now()), maxAge) == nil
}
