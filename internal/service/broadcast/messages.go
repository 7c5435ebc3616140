package broadcast

import (
	"crypto/ed25519"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Offsets from the kind of the payload, which must be the first of its base. So they have its priority.
const (
	offsetFragment host.Kind = 0x18 + iota
	offsetReminder
	offsetRequest
	offsetReceipt
	offsetPause
	offsetResume
)

func getKind[M host.Message]() host.Kind {
	var message M
	return message.Kind()
}

// Slot identifies one message of a Channel: by shard, term and height, or by root epoch and view.
type Slot struct {
	Stream         uint16
	Term, Sequence uint64
}

// Code implements codec.Value.
func (s *Slot) Code(c *codec.Codec) {
	codec.Uint(c, &s.Stream)
	codec.Uint(c, &s.Term)
	codec.Uint(c, &s.Sequence)
}

// Manifest is an origin's signed commitment to the fragments of a message of type M.
type Manifest[M host.Message] struct {
	Slot       Slot
	Commitment erasure.Commitment
	SendTime   time.Duration // On the origin's monotonic clock.
	Signature  [ed25519.SignatureSize]byte
}

// Code implements codec.Value.
func (m *Manifest[M]) Code(c *codec.Codec) {
	m.Slot.Code(c)
	m.Commitment.Code(c)
	codec.Uint(c, &m.SendTime)
	c.Fixed(m.Signature[:])
}

func (m *Manifest[M]) encodeStatement() []byte {
	unsigned := *m
	clear(unsigned.Signature[:])
	return codec.Append([]byte{byte(getKind[M]())}, &unsigned)
}

// Fragment carries a part of a message.
type Fragment[M host.Message] struct {
	Manifest Manifest[M]
	Part     erasure.Fragment
	// ForwardTo, in a message from the origin, lists the validators to which the recipient relays the fragment.
	ForwardTo []protocol.ValidatorID
}

// Kind implements host.Message.
func (*Fragment[M]) Kind() host.Kind { return getKind[M]() + offsetFragment }

// Code implements codec.Value.
func (f *Fragment[M]) Code(c *codec.Codec) {
	f.Manifest.Code(c)
	f.Part.Code(c)
	codec.UintList(c, &f.ForwardTo, 2*protocol.MaxCommitteeSize)
}

// Reminder is an origin's retransmission. The recipient handles the message again, or requests what it lacks.
type Reminder[M host.Message] struct{ Manifest[M] }

// Kind implements host.Message.
func (*Reminder[M]) Kind() host.Kind { return getKind[M]() + offsetReminder }

// Inventory lists fragments of one slot.
type Inventory struct {
	Slot Slot
	Held erasure.IndexSet
}

// Code implements codec.Value.
func (i *Inventory) Code(c *codec.Codec) {
	i.Slot.Code(c)
	codec.Uint(c, &i.Held)
}

// Request asks for fragments other than those listed.
type Request[M host.Message] struct{ Inventory }

// Kind implements host.Message.
func (*Request[M]) Kind() host.Kind { return getKind[M]() + offsetRequest }

// Receipt tells an origin which relayed fragments the sender decoded from.
type Receipt[M host.Message] struct{ Inventory }

// Kind implements host.Message.
func (*Receipt[M]) Kind() host.Kind { return getKind[M]() + offsetReceipt }

// Pause asks an origin to omit the sender from first transmissions for a while.
type Pause[M host.Message] struct {
	// LateSendTime is the Manifest.SendTime of a message that has just arrived late, or 0 if the sender is catching up.
	LateSendTime time.Duration
}

// Kind implements host.Message.
func (*Pause[M]) Kind() host.Kind { return getKind[M]() + offsetPause }

// Code implements codec.Value.
func (p *Pause[M]) Code(c *codec.Codec) { codec.Uint(c, &p.LateSendTime) }

// Resume ends the Pause of a sender that has caught up.
type Resume[M host.Message] struct{}

// Kind implements host.Message.
func (*Resume[M]) Kind() host.Kind { return getKind[M]() + offsetResume }

// Code implements codec.Value.
func (*Resume[M]) Code(*codec.Codec) {}
