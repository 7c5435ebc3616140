package transport

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// reservedFlowBytes is what each sender may queue even when others have used up the shared bytes.
	reservedFlowBytes = 16 << 10
	// maxFlowBytes is the queued size from which a sender's further messages overflow.
	maxFlowBytes = 4 << 20
	// maxSharedInboxBytes bounds what all senders together queue beyond reservedFlowBytes.
	maxSharedInboxBytes = 4 * protocol.MaxMessageSize
)

// OverflowPolicy selects what happens to a message that does not fit in an Inbox.
type OverflowPolicy uint8

const (
	// BlockOnOverflow stops reading from the sender until the message fits.
	BlockOnOverflow OverflowPolicy = iota
	// DropOnOverflow drops the message, so that it cannot delay other kinds on its connection.
	DropOnOverflow
)

// Inbox queues the inbound messages of one event loop. Senders are served round-robin, so a flood
// from one of them delays each message of the others by at most one handler call.
type Inbox struct {
	policy      OverflowPolicy
	notify      func()
	sharedBytes *semaphore.Weighted

	mutex sync.Mutex
	flows map[*peer]*flow // senders with queued messages
	order []*flow         // the same flows, in service order
}

// flow is the non-empty FIFO of one sender.
type flow struct {
	messages []inboundMessage
	bytes    int
	drained  chan struct{} // non-nil while a reader waits; closed when bytes falls below maxFlowBytes
}

type inboundMessage struct {
	sender     *peer
	connection *connection // nil for a message of the local validator
	kind       host.Kind
	payload    []byte
	isShared   bool          // its cost is held in sharedBytes
	handled    chan struct{} // if not nil, closed by Dispatch
}

func (m *inboundMessage) getCost() int { return len(m.payload) + messageOverhead }

// NewInbox returns an empty inbox. notify is called after each message is queued, and must not block.
func NewInbox(policy OverflowPolicy, notify func()) *Inbox {
	return &Inbox{
		policy:      policy,
		notify:      notify,
		sharedBytes: semaphore.NewWeighted(maxSharedInboxBytes),
		flows:       make(map[*peer]*flow),
	}
}

// push queues message, unless it overflows under DropOnOverflow or ctx is canceled while it waits.
func (b *Inbox) push(ctx context.Context, message inboundMessage, policy OverflowPolicy) (isQueued bool) {
	queuedBytes, drained := b.getFlowUsage(message.sender)
	for drained != nil {
		if policy == DropOnOverflow {
			return false
		}
		select {
		case <-drained:
		case <-ctx.Done():
			return false
		}
		queuedBytes, drained = b.getFlowUsage(message.sender)
	}
	cost := message.getCost()
	message.isShared = queuedBytes+cost > reservedFlowBytes
	if message.isShared && !b.sharedBytes.TryAcquire(int64(cost)) {
		if policy == DropOnOverflow || b.sharedBytes.Acquire(ctx, int64(cost)) != nil {
			return false
		}
	}

	b.mutex.Lock()
	f := b.flows[message.sender]
	if f == nil {
		f = &flow{}
		b.flows[message.sender] = f
		b.order = append(b.order, f)
	}
	f.messages = append(f.messages, message)
	f.bytes += cost
	b.mutex.Unlock()
	b.notify()
	return true
}

// getFlowUsage returns the bytes that sender has queued and, if its flow is full, a channel to wait on.
func (b *Inbox) getFlowUsage(sender *peer) (queuedBytes int, drained <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	f := b.flows[sender]
	if f == nil {
		return 0, nil
	}
	if f.bytes >= maxFlowBytes && f.drained == nil {
		f.drained = make(chan struct{})
	}
	return f.bytes, f.drained
}

func (b *Inbox) pop() (inboundMessage, bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.order) == 0 {
		return inboundMessage{}, false
	}
	f := bounded.PopFront(&b.order)
	message := bounded.PopFront(&f.messages)
	f.bytes -= message.getCost()
	if message.isShared {
		b.sharedBytes.Release(int64(message.getCost()))
	}
	if f.drained != nil && f.bytes < maxFlowBytes {
		close(f.drained)
		f.drained = nil
	}
	if len(f.messages) == 0 {
		delete(b.flows, message.sender)
	} else {
		b.order = append(b.order, f)
	}
	return message, true
}
