package ingress

import (
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// outbox collects the events of one loop iteration, so that those for one stream share a message and
// its header proof.
type outbox struct {
	loop    host.Host
	pending map[outboxKey]*Notification // The newest of each key.
	senders []func()
}

type outboxKey struct {
	stream   *Stream // Nil for a peer's.
	peer     protocol.ValidatorID
	streamID uint64
	final    *protocol.HeaderProof
}

// addEvent queues event for the stream of r. final is nil for an event without proof.
func (o *outbox) addEvent(r *request, final *protocol.HeaderProof, event Event) {
	key := outboxKey{r.stream, r.peer, r.Stream, final}
	notification := o.pending[key]
	if notification == nil || len(notification.Events) == maxReportEvents {
		notification = o.startNotification(key)
	}
	notification.Events = append(notification.Events, event)
}

func (o *outbox) startNotification(key outboxKey) *Notification {
	notification := &Notification{Stream: key.streamID, Final: key.final}
	o.pending[key] = notification
	if key.stream != nil {
		key.stream.unsentReportCount++
	}
	if len(o.senders) == 0 {
		o.loop.Post(o.sendAll)
	}
	o.senders = append(o.senders, func() {
		if key.stream == nil {
			o.loop.Send(notification, key.peer)
			return
		}
		key.stream.unsentReportCount--
		key.stream.sendReport(Report{Final: notification.Final, Events: notification.Events})
	})
	return notification
}

func (o *outbox) sendAll() {
	senders := o.senders
	o.senders = nil
	clear(o.pending)
	for _, send := range senders {
		send()
	}
}
