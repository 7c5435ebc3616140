package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// upgradeDriver runs 20 validators in two committees.
type upgradeDriver struct {
	membershipDriver
	current, next protocol.RuleSet
}

func newUpgradeDriver(t *testing.T) upgradeDriver {
	d := upgradeDriver{membershipDriver: newMembershipDriver(t, 20, 2, func(p *protocol.Parameters) { p.UpgradeNotice = 10 * time.Second })}
	d.current, d.next = d.State.GetRuleSet(), d.State.GetRuleSet()
	d.next.Version, d.next.Bond = d.next.Version+1, 2*testBond
	return d
}

func listIDs(first, end protocol.ValidatorID) (ids []protocol.ValidatorID) {
	for id := first; id < end; id++ {
		ids = append(ids, id)
	}
	return ids
}

func (d upgradeDriver) newSignal(id protocol.ValidatorID, rules protocol.RuleSet) *rootchain.HeartbeatAction {
	action := d.newHeartbeat(id)
	action.Signal = rules
	action.Sign(d.State.Network, newOperatorKeys(int(id)).identity)
	return action
}

func (d upgradeDriver) commitSignals(rules protocol.RuleSet, ids ...protocol.ValidatorID) {
	for _, id := range ids {
		d.commitAction(d.newSignal(id, rules))
	}
}

func (d upgradeDriver) awaitActivation() {
	d.closeEpochsUntil(func() bool { return d.State.GetRuleSet() == d.next })
}

func TestS26AFifthCannotVetoAnUpgrade(t *testing.T) {
	d := newUpgradeDriver(t)
	other := d.next
	other.Bond--
	d.commitSignals(other, listIDs(16, 20)...)
	d.commitSignals(d.next, listIDs(0, 16)...)
	d.closeEpoch()
	activationTime := d.State.Upgrade.ActivationTime
	require.Equal(t, d.next, d.State.GetScheduledRules())
	d.runUntil(func() bool { return d.State.GetRuleSet() != d.current })
	require.Equal(t, d.next, d.State.GetRuleSet())
	require.GreaterOrEqual(t, d.State.Timestamp, activationTime)
	require.Equal(t, d.State.EpochStart, d.State.Timestamp)
}

func TestS26UpgradeNeedsThreeQuartersOfTheSeatsThroughoutItsNotice(t *testing.T) {
	d := newUpgradeDriver(t)
	d.commitSignals(d.next, listIDs(0, 14)...)
	joiner := d.joinValidator()
	d.commitRequest(joiner, setExit)
	d.closeEpoch()
	require.Zero(t, d.State.GetScheduledRules())

	d.closeEpochsUntil(func() bool { return d.State.CountValidators(rootchain.Seated) == 20 })
	d.commitSignals(d.next, 14)
	d.closeEpoch()
	firstTime := d.State.Upgrade.ActivationTime
	require.Positive(t, firstTime)
	d.commitSignals(d.current, 0)
	d.runEpochs(8)
	require.Equal(t, d.current, d.State.GetRuleSet())

	d.commitSignals(d.next, 0)
	d.closeEpoch()
	require.Equal(t, d.current, d.State.GetRuleSet(), "the notice starts again")
	require.Greater(t, d.State.Upgrade.ActivationTime, firstTime)
}

func TestS26ActivationWaitsForAQuorumOfEachCommittee(t *testing.T) {
	d := newUpgradeDriver(t)
	d.commitSignals(d.next, listIDs(0, 20)...)
	d.closeEpoch()
	d.isSeedWithheld = true
	d.runFor(d.State.Parameters.UpgradeNotice)
	d.commitSignals(d.current, d.State.Assignment.Shards[1].Members[:5]...)
	d.isSeedWithheld = false
	require.ErrorContains(t, rootchain.CheckUpgradeQuorums(d.State), "5 members of committee 1")
	d.closeEpoch()
	require.Equal(t, d.next, d.State.GetScheduledRules())
	d.awaitActivation() // The reshuffles spread the five.
	require.Equal(t, 5, rootchain.CountOutdated(d.State))
}

func TestS26SignalOfAnExcessivePriceIsNotRecorded(t *testing.T) {
	d := newUpgradeDriver(t)
	d.closeEpoch()
	d.next.Bond++
	require.Error(t, d.State.CheckSuccessor(d.next))
	require.False(t, rootchain.IsHeartbeatDue(d.State, 0, d.next))
}

func TestS26HeaderMustHaveTheRulesOfItsRootHeight(t *testing.T) {
	d := newUpgradeDriver(t)
	header := d.newNextHeader(0)
	header.Rules = d.next
	d.requireRefused(newHeaderBody(d.Certify(header)), "rules are")
	d.commitSignals(d.next, listIDs(0, 20)...)
	d.awaitActivation()
	header = d.newNextHeader(0)
	header.Rules = d.current
	d.requireRefused(newHeaderBody(d.Certify(header)), "rules are")
}

func TestS26EachBondReturnsAtTheAmountPaid(t *testing.T) {
	longtest.SkipIfShort(t)
	d := newUpgradeDriver(t)
	d.commitSignals(d.next, listIDs(0, 20)...)
	d.awaitActivation()
	d.closeEpoch()
	const joiner = 20
	keys := newOperatorKeys(joiner)
	d.VotingKeys = append(d.VotingKeys, keys.voting)
	header := d.newNextHeader(d.State.Slots.GetOwner(keys.identity.Public()))
	header.Treasury = header.Treasury.AddBlock([]protocol.Address{keys.identity.Public()}, d.next.Bond, nil)
	d.CommitHeaders(header)
	d.commitRequest(joiner, nil)
	d.commitRequest(joiner, setExit)
	d.commitRequest(3, setExit)
	require.Equal(t, []protocol.Amount{testBond, 2 * testBond}, d.collectRefunds(3, joiner))
}

func TestS26SignalOfAPenalizedValidatorDoesNotCount(t *testing.T) {
	d := newUpgradeDriver(t)
	d.commitSignals(d.next, 0, 1)
	require.Equal(t, 2, rootchain.CountSignals(d.State).SignalCount)
	d.State.Validators[0].Penalty.HasEquivocated = true
	require.Equal(t, 1, rootchain.CountSignals(d.State).SignalCount)
}

func (d upgradeDriver) withVersion4() upgradeDriver {
	d.membershipDriver = d.membershipDriver.withVersion4()
	d.current.Version, d.next.Version = protocol.FirstProtocolVersion, protocol.Version5
	return d
}

func TestS26SignalIsWithdrawnInTheEpochThatRecordedIt(t *testing.T) {
	d := newUpgradeDriver(t)
	other := d.next
	other.Bond--
	for id, signal := range []protocol.RuleSet{d.current, other} {
		id := protocol.ValidatorID(id)
		d.closeEpoch()
		d.commitSignals(d.next, id)
		require.False(t, rootchain.IsHeartbeatDue(d.State, id, d.next))
		d.commitSignals(signal, id)
		require.Zero(t, rootchain.CountSignals(d.State).SignalCount)
		for _, third := range []protocol.RuleSet{d.current, d.next, other} {
			d.requireRefused(d.newActionBody(d.newSignal(id, third)), "no heartbeat")
		}
	}

	d = d.withVersion4()
	d.commitSignals(d.next, 0)
	require.False(t, rootchain.IsHeartbeatDue(d.State, 0, d.current))
	d.activateNextVersion()
	d.current.Version, d.next.Version = protocol.Version5, protocol.Version5+1
	d.commitSignals(d.next, 0)
	require.True(t, rootchain.IsHeartbeatDue(d.State, 0, d.current))
}

// stopSignalers schedules an upgrade of 15 validators, stops 2 of them, and returns once a sample lacks those. The root's quorum is 14.
func (d upgradeDriver) stopSignalers() {
	d.commitSignals(d.next, listIDs(0, 15)...)
	d.closeEpoch()
	d.IsDown[0], d.IsDown[1], d.isSeedWithheld = true, true, true
	d.runFor(d.State.Parameters.UpgradeNotice)
	d.isSeedWithheld = false
}

func TestS26SignalOfAStoppedValidatorActivatesNothing(t *testing.T) {
	d := newUpgradeDriver(t)
	d.stopSignalers()
	require.ErrorContains(t, rootchain.CheckUpgradeQuorums(d.State), "13 members of the root")
	d.runEpochs(2)
	require.Equal(t, d.current, d.State.GetRuleSet())
	d.commitSignals(d.next, 0, 1) // They run, but are too slow to vote.
	d.closeEpoch()
	require.Equal(t, d.next, d.State.GetRuleSet())

	d = d.withVersion4()
	d.stopSignalers()
	d.closeEpoch()
	require.Equal(t, d.next, d.State.GetRuleSet())
}
