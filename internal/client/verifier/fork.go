package verifier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// GetRootBlock implements client.Client.GetRootBlock.
func (v *Verifier) GetRootBlock() protocol.RootReference { return v.chain.getTip().getNewest() }

// ResumeSession implements client.Client.ResumeSession.
func (v *Verifier) ResumeSession(root protocol.RootReference) {
	v.chain.requireBlock(root)
	v.session.RaiseRootHeight(root.Height)
}

// HasRootBlock reports whether root is zero or is known to be in the session's chain. It makes no request.
func (v *Verifier) HasRootBlock(root protocol.RootReference) bool {
	return root == v.GetRootBlock() || len(v.chain.listUnknown(root)) == 0
}

// ProveAncestor reports whether a node has proved that root is in the chain of the verified tip, which may be stale.
// Unlike CheckRootBlock it fetches no newer tip, so a false result does not show a fork.
func (v *Verifier) ProveAncestor(ctx context.Context, root protocol.RootReference) bool {
	tip := v.chain.getTip()
	if !tip.covers(root.Timestamp) {
		return false
	}
	_ = v.nodes.RunRead(ctx, v.nodes.NewRootRead(v.nodes.SelectAny, func(ctx context.Context, node *nodepool.Endpoint) error {
		if err := v.checkAncestors(ctx, node, tip, root); !errors.Is(err, protocol.ErrForked) && !errors.Is(err, receipt.ErrBeyondHorizon) {
			return err
		}
		return nil
	})) // A valid proof is recorded in v.chain.
	return v.HasRootBlock(root)
}

// CheckRootBlock implements client.Client.CheckRootBlock.
func (v *Verifier) CheckRootBlock(ctx context.Context, references ...protocol.RootReference) error {
	var newestTime protocol.Timestamp
	if references = slices.DeleteFunc(slices.Clone(references), protocol.RootReference.IsZero); len(references) == 0 {
		return nil
	}
	for _, reference := range references {
		newestTime = max(newestTime, reference.Timestamp)
	}
	var result error
	err := v.nodes.RunRead(ctx, v.nodes.NewRootRead(v.nodes.SelectAny, func(ctx context.Context, node *nodepool.Endpoint) error {
		if !v.chain.getTip().covers(newestTime) || !v.isTipRecent(min(v.maxAge, v.defaultMaxAge)) {
			if err := v.fetchTip(ctx, node); err != nil {
				return err
			}
		}
		tip := v.chain.getTip()
		if !tip.covers(newestTime) {
			return fmt.Errorf("%w: root height is %d, expected a block of time %d or later", receipt.ErrBehind, tip.newest.Height, newestTime)
		}
		if result = v.checkAncestors(ctx, node, tip, references...); errors.Is(result, protocol.ErrForked) || errors.Is(result, receipt.ErrBeyondHorizon) {
			return nil
		}
		return result
	}))
	if err != nil {
		return err
	}
	return result
}

// ProbeFork takes the error of a request to node. A node of a shorter chain refuses each request that names the session's
// heights, so it would never send the proof of the fork by itself. A recent tip also shows that the local clock is right.
func (v *Verifier) ProbeFork(ctx context.Context, node *nodepool.Endpoint, err error) {
	if connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeResourceExhausted && !v.isTipRecent(v.nodes.AnswerTimeout) {
		_ = v.GetPresent().fetchTip(ctx, node) // A fork closes the client.
	}
}

// verifyBranch takes a proof that the light client has refused with cause. After a fork, the epochs that the light client has
// followed may be those of the lost chain, so the proof is tried with node's own transitions.
//
// From the confirmed epoch, which the client trusts anyway, they replace the light client's. From the genesis, whose keys
// may have leaked since, they can show a fork but make no proof valid.
func (v *Verifier) verifyBranch(ctx context.Context, node *nodepool.Endpoint, proof *protocol.HeaderProof, cause error) error {
	tip, header := v.chain.getTip(), &proof.Root.Header
	isNewer := header.Timestamp > tip.getNewest().Timestamp
	if isNewer && v.isTipRecent(v.nodes.AnswerTimeout) {
		return cause
	}
	if !isNewer || v.checkReadAge(ctx, header.Timestamp, time.Now()) != nil {
		return v.verifyPastBranch(ctx, node, proof, cause)
	}
	if branch := v.followBranch(ctx, node, v.light.GetCheckpoint(), proof); branch != nil {
		err := v.checkDescent(ctx, node, tip, header)
		if err == nil {
			v.light.Replace(branch)
		}
		return err
	}
	if !tip.getNewest().IsZero() && v.light.GetEpoch() > 0 && v.followBranch(ctx, node, v.getGenesisCheckpoint(), proof) != nil {
		if err := v.checkDescent(ctx, node, tip, header); err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), cause) // After a timeout, the next attempt gets more time.
}

// verifyPastBranch is verifyBranch for a block that cannot become the tip, and so must be an ancestor of it.
func (v *Verifier) verifyPastBranch(ctx context.Context, node *nodepool.Endpoint, proof *protocol.HeaderProof, cause error) error {
	origin := v.light.GetCheckpoint()
	if !errors.Is(cause, protocol.ErrInvalidProof) || origin.Epoch == v.light.GetEpoch() {
		return cause
	}
	branch := v.followBranch(ctx, node, origin, proof)
	if branch == nil {
		return cmp.Or(ctx.Err(), cause)
	}
	err := v.GetPresent().linkRoot(ctx, node, &proof.Root.Header)
	if err == nil {
		v.light.Replace(branch)
	}
	return err
}

// followBranch returns a light client that has verified proof with node's transitions from origin, or nil.
func (v *Verifier) followBranch(ctx context.Context, node *nodepool.Endpoint, origin receipt.Checkpoint, proof *protocol.HeaderProof) *receipt.LightClient {
	branch, target := receipt.NewLightClient(crypto.NewBLS(), origin), proof.Root.Header.Epoch
	for branch.GetEpoch() < target {
		if v.fetchTransitions(ctx, node, branch, branch.GetEpoch(), target) != nil {
			return nil
		}
	}
	if branch.VerifyHeader(proof) != nil {
		return nil
	}
	return branch
}
