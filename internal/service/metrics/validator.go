package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// listValidatorGauges describes this validator's own entry in the registry.
func listValidatorGauges() (gauges []gauge[*query.Health]) {
	addGauge := func(name, help string, getValue func(*rootchain.State, protocol.ValidatorID) float64) {
		description := prometheus.NewDesc("salvora_validator_"+name, help, nil, nil)
		gauges = append(gauges, gauge[*query.Health]{description, func(h *query.Health) float64 {
			if int(h.Self) >= len(h.Root.Validators) { // A new validator replays root states from before its registration.
				return 0
			}
			return getValue(h.Root, h.Self)
		}})
	}
	addGauge("trust_ratio", "This validator's trust, from 0 to 1. Only a proof of misbehavior lowers it.",
		func(s *rootchain.State, id protocol.ValidatorID) float64 {
			return float64(s.Validators[id].Trust) / float64(reputation.MaxTrust)
		})
	addGauge("work_share_ratio", "The share of its duties that it performed in time. Its rewards are proportional to it.",
		func(s *rootchain.State, id protocol.ValidatorID) float64 {
			return float64(s.Validators[id].WorkShare) / float64(reputation.MaxTrust)
		})
	addGauge("missed_vote_ratio", "The share of the scoring window's sample blocks that lack its vote.",
		func(s *rootchain.State, id protocol.ValidatorID) float64 {
			evidence := s.Evidence.GetEvidence(id)
			return float64(evidence.Samples-evidence.Votes) / float64(max(evidence.Samples, 1))
		})
	addGauge("capacity_bytes_per_second", "Its capacity score.",
		func(s *rootchain.State, id protocol.ValidatorID) float64 {
			return float64(s.Validators[id].Capacity) * 1000
		})
	addGauge("bond_units", "Its locked bond.",
		func(s *rootchain.State, id protocol.ValidatorID) float64 {
			return float64(s.Validators[id].Membership.Bond)
		})
	addGauge("earned_units", "The sum of its rewards, which go to its owner.",
		func(s *rootchain.State, id protocol.ValidatorID) float64 {
			return float64(s.Validators[id].Membership.Earned)
		})
	addGauge("signaled_protocol_version", "The next version that the root chain has recorded for it, or 0.",
		func(s *rootchain.State, id protocol.ValidatorID) float64 {
			return float64(s.Validators[id].Membership.Signal.Version)
		})
	addGauge("seated", "1 if it has a seat in the current epoch, without which it earns nothing.",
		func(s *rootchain.State, id protocol.ValidatorID) float64 {
			if _, hasSeat := s.Assignment.FindShard(id); hasSeat {
				return 1
			}
			return 0
		})
	return gauges
}

// Earnings counts the treasury's payouts to the owner of one validator.
type Earnings struct {
	self     protocol.ValidatorID
	total    prometheus.Counter
	previous *rootchain.State
}

// NewEarnings registers the counter for the owner of self.
func NewEarnings(registry prometheus.Registerer, self protocol.ValidatorID) *Earnings {
	options := prometheus.CounterOpts{Name: "salvora_validator_payout_units_total", Help: "Rewards and returned bonds of its owner in the root blocks that this process has applied."}
	return &Earnings{self: self, total: promauto.With(registry).NewCounter(options)}
}

// ObserveState counts the payouts that were queued since the previous call. Calls must not be concurrent.
func (e *Earnings) ObserveState(state *rootchain.State) {
	previous := e.previous
	if e.previous = state; previous == nil || int(e.self) >= len(state.Validators) {
		return
	}
	for index, record := range state.Shards {
		shard, cursor := protocol.ShardID(index), previous.Shards[index].Head.Treasury.PayoutCursor
		countedEnd := cursor + protocol.Position(len(previous.GetPayouts(shard, cursor)))
		for _, payout := range state.GetPayouts(shard, max(countedEnd, record.Head.Treasury.PayoutCursor)) {
			if payout.Payee == state.Validators[e.self].GetOwner() {
				e.total.Add(float64(payout.Amount))
			}
		}
	}
}
