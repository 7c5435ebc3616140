// Package host owns the boundary between the deterministic protocol cores and their environment.
//
// A core is a state machine that runs on one event loop. Its events are messages, timers and posted
// calls; its actions are calls on a Host. It starts no goroutine and reads no clock, socket or
// random source of its own, so the same code runs in a validator process and in the simulator.
package host

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// Kind identifies a message type on the wire. Each package numbers its messages from its base.
type Kind uint8

// Kind bases, in descending order of priority.
const (
	KindBaseSimplex   Kind = 0x00
	KindBaseRoot      Kind = 0x20
	KindBaseShard     Kind = 0x40
	KindBaseBeacon    Kind = 0x60
	KindBaseIngress   Kind = 0x80
	KindBaseQuery     Kind = 0xa0
	KindBaseStateSync Kind = 0xc0
	KindBaseProbe     Kind = 0xe0
)

// PriorityCount is the number of Kind bases, which are 32 apart.
const PriorityCount = 8

// GetPriority returns the send priority of k; 0 is the highest.
func (k Kind) GetPriority() int { return int(k) / (256 / PriorityCount) }

// Message is a peer-to-peer message. Kind must not read its receiver.
type Message interface {
	codec.Value
	Kind() Kind
}

// Download is a Message that asks for a large response, which the host cuts off last when it lacks memory. No peer or client
// may be able to direct one at any validator.
type Download interface{ MarkDownload() }

// Handler processes one encoded message from an authenticated peer. It returns an error only when
// no honest peer could have sent the message; the host then throttles that peer. It may retain payload.
type Handler func(from protocol.ValidatorID, payload []byte) error

// Host is one event loop of one validator. Callbacks run one at a time, never inside the call that
// scheduled them. Only Post may be called from outside the loop once the loop runs.
type Host interface {
	// Now returns the wall clock, which may jump. It may follow a step only once that has lasted.
	Now() protocol.Timestamp
	// ReadWallClock is Now with every step at once.
	ReadWallClock() protocol.Timestamp
	// Elapsed returns the monotonic time since the process started.
	Elapsed() time.Duration
	// After runs callback after delay, unless cancel is called first.
	After(delay time.Duration, callback func()) (cancel func())
	// Post runs callback on this loop, in call order. It never blocks.
	Post(callback func())
	// RunBackground runs work off the loop, then done on it. work may share only immutable data.
	RunBackground(work, done func())
	// Send encodes message once and sends it to each peer, the local validator included if listed.
	// It never blocks. Messages may be lost, duplicated or reordered.
	Send(message Message, peers ...protocol.ValidatorID)
	// Register routes this validator's inbound messages of one kind to handler, on this loop.
	Register(kind Kind, handler Handler)
	// KeepConnected replaces the named set of peers to which connections are held open.
	KeepConnected(group string, peers []protocol.ValidatorID)
	// Random returns this loop's generator: ChaCha8, keyed by the operating system or a simulator seed.
	Random() *rand.Rand
	// Logger returns this validator's logger.
	Logger() *slog.Logger
	// Fail stops the validator after a local failure, such as a failed fsync. Nothing is sent and no
	// callback runs afterwards; the caller must return.
	Fail(err error)
}

// Handle registers a handler for the message type T.
func Handle[T any, P messagePointer[T]](loop Host, handler func(from protocol.ValidatorID, message P) error) {
	registerHandler(loop, codec.Decode, handler)
}

// HandleShared is Handle with codec.DecodeShared. handler must not modify the byte strings of a message.
func HandleShared[T any, P messagePointer[T]](loop Host, handler func(from protocol.ValidatorID, message P) error) {
	registerHandler(loop, codec.DecodeShared, handler)
}

type messagePointer[T any] interface {
	*T
	Message
}

func registerHandler[T any, P messagePointer[T]](loop Host, decode func([]byte, codec.Value) error, handler func(protocol.ValidatorID, P) error) {
	loop.Register(P(new(T)).Kind(), func(from protocol.ValidatorID, payload []byte) error {
		message := P(new(T))
		if err := decode(payload, message); err != nil {
			return err
		}
		return handler(from, message)
	})
}

// DrawNonce returns an unpredictable value.
func DrawNonce(loop Host) (nonce protocol.Hash) {
	for index := range nonce {
		nonce[index] = byte(loop.Random().Uint32())
	}
	return nonce
}

// Repeat runs callback every interval until stop is called.
func Repeat(loop Host, interval time.Duration, callback func()) (stop func()) {
	var cancel, tick func()
	tick = func() {
		cancel = loop.After(interval, tick)
		callback()
	}
	cancel = loop.After(interval, tick)
	return func() { cancel() }
}
