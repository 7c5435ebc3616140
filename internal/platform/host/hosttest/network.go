package hosttest

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// maxHandlerErrors bounds the errors that a World records; later ones are dropped.
const maxHandlerErrors = 4096

// Packet is one encoded message to one recipient. Recipients share Payload, which must not be modified.
type Packet struct {
	From, To protocol.ValidatorID
	Kind     host.Kind
	Payload  []byte
}

// Link holds the network conditions for one packet. Jitter reorders packets.
type Link struct {
	Delay            time.Duration
	Jitter           time.Duration // upper limit of a uniform extra delay
	LossPercent      int
	DuplicatePercent int
}

// DefaultLink returns a lossless link with a one-way delay of 5 to 10 ms.
func DefaultLink() Link { return Link{Delay: 5 * time.Millisecond, Jitter: 5 * time.Millisecond} }

// BlockedLink returns a link that loses every packet.
func BlockedLink() Link { return Link{LossPercent: 100} }

// SetLinkHook sets the function that observes each packet between two different validators when it is
// sent, and chooses its conditions. nil restores DefaultLink.
func (w *World) SetLinkHook(getLink func(Packet) Link) { w.getLink = getLink }

// HandlerError records a packet that its recipient refused, or that exceeds protocol.MaxMessageSize.
type HandlerError struct {
	From, To protocol.ValidatorID
	Kind     host.Kind
	Err      error
}

func (e HandlerError) Error() string {
	return fmt.Sprintf("message kind %#x from validator %d to validator %d: %v", e.Kind, e.From, e.To, e.Err)
}

// GetHandlerErrors returns the recorded errors. A run with only honest validators has none.
func (w *World) GetHandlerErrors() []HandlerError { return w.handlerErrors }

// Traffic counts the messages and payload bytes that one validator exchanged with others.
type Traffic struct {
	SentMessages, SentBytes         int
	ReceivedMessages, ReceivedBytes int
}

type trafficByKind [math.MaxUint8 + 1]Traffic

// GetTraffic sums the traffic of all incarnations of validator id over kinds, or over every kind if
// kinds is empty.
func (w *World) GetTraffic(id protocol.ValidatorID, kinds ...host.Kind) Traffic {
	var total Traffic
	for kind, traffic := range w.getCounters(id) {
		if len(kinds) == 0 || slices.Contains(kinds, host.Kind(kind)) {
			total.SentMessages += traffic.SentMessages
			total.SentBytes += traffic.SentBytes
			total.ReceivedMessages += traffic.ReceivedMessages
			total.ReceivedBytes += traffic.ReceivedBytes
		}
	}
	return total
}

func (w *World) getCounters(id protocol.ValidatorID) *trafficByKind {
	if w.traffic[id] == nil {
		w.traffic[id] = new(trafficByKind)
	}
	return w.traffic[id]
}

func (w *World) sendMessage(from protocol.ValidatorID, message host.Message, peers []protocol.ValidatorID) {
	payload := codec.Encode(message)
	w.recordTrace(uint64(message.Kind()), payload)
	for _, peer := range peers {
		w.SendPacket(Packet{From: from, To: peer, Kind: message.Kind(), Payload: payload})
	}
}

// SendPacket puts packet on the network. It reaches the incarnation that runs when it arrives.
func (w *World) SendPacket(packet Packet) {
	w.recordTrace(uint64(packet.From)<<32|uint64(packet.To), nil)
	if size := len(packet.Payload); size > protocol.MaxMessageSize {
		w.recordHandlerError(packet, fmt.Errorf("size %d exceeds the limit of %d", size, protocol.MaxMessageSize))
		return
	}
	if packet.From == packet.To {
		w.DeliverPacket(packet)
		return
	}
	if !w.openConnection(packet.From, packet.To) {
		w.recordCutOff(packet, true)
		return
	}
	sent := &w.getCounters(packet.From)[packet.Kind]
	sent.SentMessages++
	sent.SentBytes += len(packet.Payload)
	link := DefaultLink()
	if w.getLink != nil {
		link = w.getLink(packet)
	}
	w.recordCutOff(packet, link == BlockedLink())
	if w.random.IntN(100) < link.LossPercent {
		return
	}
	deliver := func() { w.DeliverPacket(packet) }
	w.After(link.Delay+w.drawDelay(link.Jitter), deliver)
	if w.random.IntN(100) < link.DuplicatePercent {
		w.After(link.Delay+w.drawDelay(link.Jitter), deliver)
	}
}

// DeliverPacket passes packet to its recipient at once, without the link hook.
func (w *World) DeliverPacket(packet Packet) {
	node := w.nodes[packet.To]
	if node == nil || node.stopped {
		return
	}
	if packet.From != packet.To {
		received := &w.getCounters(packet.To)[packet.Kind]
		received.ReceivedMessages++
		received.ReceivedBytes += len(packet.Payload)
	}
	w.schedule(node, 0, func() {
		if handler := node.handlers[packet.Kind]; handler != nil {
			w.recordHandlerError(packet, handler(packet.From, packet.Payload))
		}
	})
}

func (w *World) recordHandlerError(packet Packet, err error) {
	if err != nil && len(w.handlerErrors) < maxHandlerErrors {
		w.handlerErrors = append(w.handlerErrors, HandlerError{From: packet.From, To: packet.To, Kind: packet.Kind, Err: err})
	}
}

// SendMessage is SendPacket for the encoding of message.
func (w *World) SendMessage(from, to protocol.ValidatorID, message host.Message) {
	w.SendPacket(Packet{From: from, To: to, Kind: message.Kind(), Payload: codec.Encode(message)})
}
