package rootchain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// upgradePercent is the share of the seats that must signal a rule set. It is below 80, so a fifth has no veto.
const upgradePercent = 75

// Upgrade is the state of the changes of Rules. The previous release applies all of it, up to the block that activates.
type Upgrade struct {
	// Scheduled is the rule set that upgradePercent of the seats have signaled at each closing block since its notice began.
	Scheduled protocol.RuleSet
	// ActivationTime is the end of that notice. Scheduled takes effect at the first closing block from then on
	// that passes CheckUpgradeQuorums.
	ActivationTime protocol.Timestamp

	previous         protocol.RuleSet
	activationHeight protocol.RootHeight // Of the first state without previous.
}

// Code implements codec.Value.
func (u *Upgrade) Code(c *codec.Codec) {
	u.Scheduled.Code(c)
	codec.Uint(c, &u.ActivationTime)
	u.previous.Code(c)
	codec.Uint(c, &u.activationHeight)
}

// GetScheduledRules returns Upgrade.Scheduled.
func (s *State) GetScheduledRules() protocol.RuleSet { return s.Upgrade.Scheduled }

// checkHeaderRules compares the rules of header with those at its root height. That height is in the current or the
// previous epoch, because no term outlives a second one.
func checkHeaderRules(parent *State, header *protocol.ShardHeader) error {
	expected := parent.GetRuleSet()
	if header.RootHeight < parent.Upgrade.activationHeight {
		expected = parent.Upgrade.previous
	}
	if header.Rules != expected {
		return fmt.Errorf("rules are %v, expected %v", header.Rules, expected)
	}
	return nil
}

// getSupportedRules returns signal if it can succeed the rules of s, and otherwise none.
func getSupportedRules(s *State, signal protocol.RuleSet) protocol.RuleSet {
	if signal.Version != s.ProtocolVersion+1 || s.CheckSuccessor(signal) != nil {
		return protocol.RuleSet{}
	}
	return signal
}

// isSignalNew reports whether recordSignal would change m.
func isSignalNew(s *State, m *Membership, signal protocol.RuleSet) bool {
	return m.Signal != getSupportedRules(s, signal) || m.IsOutdated && signal.Version >= s.ProtocolVersion
}

// isLateWithdrawal reports whether signal, from version 5, ends a recorded one after the validator's heartbeat of this epoch.
func isLateWithdrawal(s *State, id protocol.ValidatorID, signal protocol.RuleSet) bool {
	recorded := s.Validators[id].Membership.Signal
	return s.ProtocolVersion >= protocol.Version5 && hasHeartbeatInEpoch(s, id) && recorded.Version > 0 && recorded != getSupportedRules(s, signal)
}

// IsHeartbeatReserved reports whether validator id should send no heartbeat, because the notice of version 5 may end in this epoch.
// Version 4 records only one in an epoch, and a return to the previous release needs it to withdraw the signal. No rule depends on it.
// If s stays behind now, the reservation ends after a quarter of a window. That leaves as long again before a release.
func IsHeartbeatReserved(s *State, id protocol.ValidatorID, now protocol.Timestamp) bool {
	if now.Sub(s.Timestamp) > time.Duration(s.Parameters.WindowEpochs)*s.Parameters.ShortEpochDuration/4 {
		return false
	}
	remainingNotice := s.Upgrade.ActivationTime.Sub(s.EpochStart)
	return s.Upgrade.Scheduled.Version == protocol.Version5 && remainingNotice > 0 && remainingNotice <= GetEpochDuration(s)+s.Parameters.ShortEpochDuration &&
		s.Validators[id].Membership.Status == Seated && !isHalfwayToRelease(s, id)
}

func recordSignal(s *State, m *Membership, signal protocol.RuleSet) {
	m.Signal, m.IsOutdated = getSupportedRules(s, signal), m.IsOutdated && signal.Version < s.ProtocolVersion
}

// SignalCount is the support of one rule set.
type SignalCount struct {
	Rules       protocol.RuleSet
	SignalCount int
	// RequiredCount is upgradePercent of the seats, rounded up.
	RequiredCount int
}

// CountSignals returns the rule set with the most signals of seated validators. Without any, it sets only RequiredCount.
func CountSignals(s *State) SignalCount {
	seated, counts := listSeated(s), map[protocol.RuleSet]int{}
	leading := SignalCount{RequiredCount: (len(seated)*upgradePercent + 99) / 100}
	for _, id := range seated {
		if signal := s.Validators[id].Membership.Signal; signal.Version > 0 && hasSignaled(s, id, signal) {
			if counts[signal]++; counts[signal] > leading.SignalCount {
				leading.Rules, leading.SignalCount = signal, counts[signal]
			}
		}
	}
	return leading
}

func hasSignaled(s *State, id protocol.ValidatorID, rules protocol.RuleSet) bool {
	return s.Validators[id].Membership.Signal == rules && !s.Validators[id].Penalty.IsActive()
}

// listStopped returns, from version 5, the validators that have missed the latest sample. It omits those that missed the last
// epoch's too and still send heartbeats: they are only slow, and would give a fifth a veto.
func listStopped(s *State) map[protocol.ValidatorID]bool {
	hasStopped := map[protocol.ValidatorID]bool{}
	if s.ProtocolVersion >= protocol.Version5 {
		for _, record := range s.ListOpenShards() {
			for _, id := range record.Absent {
				hasStopped[id] = s.Evidence.HasVoteInNewestEpoch(id) || !hasHeartbeatInEpoch(s, id)
			}
		}
	}
	return hasStopped
}

// CheckUpgradeQuorums returns an error if a committee of this epoch or the next one would lose its quorum when the validators
// without the scheduled rules stop. Those of this epoch must still finalize its end, and hand their shards over.
func CheckUpgradeQuorums(s *State) error {
	hasStopped := listStopped(s)
	isReady := func(id protocol.ValidatorID) bool { return hasSignaled(s, id, s.Upgrade.Scheduled) && !hasStopped[id] }
	check := func(name string, epoch protocol.Epoch, committee *protocol.Committee, getQuorum func(int) int) error {
		count := selectSeats(committee, isReady).Count()
		if quorum := getQuorum(committee.Size()); count < quorum {
			return fmt.Errorf("%d members of %s in epoch %d have signaled and run, and its quorum is %d", count, name, epoch, quorum)
		}
		return nil
	}
	var errs []error
	for _, a := range []*Assignment{s.Assignment, cmp.Or(s.NextAssignment, s.Assignment)} {
		errs = append(errs, check("the root", a.Epoch, a.Root, protocol.RootQuorum))
		for shard, committee := range a.Shards[:len(s.ListOpenShards())] {
			errs = append(errs, check(fmt.Sprint("committee ", shard), a.Epoch, committee, protocol.ShardQuorum))
		}
	}
	return cmp.Or(errs...)
}

// advanceUpgrade runs in a closing block before the next epoch opens, on a copy of the registry.
func advanceUpgrade(t *transition) {
	s := t.state
	switch u, support := &s.Upgrade, CountSignals(s); {
	case support.SignalCount < support.RequiredCount:
		u.Scheduled, u.ActivationTime = protocol.RuleSet{}, 0
	case support.Rules != u.Scheduled:
		u.Scheduled, u.ActivationTime = support.Rules, s.Timestamp.Add(s.Parameters.UpgradeNotice)
	case s.Timestamp >= u.ActivationTime && CheckUpgradeQuorums(s) == nil:
		activateRules(t, u.Scheduled)
	}
}

func activateRules(t *transition, rules protocol.RuleSet) {
	s := t.state
	for id := range s.Validators {
		m := &s.Validators[id].Membership
		m.Signal, m.IsOutdated = protocol.RuleSet{}, m.Signal.Version != rules.Version
	}
	s.Upgrade = Upgrade{previous: s.GetRuleSet(), activationHeight: s.Height}
	t.activatedVersion, rules.Version = rules.Version, s.ProtocolVersion
	s.SetRuleSet(rules)
}

// CountOutdated returns the number of seated validators that have not reported the current protocol version.
func CountOutdated(s *State) int {
	return len(slices.DeleteFunc(listSeated(s), func(id protocol.ValidatorID) bool { return !s.Validators[id].Membership.IsOutdated }))
}
