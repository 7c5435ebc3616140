package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxDeferredBytes bounds the messages that wait for a root block.
	maxDeferredBytes = 2 * protocol.MaxMessageSize
	// deferredOverheadBytes is charged for each message, which bounds their number too.
	deferredOverheadBytes = 4096
)

// errEarly is a handler's result for a message whose sender may know a newer root block.
var errEarly = errors.New("message depends on an unknown root block")

// deferringHost holds the messages whose handlers return errEarly. A root block reaches validators at
// different times, and dropping what the first ones send would cost a retransmission timeout.
type deferringHost struct {
	host.Host
	timeout  time.Duration
	quota    *bounded.Quota
	messages []*deferredMessage
}

type deferredMessage struct {
	from        protocol.ValidatorID
	payload     []byte
	handler     host.Handler
	deadline    time.Duration
	reservation *bounded.Reservation
}

func newDeferringHost(loop host.Host, timeout time.Duration) *deferringHost {
	return &deferringHost{Host: loop, timeout: timeout, quota: bounded.NewEvictingQuota(maxDeferredBytes)}
}

// Register implements host.Host.
func (d *deferringHost) Register(kind host.Kind, handler host.Handler) {
	d.Host.Register(kind, func(from protocol.ValidatorID, payload []byte) error {
		if err := handler(from, payload); !errors.Is(err, errEarly) {
			return err
		}
		message := &deferredMessage{from: from, payload: payload, handler: handler, deadline: d.Elapsed() + d.timeout}
		onEvict := func() {
			d.messages = slices.DeleteFunc(d.messages, func(other *deferredMessage) bool { return other == message })
		}
		if reservation, err := d.quota.Reserve(len(payload)+deferredOverheadBytes, onEvict, uint64(from)); err == nil {
			message.reservation, d.messages = reservation, append(d.messages, message)
		}
		return nil
	})
}

// retryMessages handles the deferred messages again, and keeps those that are still early.
func (d *deferringHost) retryMessages() {
	messages := d.messages
	d.messages = nil
	for _, message := range messages {
		err := message.handler(message.from, message.payload)
		if errors.Is(err, errEarly) && d.Elapsed() < message.deadline {
			d.messages = append(d.messages, message)
			continue
		}
		message.reservation.Release()
		if err != nil {
			d.Logger().Debug("dropped a deferred message", "peer", message.from, "error", err)
		}
	}
}
