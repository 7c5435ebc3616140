package beacon

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Subject identifies one threshold signature.
type Subject struct {
	Key          protocol.KeyNumber
	DealingCount int            // A complaint changes a key, but not its number.
	Epoch        protocol.Epoch // Whose seed is signed, or 0 for the key's confirmation.
}

// Share is a holder's part of a threshold signature, sent to a root leader.
type Share struct {
	Subject
	Signature crypto.BLSSignature
}

// Kind implements host.Message.
func (*Share) Kind() host.Kind { return host.KindBaseBeacon }

// Code implements codec.Value.
func (s *Share) Code(c *codec.Codec) {
	codec.Uint(c, &s.Key)
	codec.Uint(c, &s.DealingCount)
	codec.Uint(c, &s.Epoch)
	s.Signature.Code(c)
}

// Config holds the dependencies of a Beacon.
type Config struct {
	Loop         host.Host
	Network      protocol.NetworkID
	Signer       *voting.Signer
	SubmitAction func(rootchain.Action) error
	// ListRelays returns the current root leader and enough upcoming ones that one is honest.
	ListRelays func() []protocol.ValidatorID
}

func (c *Config) submit(action rootchain.Action) {
	if err := c.SubmitAction(action); err != nil {
		c.Loop.Logger().Debug("dropped a step of a key generation", "error", err)
	}
}

// Beacon releases one validator's shares and collects those of the other holders.
type Beacon struct {
	config             Config
	current, next      *holder        // Of the root state's Beacon and NextBeacon.
	seed, confirmation *round         // Nil while no such signature is outstanding.
	complaints         *complaintPool // Nil while no key takes complaints.
}

// New returns a beacon that is idle until ObserveFinal.
func New(config Config) *Beacon {
	b := &Beacon{config: config}
	host.Handle(config.Loop, b.handleShare)
	host.Handle(config.Loop, b.handleComplaints)
	return b
}

// ObserveFinal sends the outstanding shares to leaders. state must be final: a seed released before
// the block that freezes its scores is final could be used to steer them (S12, S14).
func (b *Beacon) ObserveFinal(state *rootchain.State, leaders []protocol.ValidatorID) {
	b.current, b.next = b.updateHolder(state, state.Beacon), b.updateHolder(state, state.NextBeacon)
	b.complaints = updateComplaintPool(b.complaints, &b.config, state)
	b.sendComplaints()
	previousSeed, previousConfirmation := b.seed, b.confirmation
	b.seed, b.confirmation = nil, nil
	if state.Beacon != nil && state.NextAssignment == nil {
		b.seed = b.continueRound(previousSeed, b.current, state.Epoch+1, leaders)
	}
	if rootchain.IsKeyConfirmationDue(state) {
		if !b.complaints.permitsConfirmation() {
			leaders = nil
		}
		b.confirmation = b.continueRound(previousConfirmation, b.next, 0, leaders)
	}
}

// ListComplaints returns the verified complaints that the final state lacks. A leader proposes them before other operations.
func (b *Beacon) ListComplaints() []*protocol.Operation {
	if b.complaints == nil {
		return nil
	}
	return b.complaints.listPending()
}

// ListConfirmations returns the confirmation that this leader has recovered, if any, for a block that extends parent.
// In the pool, forged operations could delay it.
func (b *Beacon) ListConfirmations(parent *rootchain.State) []*protocol.Operation {
	if r := b.confirmation; r != nil && r.signature != nil {
		return []*protocol.Operation{b.config.Signer.SignOperation(parent.NewOperation(r.getConfirmation()))}
	}
	return nil
}

func (b *Beacon) sendComplaints() {
	if b.complaints != nil {
		b.complaints.addOwnComplaints(b.next.complaints)
	}
}

func (b *Beacon) handleComplaints(from protocol.ValidatorID, message *Complaints) error {
	if b.complaints == nil {
		return nil
	}
	return b.complaints.importComplaints(from, message.Operations)
}

func (b *Beacon) updateHolder(state *rootchain.State, key *rootchain.BeaconKey) *holder {
	if key == nil {
		return nil
	}
	updated := &holder{config: &b.config, onComplaint: b.sendComplaints}
	for _, known := range []*holder{b.current, b.next} {
		if known != nil && known.key.Number == key.Number {
			updated = known
		}
	}
	updated.observeKey(state, key)
	return updated
}

func (b *Beacon) continueRound(r *round, h *holder, epoch protocol.Epoch, leaders []protocol.ValidatorID) *round {
	if subject := (Subject{h.key.Number, len(h.key.Dealings), epoch}); r == nil || r.subject != subject {
		r = &round{subject: subject, key: h.key, message: b.config.Network.BeaconMessage(epoch), received: protocol.NewBitmap(h.key.Holders.Size())}
		if epoch == 0 {
			r.message = b.config.Network.KeyConfirmationMessage(h.key.Number)
		}
	}
	if r.ownShare == nil {
		if keyShare, isHeld := h.computeKeyShare(); isHeld {
			r.ownShare = &Share{r.subject, keyShare.Sign(r.message)}
		}
	}
	if r.ownShare != nil {
		b.config.Loop.Send(r.ownShare, leaders...)
	}
	return r
}

// PollSeed returns the verified seed for a block that extends parent, or nil, and submits a key's
// confirmation once it is known. Only a leader that proposes calls it, and so pays for the recovery.
func (b *Beacon) PollSeed(parent *rootchain.State) *crypto.BLSSignature {
	if r := b.confirmation; r != nil {
		r.startRecovery(b.config.Loop, func() { b.config.submit(r.getConfirmation()) })
	}
	// A leader that has imported final blocks can still be in an earlier view, whose parent may precede the first key.
	r := b.seed
	if r == nil || parent.Beacon == nil || parent.NextAssignment != nil || parent.Epoch+1 != r.subject.Epoch || parent.Beacon.Number != r.subject.Key {
		return nil
	}
	r.startRecovery(b.config.Loop, func() {})
	return r.signature
}

// handleShare ignores another subject: one side lags, and holders resend after every block.
func (b *Beacon) handleShare(from protocol.ValidatorID, share *Share) error {
	for _, r := range []*round{b.seed, b.confirmation} {
		if r == nil || r.subject != share.Subject {
			continue
		}
		seat, isHolder := r.key.Holders.FindSeat(from)
		if !isHolder {
			return fmt.Errorf("validator %d holds no share of beacon key %d", from, share.Key)
		}
		if !r.received.Has(seat) {
			r.received.Set(seat)
			r.shares = append(r.shares, heldShare{seat: seat, signature: share.Signature})
		}
	}
	return nil
}
