package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestFeesArePaidOutByWorkShare(t *testing.T) {
	const fees = protocol.Amount(1) << 62
	d := newMembershipDriver(t, 8, 1)
	d.runEpochs(4)
	d.IsDown[1] = true
	d.runEpochs(2)
	header := d.newNextHeader(0)
	header.Fees = fees
	d.CommitHeaders(header)
	joiner := d.joinValidator()
	payouts := d.closeEpoch()

	validators := d.State.Validators
	require.NotContains(t, payouts, validators[joiner].Identity)
	require.Less(t, validators[1].WorkShare, validators[0].WorkShare)
	require.InEpsilon(t, float64(validators[1].WorkShare)/float64(validators[0].WorkShare),
		float64(payouts[validators[1].Identity])/float64(payouts[validators[0].Identity]), 1e-9)
	require.Less(t, d.State.RewardPool, protocol.Amount(8))
}

func TestUnclaimedDepositsAreRefunded(t *testing.T) {
	d := newMembershipDriver(t, 8, 2)
	payer := d.State.Validators[d.joinValidator()].Identity
	shard := d.commitDeposit(payer) // A second one, which no join can claim.
	for range rootchain.DepositEpochs {
		require.Empty(t, d.closeEpoch())
	}
	require.Equal(t, map[protocol.Address]protocol.Amount{payer: testBond}, d.closeEpoch())

	const depositCount = 300 // More than the table holds.
	for range depositCount {
		d.commitDeposit(payer)
	}
	d.closeEpochsUntil(func() bool { return d.State.SumTreasury() == 9*testBond })
	require.Equal(t, (1+depositCount)*testBond, d.State.GetHead(shard).Treasury.PaidOut)
}

func TestS27RetiringShardRefusesDepositsBeforeARefundPinsASlot(t *testing.T) {
	d := newMembershipDriver(t, 8, 2)
	var payer protocol.Address
	for index := uint64(0); index == 0 || d.State.Slots.GetOwner(payer) != 1; index++ {
		payer = protocol.DeriveDevelopmentKey(index).Public()
	}
	for range 200 {
		d.commitDeposit(payer)
	}
	require.True(t, d.State.IsAcceptingDeposits(1))
	retiring := *d.State
	retiring.ShardPlan.Phase = rootchain.PhaseEmptying
	require.Equal(t, []bool{true, false}, []bool{retiring.IsAcceptingDeposits(0), retiring.IsAcceptingDeposits(1)})
	require.Empty(t, retiring.ListPayoutSlots(1))
}

func TestS9PayoutsApplyExactlyOnce(t *testing.T) {
	d := newMembershipDriver(t, 8, 1)
	d.banValidator(1)
	require.Len(t, d.closeEpoch(), 7)
	for _, test := range []struct {
		edit  func(*protocol.TreasuryFlow)
		cause string
	}{
		{func(f *protocol.TreasuryFlow) { f.PayoutCursor++ }, "with 7 payouts queued"},
		{func(f *protocol.TreasuryFlow) { f.PayoutCursor-- }, "treasury flow"},
		{func(f *protocol.TreasuryFlow) { f.PaidOut++ }, "treasury flow"},
		{func(f *protocol.TreasuryFlow) { f.Depositors = make([]protocol.Address, 1) }, "treasury flow"},
	} {
		header := d.newNextHeader(0)
		test.edit(&header.Treasury)
		d.requireRefused(newHeaderBody(d.Certify(header)), test.cause)
	}
	d.CommitHeaders(d.newNextHeader(0))
	require.Empty(t, d.State.GetPayouts(0, 0))
	header := d.newNextHeader(0)
	header.Treasury = protocol.TreasuryFlow{}
	d.requireRefused(newHeaderBody(d.Certify(header)), "moves from 7 to 0")
}

func TestS15HeartbeatsEarnNoReward(t *testing.T) {
	const slow, absent = 1, 2
	d := newMembershipDriver(t, 20, 1)
	d.runEpochs(3)
	d.IsDown[slow], d.IsDown[absent] = true, true
	for range 3 {
		d.runUntil(func() bool { return rootchain.IsHeartbeatDue(d.State, slow, protocol.RuleSet{}) })
		d.commitAction(d.newHeartbeat(slow))
		require.False(t, rootchain.IsHeartbeatDue(d.State, slow, protocol.RuleSet{}), "the root records one heartbeat in each epoch")
		d.runEpochs(1)
	}
	header := d.newNextHeader(0)
	header.Fees = 1 << 30
	d.CommitHeaders(header)
	payouts, validators := d.closeEpoch(), d.State.Validators
	require.Equal(t, []protocol.ValidatorID{slow, absent}, d.listUnderperformers())
	require.Equal(t, payouts[validators[absent].Identity], payouts[validators[slow].Identity])
	require.Less(t, payouts[validators[slow].Identity], payouts[validators[0].Identity]*2/3)
}

func TestCumulativeFeesWrapAround(t *testing.T) {
	const fee = 1 << 40
	network := newNetwork(8, 1)
	network.Genesis.Parameters.Fee = fee
	d := newDriver(t, network)
	header := d.newNextHeader(0)
	header.Fees = protocol.MaxAmount - 1
	d.CommitHeaders(header)
	pool, next := d.State.RewardPool, d.newNextHeader(0)
	next.Fees += fee
	d.CommitHeaders(next)
	require.EqualValues(t, fee, d.State.RewardPool-pool)
}
