package transport

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

func TestHigherPriorityInterruptsALargeMessage(t *testing.T) {
	nodes := startNodes(t, 2, nil)
	inbox, queue := NewInbox(BlockOnOverflow, func() {}), &sendQueue{totalBytes: new(atomic.Int64)}
	var labels, stream []byte
	var fragments fragmenter
	for index, kind := range []host.Kind{host.KindBaseStateSync, host.KindBaseStateSync, host.KindBaseShard, host.KindBaseSimplex} {
		frame := newFrame(kind, 'a'+byte(index), 3*maxFragmentSize+index)
		frame[len(frame)-1] = frame[frameHeaderSize]
		nodes[1].Register(kind, inbox, func(_ protocol.ValidatorID, payload []byte) error {
			labels = append(labels, payload[0], payload[len(payload)-1])
			return nil
		})
		queue.push(frame, 0)
		stream, _ = fragments.appendNext(stream, queue)
	}
	for hasFragment := true; hasFragment; {
		stream, hasFragment = fragments.appendNext(stream, queue)
	}
	_, err := getStream(t, nodes[0], nodes[1]).Write(stream)
	require.NoError(t, err)
	waitUntil(t, func() bool { return nodes[1].Dispatch(inbox) && len(labels) == 8 })
	require.Equal(t, "ddccaabb", string(labels))
}

func TestInvalidFragmentOrderClosesTheConnection(t *testing.T) {
	start := newFrame(testKind, 0, 2*maxFragmentSize)[:frameHeaderSize+maxFragmentSize]
	for name, stream := range map[string][]byte{
		"fragment without a message":        frameHeader{frameType: frameFragment}.appendTo(nil),
		"interruption by the same priority": slices.Concat(start, start),
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startNodes(t, 2, nil)
			_, err := getStream(t, nodes[0], nodes[1]).Write(stream[:min(len(stream), len(start)+frameHeaderSize)])
			require.NoError(t, err)
			waitUntil(t, func() bool { return len(nodes[1].listConnections(0)) == 0 })
		})
	}
}
