package rootchain

import (
	"math/bits"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// minForfeitDivisor gives the share of its bond that the only offender of a committee forfeits.
	minForfeitDivisor = 1024
	// correlationFactor makes a third of a committee's seats, which a fork of the root needs, forfeit their whole bonds.
	correlationFactor = 3
	// maxRecentCommittees bounds State.recentCommittees.
	maxRecentCommittees = (protocol.MaxWindowEpochs + 1) * (protocol.MaxShards + 1)
)

// Penalty is the consequence of a validator's proven misbehavior.
type Penalty struct {
	// Timestamp is that of the root block that recorded the latest proof.
	Timestamp      protocol.Timestamp
	IsBanned       bool // For a forgery or a false key share.
	HasEquivocated bool
	// OffenderCount of SeatCount members have a penalty, in that committee of this validator which gives the largest
	// forfeit. Both are 0 while it is the only offender in each.
	OffenderCount, SeatCount int
}

// Code implements codec.Value.
func (p *Penalty) Code(c *codec.Codec) {
	codec.Uint(c, &p.Timestamp)
	c.Bool(&p.IsBanned)
	c.Bool(&p.HasEquivocated)
	codec.Uint(c, &p.OffenderCount)
	codec.Uint(c, &p.SeatCount)
}

// IsActive reports whether the validator has no trust, is passed over as a leader, and loses its seat. That is permanent.
func (p *Penalty) IsActive() bool { return p.IsBanned || p.HasEquivocated }

// ComputeForfeit returns the part of bond that the validator loses, rounded up. For k offenders among n seats, an
// equivocation costs min(1, max(1/1024, 3(k-1)/n)). Later proofs can raise k, but none after the bond lock has ended.
func (p *Penalty) ComputeForfeit(bond protocol.Amount) protocol.Amount {
	switch weight := correlationFactor * (p.OffenderCount - 1); {
	case !p.IsActive():
		return 0
	case p.IsBanned || weight >= p.SeatCount:
		return bond
	case weight*minForfeitDivisor <= p.SeatCount:
		return computeFraction(bond, 1, minForfeitDivisor)
	default:
		return computeFraction(bond, weight, p.SeatCount)
	}
}

// computeFraction returns amount * numerator / denominator, rounded up. numerator must be below denominator.
func computeFraction(amount protocol.Amount, numerator, denominator int) protocol.Amount {
	high, low := bits.Mul64(uint64(amount), uint64(numerator))
	quotient, remainder := bits.Div64(high, low, uint64(denominator))
	return protocol.Amount(quotient + min(remainder, 1))
}

// recentCommittee is a shard or root committee of an epoch for which the root still accepts proofs.
type recentCommittee struct {
	epoch   protocol.Epoch
	members []protocol.ValidatorID // Sorted.
}

// Code implements codec.Value.
func (r *recentCommittee) Code(c *codec.Codec) {
	codec.Uint(c, &r.epoch)
	codec.UintList(c, &r.members, protocol.MaxCommitteeSize)
}

// recordCommittees runs when s.Epoch opens, on a copy of the registry. It counts the offenders of the new committees,
// because they keep their seats until their cohort moves, and the root records no second equivocation of theirs.
func recordCommittees(s *State) {
	s.recentCommittees = slices.DeleteFunc(slices.Clone(s.recentCommittees), func(committee recentCommittee) bool {
		return s.Epoch-committee.epoch > protocol.Epoch(s.Parameters.WindowEpochs)
	})
	for _, committee := range append(slices.Clip(s.Assignment.Shards), s.Assignment.Root) {
		if committee.Size() == 0 {
			continue
		}
		s.recentCommittees = append(s.recentCommittees, recentCommittee{s.Epoch, committee.Members})
		countOffenders(s, committee.Members)
	}
}

// countOffenders raises the forfeits of the offenders among members, on a copy of the registry. It ignores the committee
// that a proof names, because an offender chooses its first proof. Whoever raises another's forfeit pays that share too.
func countOffenders(s *State, members []protocol.ValidatorID) {
	var penalties []*Penalty
	for _, id := range members {
		if penalty := &s.Validators[id].Penalty; penalty.IsActive() {
			penalties = append(penalties, penalty)
		}
	}
	for _, p := range penalties {
		if (len(penalties)-1)*max(p.SeatCount, 1) > max(p.OffenderCount-1, 0)*len(members) {
			p.OffenderCount, p.SeatCount = len(penalties), len(members)
		}
	}
}
