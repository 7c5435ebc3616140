package export

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// Validator is an entry of a stopped network's registry.
type Validator struct {
	protocol.ValidatorInfo
	Bond, Owed protocol.Amount
	// Forfeit is the part of Bond that an equivocation costs. Such a validator is neither seated nor released.
	Forfeit protocol.Amount
	// IsReleased includes a released validator that waits to return. One that waits for its first seat is neither
	// seated nor released, because a migration must not bypass the limit on admissions (S13).
	IsSeated, IsReleased      bool
	IsExitRequested, IsBanned bool
}

// GetParameters returns the parameters of the genesis that continues the ledger.
func (m *Manifest) GetParameters() protocol.Parameters {
	shape := m.Shape
	shape.RootSize = min(shape.RootSize, len(m.Validators))
	parameters := shape.GetParameters(len(m.Validators))
	parameters.Development = m.IsDevelopment
	return parameters
}

// settleRegistry selects the validators that continue, and returns the payouts of what the treasury owes.
func (l *Ledger) settleRegistry(registry []Validator) (payouts []protocol.Payment) {
	hasSeat := l.selectSeats(registry)
	var seatedBonds, releasedBonds []protocol.Amount
	for _, v := range registry {
		switch {
		case v.IsBanned:
			l.RewardPool, l.Membership.Banned = l.RewardPool+v.Bond, append(l.Membership.Banned, v.ValidatorInfo)
		case hasSeat[v.Identity]:
			if v.IsExitRequested {
				l.Membership.Exiting = append(l.Membership.Exiting, protocol.ValidatorID(len(l.Validators)))
			}
			l.Validators, seatedBonds = append(l.Validators, v.ValidatorInfo), append(seatedBonds, v.Bond)
		case v.IsReleased && !v.IsExitRequested:
			l.Membership.Released, releasedBonds = append(l.Membership.Released, v.ValidatorInfo), append(releasedBonds, v.Bond)
		default:
			l.RewardPool, v.Owed = l.RewardPool+v.Forfeit, v.Owed+v.Bond-v.Forfeit
		}
		if v.Owed > 0 {
			payouts = append(payouts, protocol.Payment{Payee: v.GetOwner(), Amount: v.Owed})
		}
	}
	if bonds := slices.Concat(seatedBonds, releasedBonds); slices.ContainsFunc(bonds, func(bond protocol.Amount) bool { return bond != l.Shape.Bond }) {
		l.Membership.Bonds = bonds
	}
	return payouts
}

// selectSeats returns the seated validators, with the exiting ones: the network may need their votes, and only the
// running root can tell. Where a genesis needs more, it adds released ones, those with a peer address first.
// It adds as few as possible, because they may be dead.
func (m Manifest) selectSeats(registry []Validator) map[protocol.Address]bool {
	var released, outboundOnly []protocol.ValidatorInfo
	for _, v := range registry {
		switch {
		case v.IsBanned || !v.IsSeated && (!v.IsReleased || v.IsExitRequested):
		case v.IsSeated:
			m.Validators = append(m.Validators, v.ValidatorInfo)
		case v.PeerAddress == "":
			outboundOnly = append(outboundOnly, v.ValidatorInfo)
		default:
			released = append(released, v.ValidatorInfo)
		}
	}
	selected, candidates := m.Validators, slices.Concat(m.Validators, released, outboundOnly)
	for count := len(selected); count <= len(candidates); count++ {
		if m.Validators = candidates[:count]; protocol.CheckSuccessorSeats(m.GetParameters(), m.Validators) == nil {
			selected = m.Validators
			break
		}
	}
	hasSeat := map[protocol.Address]bool{}
	for _, v := range selected {
		hasSeat[v.Identity] = true
	}
	return hasSeat
}

// RemoveValidators takes the seats of identities away, and refunds their bonds to their owners.
func (l *Ledger) RemoveValidators(identities []protocol.Address) error {
	var refunds []protocol.Payment
	for _, identity := range identities {
		refund, err := l.removeSeat(identity)
		if err != nil {
			return err
		}
		refunds = append(refunds, refund)
	}
	l.applyCredits(refunds)
	return nil
}

func (l *Ledger) removeSeat(identity protocol.Address) (refund protocol.Payment, err error) {
	index := slices.IndexFunc(l.Validators, func(v protocol.ValidatorInfo) bool { return v.Identity == identity })
	if index < 0 {
		return refund, fmt.Errorf("none of the %d seated validators has identity %s", len(l.Validators), identity)
	}
	refund = protocol.Payment{Payee: l.Validators[index].GetOwner(), Amount: l.Shape.Bond}
	if bonds := l.Membership.Bonds; index < len(bonds) {
		refund.Amount = bonds[index]
		l.Membership.Bonds = slices.Delete(bonds, index, index+1)
	}
	var exiting []protocol.ValidatorID
	for _, id := range l.Membership.Exiting {
		if int(id) < index {
			exiting = append(exiting, id)
		} else if int(id) > index {
			exiting = append(exiting, id-1)
		}
	}
	l.Validators, l.Membership.Exiting = slices.Delete(l.Validators, index, index+1), exiting
	return refund, nil
}
