package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestOneForgedCertificateThrottlesItsSender(t *testing.T) {
	nodes := startNodes(t, 2, func(_ int, transport *Transport) {
		transport.timing.penalty, transport.timing.penaltyThreshold = time.Hour, 10*time.Hour
	})
	nodes[0].Register(testKind, nodes[0].inbox, func(protocol.ValidatorID, []byte) error {
		return fmt.Errorf("view 1: %w", protocol.ErrInvalidCertificate)
	})
	nodes[1].Send(&testMessage{}, 0)
	nodes[0].receiveMessage(t)
	require.Positive(t, nodes[0].getPeer(1).getThrottleDelay())
}
