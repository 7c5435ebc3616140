package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/transport"
	"github.com/salvora/salvora/internal/service/metrics"
	"github.com/salvora/salvora/protocol"
)

type textMessage struct{ Text string }

func (*textMessage) Kind() host.Kind { return host.KindBaseQuery }

func (m *textMessage) Code(c *codec.Codec) { c.Text(&m.Text, 100) }

// runLoops runs setUp on the first of two loops, lets a simulated hour pass, and returns the
// recorded events and the cause of a failure.
func runLoops(t *testing.T, setUp func(first, second host.Host, record func(event string) func())) (events []string, failure error) {
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		peers, err := transport.New(transport.Config{Identity: keys.GenerateAccount(), Logger: logger})
		require.NoError(t, err)
		defer peers.Close()
		peers.SetEndpoints(make([]transport.Endpoint, 1))
		group := newLoopGroup(peers, metrics.NewPeers(metrics.NewRegistry()), hardware.NewLimiter(0), logger)
		defer group.stop()
		first := group.addLoop(transport.BlockOnOverflow)
		second := group.addLoop(transport.BlockOnOverflow)
		first.Post(func() {
			setUp(first, second, func(event string) func() { return func() { events = append(events, event) } })
		})
		group.start()
		time.Sleep(time.Hour)
		failure = context.Cause(group.ctx)
	})
	return events, failure
}

func TestLoopRunsCallbacksInOrder(t *testing.T) {
	events, failure := runLoops(t, func(loop, _ host.Host, record func(string) func()) {
		loop.After(2*time.Second, record("timer"))
		loop.RunBackground(func() { time.Sleep(time.Second) }, record("done"))
		loop.Post(record("first"))
		loop.Post(record("second"))
		record("caller")()
	})
	require.NoError(t, failure)
	require.Equal(t, []string{"caller", "first", "second", "done", "timer"}, events)
}

func TestCancelStopsAnExpiredTimer(t *testing.T) {
	events, _ := runLoops(t, func(loop, _ host.Host, record func(string) func()) {
		cancel := loop.After(time.Second, record("timer"))
		time.Sleep(2 * time.Second)
		cancel()
	})
	require.Empty(t, events)
}

func TestMessageToSelfReachesTheRegisteringLoop(t *testing.T) {
	events, _ := runLoops(t, func(first, second host.Host, record func(string) func()) {
		handled := make(chan struct{})
		host.Handle(second, func(_ protocol.ValidatorID, message *textMessage) error {
			record(message.Text)()
			close(handled)
			return nil
		})
		first.Send(&textMessage{Text: "message"}, 0)
		<-handled
	})
	require.Equal(t, []string{"message"}, events)
}

func TestMessageFloodDoesNotStarveTimers(t *testing.T) {
	errTimer := errors.New("timer ran")
	_, failure := runLoops(t, func(loop, _ host.Host, _ func(string) func()) {
		host.Handle(loop, func(_ protocol.ValidatorID, message *textMessage) error {
			time.Sleep(time.Millisecond)
			loop.Send(message, 0)
			return nil
		})
		loop.Send(&textMessage{}, 0)
		loop.After(time.Second, func() { loop.Fail(errTimer) })
	})
	require.ErrorIs(t, failure, errTimer)
}

func TestFailStopsEveryLoop(t *testing.T) {
	errSync := errors.New("fsync failed")
	events, failure := runLoops(t, func(first, second host.Host, record func(string) func()) {
		first.Post(record("posted"))
		second.After(time.Second, record("timer"))
		first.Fail(errSync)
		second.Post(record("other loop"))
	})
	require.ErrorIs(t, failure, errSync)
	require.Empty(t, events)
}
