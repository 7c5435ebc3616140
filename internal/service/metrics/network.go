package metrics

import (
	"slices"

	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/query"
)

const millisPerSecond = 1000

// gauge derives one metric from a value of type T.
type gauge[T any] struct {
	description *prometheus.Desc
	getValue    func(T) float64
}

// networkCollector reports every committee as this validator's root state describes it.
type networkCollector struct {
	fetchHealth     func() (*query.Health, error)
	ready           *prometheus.Desc
	nodeGauges      []gauge[*query.Health]
	committeeGauges []gauge[*rootchain.ShardHealth]
}

// NewNetworkCollector returns a collector that calls fetchHealth at each scrape.
func NewNetworkCollector(fetchHealth func() (*query.Health, error)) prometheus.Collector {
	return &networkCollector{
		fetchHealth: fetchHealth, nodeGauges: slices.Concat(listNodeGauges(), listValidatorGauges(), listChangeGauges()), committeeGauges: listCommitteeGauges(),
		ready: prometheus.NewDesc("salvora_ready", "1 if GET /ready succeeds.", nil, nil),
	}
}

func listNodeGauges() (gauges []gauge[*query.Health]) {
	addGauge := func(name, help string, getValue func(*query.Health) float64) {
		gauges = append(gauges, gauge[*query.Health]{prometheus.NewDesc("salvora_"+name, help, nil, nil), getValue})
	}
	addGauge("worst_committee", "The committee with the worst condition, then the longest delay.",
		func(h *query.Health) float64 { return float64(h.Ranking[0].Shard) })
	addGauge("worst_committee_condition", "Its salvora_committee_condition, or 5 while the root state is stale.",
		func(h *query.Health) float64 { return float64(h.Ranking[0].Condition) })
	addGauge("light", "1 while this validator is too slow for the load of its shard, and casts no votes there.",
		func(h *query.Health) float64 {
			if h.IsLight {
				return 1
			}
			return 0
		})
	addGauge("epoch", "The current epoch.",
		func(h *query.Health) float64 { return float64(h.Root.Epoch) })
	addGauge("epoch_duration_seconds", "The least duration of the current epoch; lower during a repair.",
		func(h *query.Health) float64 { return rootchain.GetEpochDuration(h.Root).Seconds() })
	addGauge("root_height", "The height of the newest final root block.",
		func(h *query.Health) float64 { return float64(h.Root.Height) })
	addGauge("slot_moves", "Slot moves in progress.",
		func(h *query.Health) float64 { return float64(len(h.Root.Slots.Moves)) })
	return gauges
}

func listCommitteeGauges() (gauges []gauge[*rootchain.ShardHealth]) {
	addGauge := func(name, help string, getValue func(*rootchain.ShardHealth) float64) {
		description := prometheus.NewDesc("salvora_committee_"+name, help, []string{"committee"}, nil)
		gauges = append(gauges, gauge[*rootchain.ShardHealth]{description, getValue})
	}
	addGauge("condition", "0 healthy, 1 overloaded, 2 lagging, 3 slow, 4 stalled.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.Condition) })
	addGauge("head_age_seconds", "The age of the newest final block.",
		func(h *rootchain.ShardHealth) float64 { return h.HeadAge.Seconds() })
	addGauge("queued_payments", "Payments in the leader's queue.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.Load.QueuedPayments) })
	addGauge("queue_age_seconds", "The wait of the oldest queued transfer.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.Load.QueueAgeMillis) / millisPerSecond })
	addGauge("credit_backlog", "Final credits that the committee has not applied.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.CreditBacklog) })
	addGauge("credit_age_seconds", "A lower bound on the wait of the oldest of them.",
		func(h *rootchain.ShardHealth) float64 { return h.CreditAge.Seconds() })
	addGauge("refusals_per_second", "Transfers answered busy because of the leader's queue.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.Load.RefusalRate) })
	addGauge("commit_p99_seconds", "From arrival at the leader to finality, in its latest final block.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.Load.CommitP99Millis) / millisPerSecond })
	addGauge("certify_seconds", "From the latest certified proposal to its certificate.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.Load.CertifyMillis) / millisPerSecond })
	addGauge("block_limit_payments", "The leader's limit on the block size.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.Load.BlockLimit) })
	addGauge("quorum_capacity_bytes_per_second", "The probed capacity of the slowest member that a quorum needs; 0 if unknown.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.QuorumCapacity) * 1000 })
	addGauge("transfers_per_second", "The committed load.",
		func(h *rootchain.ShardHealth) float64 { return float64(h.Rate) / float64(rootchain.RateScale) })
	addGauge("hottest_slot_transfers_per_second", "The committed load of the hottest slot.", func(h *rootchain.ShardHealth) float64 {
		if len(h.HotSlots) == 0 {
			return 0
		}
		return float64(h.HotSlots[0].Rate) / float64(rootchain.RateScale)
	})
	return gauges
}

// Describe implements prometheus.Collector. Sending nothing makes the collector unchecked.
func (*networkCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. Without a root state, it reports only that the node is not ready.
// With a stale one, it omits the committees.
func (c *networkCollector) Collect(metrics chan<- prometheus.Metric) {
	health, err := c.fetchHealth()
	var readiness float64
	if err == nil && len(health.Problems) == 0 {
		readiness = 1
	}
	metrics <- prometheus.MustNewConstMetric(c.ready, prometheus.GaugeValue, readiness)
	if err != nil {
		return
	}
	for _, g := range c.nodeGauges {
		metrics <- prometheus.MustNewConstMetric(g.description, prometheus.GaugeValue, g.getValue(health))
	}
	if !health.IsCurrent {
		return
	}
	for _, committee := range health.Ranking {
		for _, g := range c.committeeGauges {
			metrics <- prometheus.MustNewConstMetric(g.description, prometheus.GaugeValue, g.getValue(&committee), strconv.Itoa(int(committee.Shard)))
		}
	}
}
