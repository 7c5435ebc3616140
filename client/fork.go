package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

var (
	// ErrForked reports a proof that the live chain does not contain a root block of a token, a cursor, a checkpoint or the
	// client's own session. That takes a reverted root quorum. In the last two cases the client is closed with this error.
	ErrForked = protocol.ErrForked
	// ErrBeyondHorizon reports a root block that is over protocol.AncestryHorizon blocks old, and so cannot be checked.
	ErrBeyondHorizon = receipt.ErrBeyondHorizon
)

// GetRootBlock returns the newest root block of the client's session, or zero. Every proof that the client has accepted is
// of that block or of an ancestor.
func (c *Client) GetRootBlock() protocol.RootReference { return c.verifier.chain.getTip().getNewest() }

// ResumeSession takes the GetRootBlock of an earlier Client. No later read is older, and a chain without that block closes
// the client with ErrForked.
func (c *Client) ResumeSession(root protocol.RootReference) {
	c.verifier.chain.requireBlock(root)
	c.session.RaiseRootHeight(root.Height)
}

// GetMinRootHeight returns the highest root height that the client has verified. No later read is below it.
func (c *Client) GetMinRootHeight() protocol.RootHeight { return c.session.GetRootHeight() }

// RaiseMinRootHeight is ResumeSession for a height alone, which detects no fork.
func (c *Client) RaiseMinRootHeight(height protocol.RootHeight) { c.session.RaiseRootHeight(height) }

// WaitUntilClosed returns the error with which the client has been closed, which may match ErrForked, or that of ctx.
func (c *Client) WaitUntilClosed(ctx context.Context) error {
	select {
	case <-c.directory.ctx.Done():
		return context.Cause(c.directory.ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// CheckRootBlock returns nil once a root block that is not stale proves that the live chain contains each of references,
// and ErrForked if it proves the opposite. A zero reference needs no check.
func (c *Client) CheckRootBlock(ctx context.Context, references ...protocol.RootReference) error {
	var newestTime protocol.Timestamp
	if references = slices.DeleteFunc(slices.Clone(references), protocol.RootReference.IsZero); len(references) == 0 {
		return nil
	}
	for _, reference := range references {
		newestTime = max(newestTime, reference.Timestamp)
	}
	v := c.verifier
	var result error
	err := c.directory.runRead(ctx, c.directory.newRootRead(c.directory.selectAny, func(ctx context.Context, node *endpoint) error {
		if !v.chain.getTip().covers(newestTime) || !v.isTipRecent(min(v.maxAge, v.defaultMaxAge)) {
			if err := v.fetchTip(ctx, node); err != nil {
				return err
			}
		}
		tip := v.chain.getTip()
		if !tip.covers(newestTime) {
			return fmt.Errorf("%w: root height is %d, expected a block of time %d or later", receipt.ErrBehind, tip.newest.Height, newestTime)
		}
		if result = v.checkAncestors(ctx, node, tip, references...); errors.Is(result, ErrForked) || errors.Is(result, ErrBeyondHorizon) {
			return nil
		}
		return result
	}))
	if err != nil {
		return err
	}
	return result
}

// checkTokens checks the root blocks of tokens that the client's chain is not known to have. The tokens that it returns
// name only heights, which saves a node the same check.
func (c *Client) checkTokens(ctx context.Context, tokens []protocol.Token) ([]protocol.Token, error) {
	if err := receipt.ValidateTokens(tokens, c.shardCount); err != nil {
		return nil, err
	}
	return removeRootBlocks(tokens), c.CheckRootBlock(ctx, c.verifier.chain.listUnknown(protocol.ListRootBlocks(tokens)...)...)
}

// watchTokens is checkTokens for a submission, which must not block. Until its tokens are known to be of the live chain, they
// keep their root blocks, so that a node holds the transfer back. A failed check ends the submission.
func (c *Client) watchTokens(s *submission, tokens []protocol.Token) {
	unknown := c.verifier.chain.listUnknown(protocol.ListRootBlocks(tokens)...)
	if len(unknown) == 0 {
		s.after = formatTokens(removeRootBlocks(tokens))
		return
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	onReceipt := s.onReceipt
	s.ctx, s.after, s.onReceipt = ctx, formatTokens(tokens), func(latest Receipt) {
		if onReceipt(latest); latest.Done {
			cancel(nil)
		}
	}
	go func() {
		// Submissions with the same tokens share one request.
		if _, err, _ := c.tokenChecks.Do(fmt.Sprint(unknown), func() (any, error) {
			checkCtx, cancelCheck := context.WithTimeout(c.directory.ctx, protocol.ExecutionWindow)
			defer cancelCheck()
			return nil, c.CheckRootBlock(checkCtx, unknown...)
		}); err != nil {
			cancel(err)
		}
	}()
}

func removeRootBlocks(tokens []protocol.Token) []protocol.Token {
	tokens = slices.Clone(tokens)
	for index, token := range tokens {
		tokens[index] = token.WithRootBlock(protocol.RootReference{Height: token.RootHeight})
	}
	return tokens
}

// probeFork takes the error of a request to node. A node of a shorter chain refuses each request that names the session's
// heights, so it would never send the proof of the fork by itself. A recent tip also shows that the local clock is right.
func (v *verifier) probeFork(ctx context.Context, node *endpoint, err error) {
	if connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeResourceExhausted && !v.isTipRecent(v.directory.answerTimeout) {
		_ = v.getPresent().fetchTip(ctx, node) // A fork closes the client.
	}
}

// verifyBranch takes a proof that the light client has refused with cause. After a fork, the epochs that the light client has
// followed may be those of the lost chain, so the proof is tried with node's own transitions.
//
// From the epoch of the tip, which the client trusts anyway, they replace the light client's. From the genesis, whose keys
// may have leaked since, they can show a fork but make no proof valid.
func (v *verifier) verifyBranch(ctx context.Context, node *endpoint, proof *protocol.HeaderProof, cause error) error {
	tip, header := v.chain.getTip(), &proof.Root.Header
	if header.Timestamp <= tip.getNewest().Timestamp || v.isTipRecent(v.directory.answerTimeout) || v.checkAge(ctx, header.Timestamp, time.Now()) != nil {
		return cause
	}
	origin := &v.initial
	if tip.header != nil {
		origin = v.light.FindCheckpoint(tip.header.Epoch)
	}
	if origin != nil && origin.Epoch < v.light.GetEpoch() {
		if branch := followBranch(ctx, node, *origin, proof); branch != nil {
			err := v.checkDescent(ctx, node, tip, header)
			if err == nil {
				v.light.Replace(branch)
			}
			return err
		}
	}
	if !tip.getNewest().IsZero() && v.light.GetEpoch() > 0 && followBranch(ctx, node, v.getGenesisCheckpoint(), proof) != nil {
		if err := v.checkDescent(ctx, node, tip, header); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return ctx.Err() // The next attempt gets more time.
	}
	return cause
}

// followBranch returns a light client that has verified proof with node's transitions from origin, or nil.
func followBranch(ctx context.Context, node *endpoint, origin Checkpoint, proof *protocol.HeaderProof) *receipt.LightClient {
	branch, target := receipt.NewLightClient(crypto.NewBLS(), origin), proof.Root.Header.Epoch
	for branch.GetEpoch() < target {
		if fetchTransitions(ctx, node, branch, branch.GetEpoch(), target) != nil {
			return nil
		}
	}
	if branch.VerifyHeader(proof) != nil {
		return nil
	}
	return branch
}
