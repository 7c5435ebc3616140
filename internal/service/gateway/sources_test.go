package gateway

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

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
