package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestL3OmittedTimeoutCertificateIsReported(t *testing.T) {
	f, world := newPoolFixture(), hosttest.NewWorld(1)
	omitting, state := f.State.Build(1, 0, 0, new(protocol.RootBody))
	a := &application{loop: world.StartNode(0).NewLoop(), pool: f.pool, states: map[protocol.Hash]*rootchain.State{state.BlockHash: state}}
	for _, id := range f.others[:protocol.TimeoutQuorum(testValidatorCount/2)] {
		world.RunFor(time.Millisecond)
		require.Zero(t, a.FindOverdueItem(omitting, 0))
		vote := f.SignTimeout(0, id)
		require.False(t, a.IsOmitted(omitting, simplex.OmittedItem{Timeout: vote}), "one vote is no quorum")
		f.pool.addItems(id, &protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{vote}})
		f.pool.recordArrivals(id, a.loop.Elapsed())
	}
	require.Zero(t, a.FindOverdueItem(omitting, time.Second))
	world.RunFor(time.Second)
	item := a.FindOverdueItem(omitting, time.Second)
	require.True(t, a.IsOmitted(omitting, item))

	including, state := f.State.Build(1, 0, 0, &protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{item.Timeout}})
	a.states[state.BlockHash] = state
	require.False(t, a.IsOmitted(including, item))
	require.Zero(t, a.FindOverdueItem(including, 0))
	item.Timeout.Certificate.Signature[0]++
	require.False(t, a.IsOmitted(omitting, item))
}
