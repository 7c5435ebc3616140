package hosttest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

type numberMessage struct{ number int }

func (*numberMessage) Kind() host.Kind       { return 1 }
func (m *numberMessage) Code(c *codec.Codec) { codec.Uint(c, &m.number) }

func recordNumbers(loop host.Host) *[]int {
	var numbers []int
	host.Handle(loop, func(_ protocol.ValidatorID, message *numberMessage) error {
		numbers = append(numbers, message.number)
		return nil
	})
	return &numbers
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	runSeed := func(seed uint64) uint64 {
		world := NewWorld(seed)
		world.SetLinkHook(func(Packet) Link { return Link{Jitter: time.Second, LossPercent: 20, DuplicatePercent: 20} })
		sender, received := world.StartNode(0).NewLoop(), recordNumbers(world.StartNode(1).NewLoop())
		for number := range 100 {
			sender.Send(&numberMessage{number}, 1)
		}
		world.RunFor(time.Second)
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(*received))))
		require.False(t, slices.IsSorted(*received))
		require.Less(t, distinctCount, min(100, len(*received)))
		require.Equal(t, Traffic{SentMessages: 100, SentBytes: 100}, world.GetTraffic(0, 1))
		require.Equal(t, len(*received), world.GetTraffic(1).ReceivedMessages)
		require.Zero(t, world.GetTraffic(0, 2))
		return world.GetTraceHash()
	}
	first := runSeed(1)
	require.Equal(t, first, runSeed(1))
	require.NotEqual(t, first, runSeed(2))
}

func TestPauseDefersEventsInOrder(t *testing.T) {
	world := NewWorld(1)
	node := world.StartNode(0)
	loop := node.NewLoop()
	order := recordNumbers(loop)
	loop.After(2*time.Second, func() { *order = append(*order, 3) })
	loop.After(time.Second, func() { *order = append(*order, -1) })()
	loop.Post(func() { *order = append(*order, 1) })
	loop.Send(&numberMessage{2}, 0)
	node.Pause()
	node.SetClockOffset(-time.Hour)
	require.False(t, world.RunUntil(func() bool { return len(*order) > 0 }, time.Minute))
	require.Equal(t, time.Minute, loop.Elapsed())
	require.Equal(t, StartTime.Add(time.Minute), world.Now())
	require.Equal(t, world.Now(), loop.Now().Add(time.Hour))
	node.Resume()
	world.RunFor(0)
	require.Equal(t, []int{1, 2, 3}, *order)
}

func TestFailStopsIncarnation(t *testing.T) {
	world, failure := NewWorld(1), errors.New("fsync failed")
	node, peer := world.StartNode(0), world.StartNode(1).NewLoop()
	loop, peerReceived := node.NewLoop(), recordNumbers(peer)
	loop.RunBackground(func() {
		loop.Fail(failure)
		loop.Send(&numberMessage{1}, 1)
	}, func() { t.Error("callback ran after Fail") })
	peer.Send(&numberMessage{2}, 0)
	require.True(t, world.RunUntil(func() bool { return !node.IsRunning() }, time.Second))
	received := recordNumbers(world.StartNode(0).NewLoop())
	world.RunFor(time.Second)
	require.Equal(t, failure, node.Err())
	require.Empty(t, *peerReceived)
	require.Equal(t, []int{2}, *received)
}

func TestInvalidPacketsAreRecorded(t *testing.T) {
	world := NewWorld(1)
	received := recordNumbers(world.StartNode(0).NewLoop())
	world.SendPacket(Packet{From: 1, Kind: 1, Payload: make([]byte, protocol.MaxMessageSize+1)})
	world.SendPacket(Packet{From: 1, Kind: 1})
	world.RunFor(time.Second)
	require.Empty(t, *received)
	require.Len(t, world.GetHandlerErrors(), 2)
	require.ErrorContains(t, world.GetHandlerErrors()[0], "exceeds the limit")
	require.ErrorIs(t, world.GetHandlerErrors()[1].Err, codec.ErrMalformed)
}
