package query

import (
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// outbox collects the events of one loop iteration, so that those for one stream share a message and
// its header proof.
type outbox struct {
	loop    host.Host
	reply   func(protocol.ValidatorID, host.Message)
	pending map[outboxKey]*Notification
}

type outboxKey struct {
	peer   protocol.ValidatorID
	stream uint64
	final  *protocol.HeaderProof
}

func newOutbox(loop host.Host, reply func(protocol.ValidatorID, host.Message)) *outbox {
	return &outbox{loop: loop, reply: reply, pending: make(map[outboxKey]*Notification)}
}

// add queues event for the stream of t. final is nil for an event without proof.
func (o *outbox) add(t *task, final *protocol.HeaderProof, event Event) {
	key := outboxKey{t.peer, t.Stream, final}
	notification := o.pending[key]
	if notification == nil || len(notification.Events) == maxReportEvents {
		notification = o.startNotification(key)
	}
	notification.Events = append(notification.Events, event)
}

func (o *outbox) startNotification(key outboxKey) *Notification {
	notification := &Notification{Stream: key.stream, Final: key.final}
	o.pending[key] = notification
	o.loop.Post(func() {
		delete(o.pending, key)
		o.reply(key.peer, notification)
	})
	return notification
}
