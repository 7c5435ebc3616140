package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/protocol"
)

func TestPeersThatFillInTurnDisplaceNoEarlyMessage(t *testing.T) {
	const honestPeer = 20
	world := hosttest.NewWorld(1)
	deferring, isEarly, isHandled := newDeferringHost(world.StartNode(0).NewLoop(), time.Hour), true, false
	deferring.Register(ingress.KindForward, func(from protocol.ValidatorID, _ []byte) error {
		if isEarly {
			return errEarly
		}
		isHandled = isHandled || from == honestPeer
		return nil
	})
	payload := make([]byte, protocol.MaxMessageSize/2)
	for peer := protocol.ValidatorID(1); peer <= honestPeer; peer++ {
		world.StartNode(peer)
		for size := len(payload); size > 0; size /= 2 {
			world.SendPacket(hosttest.Packet{From: peer, Kind: ingress.KindForward, Payload: payload[:size]})
			world.RunFor(time.Second)
		}
	}
	isEarly = false
	deferring.retryMessages()
	require.True(t, isHandled)
}
