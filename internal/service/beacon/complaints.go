package beacon

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Complaints holds the signed key complaints that its sender's final state lacks.
type Complaints struct{ Operations []*protocol.Operation }

// Kind implements host.Message.
func (*Complaints) Kind() host.Kind { return host.KindBaseBeacon + 1 }

// Code implements codec.Value.
func (m *Complaints) Code(c *codec.Codec) { codec.PointerList(c, &m.Operations, crypto.MaxShareCount) }

// complaintPool exchanges the complaints about one unconfirmed key outside the root chain, and blocks the key's
// confirmation until they are recorded. Root leaders that omit complaints thus only delay the key (S14).
type complaintPool struct {
	config *Config
	state  *rootchain.State
	// pending holds one verified complaint for each accused dealer.
	pending map[protocol.ValidatorID]*protocol.Operation
	// invalidSenders limits each sender to one failed check.
	invalidSenders map[protocol.ValidatorID]bool
	// waitStartTime is the local time at which the last dealing was seen as final, or a pending complaint became invalid.
	waitStartTime time.Duration
}

// updateComplaintPool returns the pool for the NextBeacon of state, or nil if no key takes complaints.
func updateComplaintPool(p *complaintPool, config *Config, state *rootchain.State) *complaintPool {
	key := state.NextBeacon
	if key == nil || key.IsConfirmed {
		return nil
	}
	if p == nil || p.state.NextBeacon.Number != key.Number {
		p = &complaintPool{config: config, pending: map[protocol.ValidatorID]*protocol.Operation{}, invalidSenders: map[protocol.ValidatorID]bool{}}
	}
	if p.state == nil || !p.state.NextBeacon.IsDealt {
		p.waitStartTime = config.Loop.Elapsed()
	}
	p.state = state
	maps.DeleteFunc(p.pending, func(dealer protocol.ValidatorID, operation *protocol.Operation) bool {
		_, isPending := state.FindAccusedDealer(operation)
		if !isPending && slices.Contains(key.Dealers, dealer) {
			// The complaint has expired, or its sender is banned. It may have displaced an honest holder's.
			p.waitStartTime = config.Loop.Elapsed()
		}
		return !isPending
	})
	return p
}

// permitsConfirmation also waits by the local clock, because a root leader can advance the root's clock.
func (p *complaintPool) permitsConfirmation() bool {
	return len(p.pending) == 0 && p.config.Loop.Elapsed()-p.waitStartTime >= rootchain.GetComplaintDuration(p.state)/2
}

// addOwnComplaints signs those of complaints that still apply, and sends all pending ones.
func (p *complaintPool) addOwnComplaints(complaints []*rootchain.KeyComplaint) {
	key := p.state.NextBeacon
	for _, complaint := range complaints {
		if slices.Contains(key.Dealers, complaint.Dealer) && p.pending[complaint.Dealer] == nil {
			p.pending[complaint.Dealer] = p.config.Signer.SignOperation(p.state.NewOperation(complaint))
		}
	}
	p.sendPending()
}

// importComplaints ignores a sender that is neither a holder nor a relay: one side may have an old list of relays.
func (p *complaintPool) importComplaints(from protocol.ValidatorID, operations []*protocol.Operation) error {
	if p.invalidSenders[from] || !p.state.NextBeacon.Holders.HasMember(from) && !slices.Contains(p.config.ListRelays(), from) {
		return nil
	}
	knownCount := len(p.pending)
	for _, operation := range operations {
		dealer, isPending := p.state.FindAccusedDealer(operation)
		if !isPending || p.pending[dealer] != nil {
			continue
		}
		if err := p.state.VerifySignatures(p.config.Signer.BLS(), &protocol.RootBody{Operations: []*protocol.Operation{operation}}); err != nil {
			p.invalidSenders[from] = true
			return fmt.Errorf("complaint about dealer %d from validator %d: %w", dealer, from, err)
		}
		p.pending[dealer] = operation
	}
	if len(p.pending) > knownCount {
		p.sendPending()
	}
	return nil
}

func (p *complaintPool) listPending() (operations []*protocol.Operation) {
	for _, dealer := range slices.Sorted(maps.Keys(p.pending)) {
		operations = append(operations, p.pending[dealer])
	}
	return operations
}

// sendPending includes the complaints of other holders. A faulty holder could otherwise block the key with a
// complaint that it hides from the leaders.
func (p *complaintPool) sendPending() {
	if len(p.pending) == 0 {
		return
	}
	recipients := p.config.ListRelays()
	if slices.Contains(recipients, p.config.Signer.ID()) {
		recipients = p.state.NextBeacon.Holders.Members
	}
	p.config.Loop.Send(&Complaints{p.listPending()}, recipients...)
}
