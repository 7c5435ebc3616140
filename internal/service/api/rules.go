package api

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// describeRules returns nil for the zero value.
func describeRules(rules protocol.RuleSet) *salvorav1.RuleSet {
	if rules.Version == 0 {
		return nil
	}
	return &salvorav1.RuleSet{Version: uint32(rules.Version), Fee: rules.Fee.String(), AccountPrice: rules.AccountPrice.String(), Bond: rules.Bond.String()}
}

func describeUpgrade(root *rootchain.State, release protocol.Release) *salvorav1.UpgradeStatus {
	support := rootchain.CountSignals(root)
	status := &salvorav1.UpgradeStatus{
		Rules: describeRules(root.GetRuleSet()), LatestVersion: uint32(release.GetLatestVersion()),
		SignaledRules: describeRules(support.Rules), SignalCount: uint32(support.SignalCount), RequiredSignalCount: uint32(support.RequiredCount),
		ScheduledRules: describeRules(root.Upgrade.Scheduled), ActivationTimeMs: uint64(root.Upgrade.ActivationTime),
		OutdatedCount: uint32(rootchain.CountOutdated(root)),
	}
	if status.GetScheduledRules() != nil {
		if err := rootchain.CheckUpgradeQuorums(root); err != nil {
			status.ActivationWait = err.Error()
		}
	}
	return status
}

func describeSeats(root *rootchain.State) *salvorav1.SeatStatus {
	return &salvorav1.SeatStatus{
		SeatCount: uint32(root.CountValidators(rootchain.Seated)), WaitingCount: uint32(root.CountValidators(rootchain.Waiting)),
		AdmissionIntervalMs:     uint64(root.Parameters.AdmissionInterval.Milliseconds()),
		TakeoverTimeMs:          uint64(rootchain.ComputeTakeoverTime(root, 0).Milliseconds()),
		TakeoverTimeFromFifthMs: uint64(rootchain.ComputeTakeoverTime(root, protocol.AssumedAttackerShare).Milliseconds()),
		CommitteeCount:          uint32(root.CountActiveShards()), MaxCommitteeCount: uint32(root.Parameters.ShardCount), CommitteeSize: uint32(root.Parameters.CommitteeSize),
		CommitteeChange: rootchain.DescribeShardPlan(root),
	}
}
