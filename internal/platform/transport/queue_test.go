package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
)

func newFrame(kind host.Kind, label byte, size int) []byte {
	frame := append(frameHeader{kind: kind, size: size}.appendTo(nil), make([]byte, size)...)
	frame[frameHeaderSize] = label
	return frame
}

func TestSendQueue(t *testing.T) {
	const large = maxQueueBytes/3 - 1000
	high, low := host.KindBaseSimplex, host.KindBaseStateSync
	for name, test := range map[string]struct {
		frames          [][]byte
		otherQueueBytes int64
		cutoff          time.Duration
		expectedLabels  string
	}{
		"orders by priority, then by age": {
			frames:         [][]byte{newFrame(low, 'a', 1), newFrame(high+1, 'b', 1), newFrame(0xff, 'c', 1), newFrame(high, 'd', 1)},
			expectedLabels: "bdac",
		},
		"overflow drops the oldest of the lowest priority": {
			frames:         [][]byte{newFrame(high, 'a', large), newFrame(low, 'b', large), newFrame(low, 'c', large), newFrame(high, 'd', large)},
			expectedLabels: "adc",
		},
		"low priority never displaces high priority": {
			frames:         [][]byte{newFrame(high, 'a', large), newFrame(high, 'b', large), newFrame(high, 'c', large), newFrame(low, 'd', large)},
			expectedLabels: "abc",
		},
		"congestion lowers the bound": {
			frames:          [][]byte{newFrame(low, 'a', maxCongestedQueueBytes/2), newFrame(low, 'b', maxCongestedQueueBytes/2)},
			otherQueueBytes: congestedTotalBytes,
			expectedLabels:  "b",
		},
		"stale frames are dropped": {
			frames:         [][]byte{newFrame(high, 'a', 1), newFrame(low, 'b', 1), newFrame(low, 'c', 1)},
			cutoff:         2,
			expectedLabels: "c",
		},
	} {
		t.Run(name, func(t *testing.T) {
			queue := sendQueue{totalBytes: new(atomic.Int64)}
			queue.totalBytes.Store(test.otherQueueBytes)
			for index, frame := range test.frames {
				queue.push(frame, time.Duration(index))
			}
			queue.dropBefore(test.cutoff)
			var labels []byte
			for frame := queue.popFrame(priorityCount); frame != nil; frame = queue.popFrame(priorityCount) {
				labels = append(labels, frame[frameHeaderSize])
			}
			require.Equal(t, test.expectedLabels, string(labels))
			require.True(t, queue.isEmpty())
			require.Equal(t, test.otherQueueBytes, queue.totalBytes.Load())
		})
	}
}

// drainInbox returns the first payload byte of each message, in service order.
func drainInbox(inbox *Inbox) string {
	var labels []byte
	for message, ok := inbox.pop(); ok; message, ok = inbox.pop() {
		labels = append(labels, message.payload[0])
	}
	return string(labels)
}

func newInboundMessage(sender *peer, label byte, cost int) inboundMessage {
	return inboundMessage{sender: sender, payload: newFrame(0, label, cost-messageOverhead)[frameHeaderSize:]}
}

func TestInboxServesSendersRoundRobin(t *testing.T) {
	inbox := NewInbox(BlockOnOverflow, func() {})
	for _, labels := range []string{"abcd", "xy", "z"} {
		sender := &peer{}
		for _, label := range []byte(labels) {
			inbox.push(t.Context(), newInboundMessage(sender, label, 300), BlockOnOverflow)
		}
	}
	require.Equal(t, "axzbycd", drainInbox(inbox))
	require.Empty(t, inbox.flows)
}

func TestInboxOverflow(t *testing.T) {
	for name, test := range map[string]struct {
		fullFlowCount  int
		senderIndex    int
		expectedLabels string
	}{
		"sender's flow is full":    {fullFlowCount: 1, senderIndex: 0, expectedLabels: "sb"},
		"shared bytes are used up": {fullFlowCount: 8, senderIndex: 8, expectedLabels: "fffffffsb"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				inbox := NewInbox(BlockOnOverflow, func() {})
				senders := make([]peer, 10)
				for index := range test.fullFlowCount {
					inbox.push(t.Context(), newInboundMessage(&senders[index], 'f', maxFlowBytes), BlockOnOverflow)
				}
				sender := &senders[test.senderIndex]
				inbox.push(t.Context(), newInboundMessage(sender, 'd', 2*reservedFlowBytes), DropOnOverflow)
				go inbox.push(t.Context(), newInboundMessage(sender, 'b', 2*reservedFlowBytes), BlockOnOverflow)
				synctest.Wait()
				inbox.push(t.Context(), newInboundMessage(&senders[9], 's', reservedFlowBytes), BlockOnOverflow)
				inbox.pop()
				synctest.Wait()
				require.Equal(t, test.expectedLabels, drainInbox(inbox))
				require.True(t, inbox.sharedBytes.TryAcquire(maxSharedInboxBytes))
			})
		})
	}
}

func FuzzParseFrameHeader(f *testing.F) {
	f.Add(newFrame(host.KindBaseShard, 0, 1))
	f.Add(frameHeader{frameType: framePing}.appendTo(nil))
	f.Add([]byte{0, 0, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		var data [frameHeaderSize]byte
		copy(data[:], input)
		if header, err := parseFrameHeader(data); err == nil {
			require.Equal(t, data[:], header.appendTo(nil))
		} else {
			require.ErrorIs(t, err, errInvalidFrame)
		}
	})
}
