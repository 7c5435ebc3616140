package adversary

import (
	"math"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const kindCount = math.MaxUint8 + 1

// interceptor applies one behavior's hooks to one event loop, while the adversary is active.
type interceptor struct {
	host.Host
	*Adversary
	isFirstLoop bool
	// keepsFragments is true if the behavior has its own hooks for the fragments of proposals.
	keepsFragments bool
	// silenceEnd is the value of Elapsed before which nothing is sent, even if the adversary is not active.
	silenceEnd   time.Duration
	onRegister   func(host.Kind) // optional
	onDraft      draftHook       // optional
	selectView   viewHook        // optional
	wrapView     wrapHook        // optional
	sendHooks    map[host.Kind]func(host.Message, []protocol.ValidatorID)
	receiveHooks map[host.Kind]func(from protocol.ValidatorID, payload []byte, handler host.Handler) error
}

type messagePointer[T any] interface {
	*T
	host.Message
}

func newInterceptor(a *Adversary, loop host.Host, isFirstLoop bool) *interceptor {
	return &interceptor{
		Host: loop, Adversary: a, isFirstLoop: isFirstLoop,
		sendHooks:    make(map[host.Kind]func(host.Message, []protocol.ValidatorID)),
		receiveHooks: make(map[host.Kind]func(protocol.ValidatorID, []byte, host.Handler) error),
	}
}

// Send implements host.Host.
func (i *interceptor) Send(message host.Message, peers ...protocol.ValidatorID) {
	if i.silenceEnd > 0 && i.Elapsed() < i.silenceEnd {
		return
	}
	if hook := i.sendHooks[message.Kind()]; hook != nil && i.isActive() {
		hook(message, peers)
	} else {
		i.transmitMessage(message, peers...)
	}
}

// Register implements host.Host.
func (i *interceptor) Register(kind host.Kind, handler host.Handler) {
	if i.onRegister != nil {
		i.onRegister(kind)
	}
	hook := i.receiveHooks[kind]
	i.Host.Register(kind, func(from protocol.ValidatorID, payload []byte) error {
		if hook != nil && i.isActive() {
			return hook(from, payload, handler)
		}
		return handler(from, payload)
	})
}

// transmitMessage sends message without this behavior's hooks.
func (i *interceptor) transmitMessage(message host.Message, peers ...protocol.ValidatorID) {
	i.Host.Send(message, peers...)
}

// repeatWhileActive runs callback on the first wrapped loop only.
func (i *interceptor) repeatWhileActive(interval time.Duration, callback func()) {
	if !i.isFirstLoop {
		return
	}
	host.Repeat(i.Host, interval, func() {
		if i.isActive() {
			callback()
		}
	})
}

// interceptSends calls hook instead of sending a message of type T. The honest core shares the
// message and peers, so hook must not modify them.
func interceptSends[T any, P messagePointer[T]](i *interceptor, hook func(message P, peers []protocol.ValidatorID)) {
	i.sendHooks[P(nil).Kind()] = func(message host.Message, peers []protocol.ValidatorID) {
		if typed, isTyped := message.(P); isTyped {
			hook(typed, peers)
		} else {
			i.transmitMessage(message, peers...)
		}
	}
}

// filterSends sends only the messages of type T for which isSent is true.
func filterSends[T any, P messagePointer[T]](i *interceptor, isSent func(P) bool) {
	interceptSends(i, func(message P, peers []protocol.ValidatorID) {
		if isSent(message) {
			i.transmitMessage(message, peers...)
		}
	})
}

func dropSends[T any, P messagePointer[T]](i *interceptor) {
	filterSends(i, func(P) bool { return false })
}

// alterSends sends a copy of each message of type T, after alter has modified it.
func alterSends[T any, P messagePointer[T]](i *interceptor, alter func(P)) {
	interceptSends(i, func(message P, peers []protocol.ValidatorID) {
		if altered := P(new(T)); codec.Decode(codec.Encode(message), altered) == nil { // Otherwise another behavior has made it malformed.
			alter(altered)
			message = altered
		}
		i.transmitMessage(message, peers...)
	})
}

// filterReceives passes each inbound message of type T to hook, which may modify it, and then to the
// honest core if hook returns true.
func filterReceives[T any, P messagePointer[T]](i *interceptor, hook func(from protocol.ValidatorID, message P) bool) {
	i.receiveHooks[P(nil).Kind()] = func(from protocol.ValidatorID, payload []byte, handler host.Handler) error {
		message := P(new(T))
		if err := codec.Decode(payload, message); err != nil || !hook(from, message) {
			return err
		}
		return handler(from, codec.Encode(message))
	}
}
