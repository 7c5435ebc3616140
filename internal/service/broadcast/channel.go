// Package broadcast owns the dissemination of blocks: shard proposals, root proposals and final root blocks.
//
// On the internet one TCP connection delivers about 14 kB per round trip, and a lost packet stalls it for
// several more. So a large payload is split into erasure-coded fragments of at most Parameters.FragmentSize,
// and a recipient gets each from another peer. It decodes from the first ones, so a lost packet and a slow,
// dead or cheating peer delay nothing.
//
// A Channel does this for proposals. The origin compresses one, signs a Manifest, divides the recipients into sections,
// and sends each section's fragments through that section's own relays (sender.go). A sample of the recipients
// reports which fragments arrived first, and the origin prefers their relays (ranking.go). A recipient
// that stays short of fragments requests them from other relays (receiver.go). One whose link cannot carry
// the stream asks to be omitted (pauser.go), and the origin complies if a quorum is ahead of that recipient.
//
// A final block needs no origin, because every root member holds it. Each of a follower's sources sends it
// one Share, and a Collector decodes them (share.go).
package broadcast

import (
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Participants is the local view of who takes part in the broadcast of one Slot.
type Participants struct {
	Origin    protocol.ValidatorID
	OriginKey protocol.Address
	// OtherOriginKeys are the origin's previous and next keys. A relay with another root state takes one of them for OriginKey.
	OtherOriginKeys []protocol.Address
	// IsOriginTentative tolerates a manifest with another signer: its relay may know that Origin was replaced.
	IsOriginTentative bool
	// GetRelays returns the relay candidates. A Channel does not modify them.
	GetRelays func() voting.RelayGroups
	// HasRecipient bounds the validators that a relay serves.
	HasRecipient func(protocol.ValidatorID) bool
	// IsCurrent must hold for only a bounded number of slots. The fragments of others are discarded.
	IsCurrent bool
	// IsLagging asks the origin to omit this validator for a while: it is too far behind to use new blocks,
	// which would only take its link from the root chain and from catching up.
	IsLagging bool
}

// Config holds the dependencies of a Channel.
type Config[M host.Message] struct {
	Loop         host.Host
	Signer       *voting.Signer
	Network      protocol.NetworkID
	FragmentSize int
	// MaxOriginBytes bounds the compressed size of one origin's current messages, unless it is 0. Further ones are dropped.
	MaxOriginBytes int
	GetSlot        func(M) Slot
	// FindParticipants returns nil if slot has no origin. Its error becomes that of the message handler.
	FindParticipants func(slot Slot) (*Participants, error)
}

// Channel is a host.Host that spreads the messages of type M over relays. The handler for M receives
// each as if its origin had sent it directly.
type Channel[M host.Message] struct {
	host.Host
	sender   *sender[M]
	receiver *receiver[M]
}

// NewChannel registers the handlers for the messages of this package.
func NewChannel[M host.Message](config Config[M]) *Channel[M] {
	c := &Channel[M]{Host: config.Loop, sender: newSender(&config), receiver: &receiver[M]{Config: &config, pauser: newPauser[M](config.Loop)}}
	host.HandleShared(config.Loop, c.receiver.handleFragment)
	host.Handle(config.Loop, c.receiver.handleReminder)
	host.Handle(config.Loop, c.sender.handleReceipt)
	host.Handle(config.Loop, c.sender.handlePause)
	host.Handle(config.Loop, c.sender.handleResume)
	host.Handle(config.Loop, func(from protocol.ValidatorID, request *Request[M]) error {
		c.sender.handleRequest(from, request)
		c.receiver.handleRequest(from, request)
		return nil
	})
	return c
}

// Register implements host.Host.
func (c *Channel[M]) Register(kind host.Kind, handler host.Handler) {
	if kind == getKind[M]() {
		c.receiver.handlePayload = handler
	}
	c.Host.Register(kind, handler)
}

// Send implements host.Host. If a message of the same slot was sent as fragments, peers receive that one
// again, at the cost of only the fragments that they lack.
func (c *Channel[M]) Send(message host.Message, peers ...protocol.ValidatorID) {
	if payload, isPayload := message.(M); isPayload {
		c.sender.sendMessage(payload, peers)
	} else {
		c.Host.Send(message, peers...)
	}
}

// ObserveQuorum takes the signers of a verified certificate, as evidence that they are live and fast.
func (c *Channel[M]) ObserveQuorum(committee *protocol.Committee, signers protocol.Bitmap) {
	c.sender.ranking.addQuorum(quorum{committee, signers})
}

// Pause asks origin to omit this validator for a while, like Participants.IsLagging but before any fragment is sent.
func (c *Channel[M]) Pause(origin protocol.ValidatorID) { c.receiver.pauser.sendPause(origin) }

// CancelPause asks origin to end a Pause before it expires. It sends nothing if there is none.
func (c *Channel[M]) CancelPause(origin protocol.ValidatorID) { c.receiver.pauser.sendResume(origin) }

// Omit acts as if recipient had sent a Pause.
func (c *Channel[M]) Omit(recipient protocol.ValidatorID) {
	_ = c.sender.handlePause(recipient, new(Pause[M]))
}

// Resume ends the pause of a recipient that must get this origin's next message.
func (c *Channel[M]) Resume(recipient protocol.ValidatorID) { delete(c.sender.pausedUntil, recipient) }

// ConfirmDelivery takes the slot of a message of this origin that a quorum has processed. The origin repairs it no further.
func (c *Channel[M]) ConfirmDelivery(slot Slot) { c.sender.confirmDelivery(slot) }

// IsReceiving reports whether the remaining fragments of a message of stream are likely to arrive soon.
func (c *Channel[M]) IsReceiving(stream uint16) bool { return c.receiver.isReceiving(stream) }

func (c *Config[M]) isCurrent(slot Slot) bool {
	participants, _ := c.FindParticipants(slot)
	return participants != nil && participants.IsCurrent
}
