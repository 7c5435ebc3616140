// Package reader reads balances, heads, blocks, states and statuses from untrusted nodes, and returns only verified ones.
package reader

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/verifier"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// Options holds the fields of client.Options that concern reads.
type Options struct {
	Genesis       *protocol.Genesis
	Checkpoint    *receipt.Checkpoint
	URLs          []string
	DisableDirect bool
	MaxAge        time.Duration
	AcceptFrozen  bool
	OnStale       func(*receipt.StaleError)
	LocalAddress  net.Addr
}

// Reader reads one network within one session. It is safe for concurrent use.
type Reader struct {
	Network           protocol.NetworkID
	ShardCount        int
	Genesis           *protocol.Genesis
	InitialCheckpoint receipt.Checkpoint

	Session  *receipt.Session
	Verifier *verifier.Verifier
	Nodes    *nodepool.Pool
	History  *verifier.TransitionHistory
	segments *segmentCache
	lookups  lookupQueue
	cancel   context.CancelCauseFunc

	GetAccountReader func() *Reader // Calls newAccountReader once.
}

// New returns a Reader without waiting for the network. The caller must Close it.
func New(options Options) (*Reader, error) {
	genesis := options.Genesis
	if genesis == nil {
		return nil, errors.New("the Genesis option is required")
	}
	if options.MaxAge < 0 {
		return nil, fmt.Errorf("the MaxAge option is %v, expected 0 or more", options.MaxAge)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	checkpoint := options.Checkpoint
	if checkpoint == nil {
		checkpoint = new(receipt.NewGenesisCheckpoint(genesis))
	} else if err := checkpoint.Validate(genesis.NetworkID()); err != nil {
		return nil, err
	}
	if options.AcceptFrozen {
		options.MaxAge = receipt.UnlimitedAge
	}

	ctx, cancel := context.WithCancelCause(context.Background())
	nodes, err := nodepool.New(ctx, nodepool.Options{Genesis: genesis, URLs: options.URLs, DisableDirect: options.DisableDirect, LocalAddress: options.LocalAddress})
	if err != nil {
		cancel(err)
		return nil, err
	}
	r := &Reader{
		Network: checkpoint.Network, ShardCount: genesis.Parameters.ShardCount, Genesis: genesis, InitialCheckpoint: *checkpoint,
		Session: receipt.NewGenesisSession(&genesis.Parameters), Nodes: nodes, cancel: cancel,
	}
	r.Verifier = verifier.New(nodes, r.Session, verifier.Options{Genesis: genesis, Checkpoint: *checkpoint, MaxAge: options.MaxAge, OnStale: options.OnStale, CloseClient: cancel})
	nodes.SetChain(r.Verifier, checkpoint.Epoch, r.fetchNewEpochState)
	r.History, r.segments = verifier.NewTransitionHistory(r.Verifier), newSegmentCache(r)
	r.GetAccountReader = sync.OnceValue(r.newAccountReader)
	return r, nil
}

// newAccountReader returns the reader of account proofs for feeds and histories. It has its own session,
// so a credit that waits in a stalled shard delays no other event. With a checkpoint it also has its own verifier,
// because following the epochs to the present would retire the committees that prove an old backlog.
func (r *Reader) newAccountReader() *Reader {
	return &Reader{
		Network: r.Network, ShardCount: r.ShardCount, Genesis: r.Genesis, Nodes: r.Nodes,
		Session: receipt.NewGenesisSession(&r.Genesis.Parameters), Verifier: r.Verifier.GetPresent(),
	}
}

// Close ends all calls with nodepool.ErrClosed, and closes the idle connections.
func (r *Reader) Close() {
	r.cancel(nodepool.ErrClosed)
	r.Nodes.CloseIdleConnections()
}

// WaitUntilClosed implements client.Client.WaitUntilClosed.
func (r *Reader) WaitUntilClosed(ctx context.Context) error {
	select {
	case <-r.Nodes.Context.Done():
		return context.Cause(r.Nodes.Context)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
