package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestL3OmittedTimeoutCertificateIsReported(t *testing.T) {
	f, world := newPoolFixture(), hosttest.NewWorld(1)
	omitting, state := f.State.Build(1, 0, 0, new(protocol.RootBody))
	a := &application{loop: world.StartNode(0).NewLoop(), pool: f.pool, states: map[protocol.Hash]*rootchain.State{state.BlockHash: state}}
	for _, id := range f.others[:protocol.TimeoutQuorum(testValidatorCount/2)] {
		world.RunFor(time.Millisecond)
		require.Zero(t, a.FindOverdueTimeout(omitting, 0))
		vote := f.SignTimeout(0, id)
		require.False(t, a.OmitsTimeout(omitting, vote), "one vote is no quorum")
		f.pool.addItems(id, &protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{vote}})
		f.pool.recordArrivals(id, a.loop.Elapsed())
	}
	require.Zero(t, a.FindOverdueTimeout(omitting, time.Second))
	world.RunFor(time.Second)
	item := a.FindOverdueTimeout(omitting, time.Second)
	require.True(t, a.OmitsTimeout(omitting, item))

	including, state := f.State.Build(1, 0, 0, &protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{item}})
	a.states[state.BlockHash] = state
	require.False(t, a.OmitsTimeout(including, item))
	require.Zero(t, a.FindOverdueTimeout(including, 0))
	item.Certificate.Signature[0]++
	require.False(t, a.OmitsTimeout(omitting, item))
}

func TestL4WithheldResignationEndsNoRootRun(t *testing.T) {
	f := newPoolFixture()
	resignation := f.SignTimeout(0, append([]protocol.ValidatorID{f.leader}, f.others[:protocol.TimeoutQuorum(testValidatorCount/2)-2]...)...)
	require.True(t, rootchain.CanRecordTimeout(f.State, resignation))
	m := f.startMonitor()
	require.False(t, m.OmitsTimeout(m.block, resignation))
}
