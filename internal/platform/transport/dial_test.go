package transport

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type recordCounter struct{ atomic.Int64 }

func (c *recordCounter) Write(record []byte) (int, error) {
	c.Add(1)
	return len(record), nil
}

func TestRefusedRedialsAreBoundedAndDelayNoOtherPeer(t *testing.T) {
	const stoppedCount = 2 * maxRefusedRedials
	var failures recordCounter
	nodes := startNodes(t, 2+stoppedCount, func(index int, transport *Transport) {
		if index == 0 {
			transport.config.Logger = slog.New(slog.NewTextHandler(&failures, &slog.HandlerOptions{Level: slog.LevelDebug}))
			transport.timing.minBackoff, transport.timing.refusalPause = time.Millisecond, time.Hour
		}
	})
	for _, node := range nodes[2:] {
		node.Close()
		nodes[0].Send(&testMessage{}, node.config.Self)
	}
	waitUntil(t, func() bool { return failures.Load() >= stoppedCount+maxRefusedRedials })
	nodes[0].getPeer(1).refusalExpiresAt = nodes[0].getElapsed()
	nodes[0].Send(&testMessage{}, 1)
	nodes[1].receiveMessage(t)
	time.Sleep(100 * time.Millisecond)
	require.Less(t, failures.Load(), int64(2*stoppedCount))
}

func TestDialGivesTheLookupNoDeadlineAndTriesEachAddress(t *testing.T) {
	var lookupCount atomic.Int64
	nodes := startNodes(t, 2, func(_ int, transport *Transport) {
		transport.lookUpHost = func(ctx context.Context, hostName string) ([]string, error) {
			if _, hasDeadline := ctx.Deadline(); hasDeadline {
				return nil, context.DeadlineExceeded
			}
			lookupCount.Add(1)
			return []string{"127.0.0.9", hostName}, nil
		}
	})
	nodes[0].Send(&testMessage{}, 1)
	nodes[1].receiveMessage(t)
	require.Positive(t, lookupCount.Load())
}

func TestAddressHintIsDialedOnlyAfterTheRegisteredAddressFails(t *testing.T) {
	nodes := startNodes(t, 3, nil)
	endpoints := nodes[0].registry.Load().endpoints
	nodes[0].SetAddressHint(1, endpoints[2].Address)
	require.NoError(t, nodes[0].dial(nodes[0].getPeer(1)))
	nodes[0].SetEndpoints([]Endpoint{endpoints[0], {Identity: endpoints[1].Identity, Address: endpoints[2].Address}, endpoints[2]})
	require.ErrorContains(t, nodes[0].dial(nodes[0].getPeer(1)), "peer is validator 2, expected validator 1")
	nodes[0].SetAddressHint(1, endpoints[1].Address)
	require.NoError(t, nodes[0].dial(nodes[0].getPeer(1)))
}
