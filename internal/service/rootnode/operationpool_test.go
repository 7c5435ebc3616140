package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestPeersThatFillInTurnDisplaceNoOperation(t *testing.T) {
	const honestPeer = 200
	pool, payload := newOperationPool(nil, nil), make([]byte, protocol.MaxOperationSize)
	for peer := range protocol.ValidatorID(honestPeer) {
		for shift := range byte(20) {
			operation := &protocol.Operation{Sender: peer, Payload: payload[:len(payload)>>shift]}
			operation.Signature[0] = shift
			pool.addOperation(peer, operation)
		}
	}
	pool.addOperation(honestPeer, &protocol.Operation{Sender: honestPeer, Payload: payload[:1000]})
	require.EqualValues(t, honestPeer, pool.pending[len(pool.pending)-1].Sender)
	require.Len(t, pool.reservations, len(pool.pending))
}
