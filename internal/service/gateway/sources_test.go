package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

type failingSource func() error

func (s failingSource) downloadSegment(context.Context, protocol.Height, *protocol.ShardHeader) (*protocol.Segment, error) {
	return nil, s()
}

func TestGapIsPrunedOnlyIfEverySourceDeniesIt(t *testing.T) {
	config := &Config{Genesis: &protocol.Genesis{Parameters: protocol.Parameters{RootInterval: time.Millisecond}}, Logger: slog.New(slog.DiscardHandler)}
	store, err := paymentstore.Open(paymentstore.Config{Directory: t.TempDir(), ShardCount: 1, Logger: config.Logger})
	require.NoError(t, err)
	defer store.Close()
	segment := new(protocol.Segment)
	for height := range protocol.Height(2 * maxBacklogBlocks) {
		segment.Proof.Final.Header.Height = 10 + height
		segment.Blocks = append(segment.Blocks, &protocol.ShardBlock{Header: segment.Proof.Final.Header})
	}
	require.NoError(t, store.AddSegment(segment))
	for _, cause := range []error{client.ErrPruned, context.DeadlineExceeded} {
		ctx, cancel := context.WithCancel(t.Context())
		b := &backfiller{config: config, store: store}
		s, gap := &service{backfillers: []*backfiller{b}}, paymentstore.Gap{LastHeight: 9}
		b.sources = []blockSource{failingSource(func() error { return client.ErrPruned }), failingSource(func() error {
			if b.getFailure(gap.LastHeight).count == 3 {
				require.True(t, s.newFillingCheck()(gap), "a damaged database may hold the blocks")
				s.isSalvaged.Store(true)
				require.Equal(t, errors.Is(cause, client.ErrPruned), !s.newFillingCheck()(gap))
				cancel()
			}
			return cause
		})}
		require.ErrorIs(t, b.fillGaps(ctx), context.Canceled)
	}
}

type sourceFunc func(ctx context.Context, child *protocol.ShardHeader) (*protocol.Segment, error)

func (s sourceFunc) downloadSegment(ctx context.Context, _ protocol.Height, child *protocol.ShardHeader) (*protocol.Segment, error) {
	return s(ctx, child)
}

func TestBlockedDownloadDelaysNoOtherGapAndKeepsItsResult(t *testing.T) {
	config := &Config{Genesis: &protocol.Genesis{Parameters: protocol.Parameters{RootInterval: time.Millisecond}}, Logger: slog.New(slog.DiscardHandler)}
	store, err := paymentstore.Open(paymentstore.Config{Directory: t.TempDir(), ShardCount: 1, Logger: config.Logger})
	require.NoError(t, err)
	defer store.Close()
	newSegment := func(height protocol.Height) *protocol.Segment {
		header := protocol.ShardHeader{Height: height}
		return &protocol.Segment{Blocks: []*protocol.ShardBlock{{Header: header}}, Proof: protocol.BlockProof{Final: protocol.HeaderProof{Header: header}}}
	}
	require.NoError(t, errors.Join(store.AddSegment(newSegment(2)), store.AddSegment(newSegment(10))))
	ctx, cancel := context.WithCancel(t.Context())
	var blockedCount atomic.Int64
	otherGapFilled := make(chan struct{})
	b := &backfiller{config: config, store: store, pruner: &pruner{store: store}}
	b.sources = []blockSource{sourceFunc(func(ctx context.Context, child *protocol.ShardHeader) (*protocol.Segment, error) {
		switch child.Height {
		case 4:
			close(otherGapFilled)
		case 2:
			blockedCount.Add(1)
			select {
			case <-otherGapFilled:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return newSegment(child.Height - 1), nil
	})}
	result := make(chan error)
	go func() { result <- b.fillGaps(ctx) }()
	assert.Eventually(t, func() bool { return b.checkComplete(0) == nil }, downloadTimeout, 10*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.EqualValues(t, 1, blockedCount.Load())
}
