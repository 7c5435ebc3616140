package rootchain_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

func TestComputeForfeit(t *testing.T) {
	for _, test := range []struct {
		offenderCount, seatCount int
		bond, expected           protocol.Amount
	}{
		{0, 0, 1 << 20, 1024},
		{0, 0, 1000, 1},
		{0, 0, 0, 0},
		{2, 600, 1 << 20, 5243},
		{2, 4096, 1 << 20, 1024},
		{2, 100, 1000, 30},
		{2, 8, 1000, 375},
		{200, 600, 1000, 995},
		{protocol.CountRootForkSeats(600), 600, 1000, 1000},
		{2, 6, math.MaxUint64, 1 << 63},
	} {
		penalty := rootchain.Penalty{HasEquivocated: true, OffenderCount: test.offenderCount, SeatCount: test.seatCount}
		require.Equal(t, test.expected, penalty.ComputeForfeit(test.bond), "%+v", test)
	}
	require.Zero(t, new(rootchain.Penalty).ComputeForfeit(1000))
	require.EqualValues(t, 1000, (&rootchain.Penalty{IsBanned: true}).ComputeForfeit(1000))
}

// newPenaltyDriver has 2 shard committees of 20, and a root committee of 30.
func newPenaltyDriver(t *testing.T) membershipDriver {
	return newMembershipDriver(t, 40, 2, func(p *protocol.Parameters) { p.RootSize = 30 })
}

// newEquivocation names a shard that does not exist, as an offender may do to hide its committee.
func (d membershipDriver) newEquivocation(id protocol.ValidatorID) *rootchain.ShardConflict {
	block := protocol.BlockReference{Shard: protocol.ShardID(100 + id), Epoch: d.State.Epoch}
	first := d.signProposal(id, block)
	block.Hash[0]++
	return &rootchain.ShardConflict{Offender: id, First: first, Second: d.signProposal(id, block)}
}

func (d membershipDriver) commitEquivocations(ids ...protocol.ValidatorID) {
	for _, id := range ids {
		d.commitAction(d.newEquivocation(id))
	}
}

func (d membershipDriver) getForfeit(id protocol.ValidatorID) protocol.Amount {
	return d.State.Validators[id].Penalty.ComputeForfeit(testBond)
}

// collectRefunds closes epochs until ids have no bonds, and returns what each was paid when its bond ended.
func (d membershipDriver) collectRefunds(ids ...protocol.ValidatorID) []protocol.Amount {
	refunds := make([]protocol.Amount, len(ids))
	for range 30 {
		previous := d.State
		payouts := d.closeEpoch()
		for index, id := range ids {
			if previous.Validators[id].Membership.Bond > 0 && d.getMembership(id).Bond == 0 {
				refunds[index] = payouts[d.State.Validators[id].Identity]
			}
		}
	}
	for _, id := range ids {
		require.Zero(d.t, d.getMembership(id).Bond)
		require.False(d.t, d.hasSeat(id))
	}
	return refunds
}

func TestS13OneEquivocationCostsTheSeatAndAThousandthOfTheBond(t *testing.T) {
	longtest.SkipIfShort(t)
	d := newPenaltyDriver(t)
	d.commitEquivocations(7)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(7) })
	require.LessOrEqual(t, int(d.State.Epoch), d.State.Parameters.CohortCount+1)
	require.Equal(t, testBond, d.getMembership(7).Bond, "the forfeit precedes the end of the bond lock")
	require.False(t, rootchain.IsConnectionRefused(d.State, 7), "it cannot hand over its archive")
	d.State.Parameters.Bond *= 5 // The refund follows the amount that was paid.
	require.Equal(t, []protocol.Amount{testBond - 1}, d.collectRefunds(7))
	require.ErrorContains(t, d.State.CheckMembershipRequest(new(d.newRequest(7, nil))), "needs new keys")
}

func TestS13OverAThirdOfACommitteeForfeitsItsBonds(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, selectOffenders := range map[string]func(*rootchain.Assignment) []protocol.ValidatorID{
		"shard": func(a *rootchain.Assignment) []protocol.ValidatorID { return a.Shards[0].Members[:8] },
		"root": func(a *rootchain.Assignment) (ids []protocol.ValidatorID) { // 6 of a shard's 20 seats cost only 75%.
			for _, committee := range a.Shards {
				ids = append(ids, slices.DeleteFunc(slices.Clone(committee.Members), func(id protocol.ValidatorID) bool { return !a.Root.HasMember(id) })[:6]...)
			}
			return ids
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newPenaltyDriver(t)
			offenders := selectOffenders(d.State.Assignment)
			d.commitEquivocations(offenders...)
			for _, id := range offenders {
				require.Equal(t, testBond, d.getForfeit(id))
			}
			require.Equal(t, make([]protocol.Amount, len(offenders)), d.collectRefunds(offenders...))
		})
	}
}

// The first offender has left, and the last proof arrives in the last epoch that accepts it.
func TestS13ExitsAndLateProofsDoNotLowerAForfeit(t *testing.T) {
	longtest.SkipIfShort(t)
	d := newPenaltyDriver(t)
	members := d.State.Assignment.Shards[0].Members
	first := members[slices.IndexFunc(members, func(id protocol.ValidatorID) bool { return d.State.Validators[id].Cohort == 2 })]
	last := members[slices.IndexFunc(members, func(id protocol.ValidatorID) bool { return id != first })]
	proof := d.newEquivocation(last)
	d.commitRequest(first, setExit)
	d.commitRequest(last, setExit)
	d.commitEquivocations(first)
	d.closeEpochsUntil(func() bool { return int(d.State.Epoch) == d.State.Parameters.WindowEpochs })
	require.False(t, d.hasSeat(first))
	require.EqualValues(t, 1, d.getForfeit(first))
	d.commitAction(proof)
	require.Equal(t, []protocol.Amount{850, 850}, d.collectRefunds(first, last))
}

func TestS13OffensesAWindowApartAreIndependent(t *testing.T) {
	d := newPenaltyDriver(t)
	members := d.State.Assignment.Shards[0].Members
	d.commitEquivocations(members[0])
	d.closeEpochsUntil(func() bool { return !d.hasSeat(members[0]) })
	for range d.State.Parameters.WindowEpochs {
		d.closeEpoch()
	}
	d.commitEquivocations(members[1])
	require.Equal(t, []protocol.Amount{1, 1}, []protocol.Amount{d.getForfeit(members[0]), d.getForfeit(members[1])})
}

// The root records one equivocation of a validator, so an earlier one must not make a later collusion free.
func TestS13OffendersThatMeetInALaterCommitteeCountTogether(t *testing.T) {
	d, future := newPenaltyDriver(t), newPenaltyDriver(t)
	current, next := d.State.Assignment, func() *rootchain.Assignment { future.closeEpoch(); return future.State.Assignment }()
	members := next.Shards[0].Members
	stayer := members[slices.IndexFunc(members, func(id protocol.ValidatorID) bool {
		return current.Shards[0].HasMember(id) && !current.Root.HasMember(id)
	})]
	mover := members[slices.IndexFunc(members, current.Shards[1].HasMember)]
	d.commitEquivocations(stayer, mover)
	require.EqualValues(t, 1, d.getForfeit(stayer))
	d.closeEpoch()
	require.EqualValues(t, 150, d.getForfeit(stayer))
}

func TestS13RaisingAnothersForfeitCostsEachColluderAsMuch(t *testing.T) {
	d := newPenaltyDriver(t)
	members := d.State.Assignment.Shards[0].Members
	d.commitEquivocations(members[0])
	for count := 1; count <= len(members)/5; count++ {
		d.commitEquivocations(members[count])
		require.EqualValues(t, 150*count, d.getForfeit(members[0]))
		for _, colluder := range members[1 : count+1] {
			require.GreaterOrEqual(t, d.getForfeit(colluder), d.getForfeit(members[0]))
		}
	}
}

func TestS13ForgeryAfterAnEquivocationCostsTheWholeBond(t *testing.T) {
	d := newPenaltyDriver(t)
	d.commitEquivocations(7)
	d.banValidator(7)
	d.closeEpoch()
	require.Zero(t, d.getMembership(7).Bond)
	require.Zero(t, d.getMembership(7).Owed)
}

func TestS13EquivocatorWithoutASeatIsNeverAdmitted(t *testing.T) {
	d := newPenaltyDriver(t)
	joiner := d.joinValidator()
	d.commitEquivocations(joiner)
	d.closeEpoch()
	require.Equal(t, rootchain.Exited, d.getMembership(joiner).Status)
	require.Equal(t, []protocol.Amount{testBond - 1}, d.collectRefunds(joiner))
}
