package client

import (
	"context"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

var (
	// ErrForked reports a proof that the live chain does not contain a root block of a token, a cursor, a checkpoint or the
	// client's own session. That takes a reverted root quorum. In the last two cases the client is closed with this error.
	ErrForked = protocol.ErrForked
	// ErrBeyondHorizon reports a root block that is over protocol.AncestryHorizon blocks old, and so cannot be checked.
	ErrBeyondHorizon = receipt.ErrBeyondHorizon
)

// DefaultMaxAge is the default of Options.MaxAge.
const DefaultMaxAge = receipt.DefaultMaxAge

var (
	// ErrStale reports that a read has ended without a proof whose root time is within Options.MaxAge of the local clock.
	ErrStale = receipt.ErrStale
	// ErrFrozen is the earlier name of ErrStale.
	ErrFrozen = ErrStale
)

// ErrClockAhead reports that the local clock is over Options.MaxAge ahead of every block time that a node proves. It comes with ErrStale.
var ErrClockAhead = nodepool.ErrClockAhead

// StaleError holds the figures of an ErrStale.
type StaleError = receipt.StaleError

// CheckAge returns a StaleError unless the root time asOf is within Options.MaxAge of the local clock.
func (c *Client) CheckAge(asOf protocol.Timestamp) error {
	return c.verifier.CheckAge(asOf)
}

// GetRootBlock returns the newest root block of the client's session, or zero. Every proof that the client has accepted is
// of that block or of an ancestor.
func (c *Client) GetRootBlock() protocol.RootReference {
	return c.verifier.GetRootBlock()
}

// ResumeSession takes the GetRootBlock of an earlier Client. No later read is older, and a chain without that block closes
// the client with ErrForked.
func (c *Client) ResumeSession(root protocol.RootReference) {
	c.verifier.ResumeSession(root)
}

// GetMinRootHeight returns the highest root height that the client has verified. No later read is below it.
func (c *Client) GetMinRootHeight() protocol.RootHeight { return c.session.GetRootHeight() }

// RaiseMinRootHeight is ResumeSession for a height alone, which detects no fork.
func (c *Client) RaiseMinRootHeight(height protocol.RootHeight) { c.session.RaiseRootHeight(height) }

// WaitUntilClosed returns the error with which the client has been closed, which may match ErrForked, or that of ctx.
func (c *Client) WaitUntilClosed(ctx context.Context) error {
	return c.reader.WaitUntilClosed(ctx)
}

// CheckRootBlock returns nil once a root block that is not stale proves that the live chain contains each of references,
// and ErrForked if it proves the opposite. A zero reference needs no check.
func (c *Client) CheckRootBlock(ctx context.Context, references ...protocol.RootReference) error {
	return c.verifier.CheckRootBlock(ctx, references...)
}

// GetCheckpoint returns the newest root block of the session and its root committee, from which a later Client can start.
func (c *Client) GetCheckpoint() Checkpoint {
	return c.verifier.GetCheckpoint()
}
