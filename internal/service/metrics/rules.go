package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// NewLatestVersion returns the gauge of the highest protocol version of release.
func NewLatestVersion(release protocol.Release) prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "salvora_latest_protocol_version", Help: "The highest protocol version that this executable runs."}
	return prometheus.NewGaugeFunc(options, func() float64 { return float64(release.GetLatestVersion()) })
}

// listChangeGauges describes the changes of the network's rules and size.
func listChangeGauges() (gauges []gauge[*query.Health]) {
	addGauge := func(name, help string, getValue func(*rootchain.State) float64) {
		gauges = append(gauges, gauge[*query.Health]{prometheus.NewDesc("salvora_"+name, help, nil, nil), func(h *query.Health) float64 { return getValue(h.Root) }})
	}
	addGauge("protocol_version", "The version of the current rules.",
		func(s *rootchain.State) float64 { return float64(s.ProtocolVersion) })
	addGauge("upgrade_signals", "Seats that have signaled the next rules.",
		func(s *rootchain.State) float64 { return float64(rootchain.CountSignals(s).SignalCount) })
	addGauge("scheduled_protocol_version", "The version whose activation is scheduled, or 0.",
		func(s *rootchain.State) float64 { return float64(s.Upgrade.Scheduled.Version) })
	addGauge("upgrade_activation_timestamp_seconds", "The earliest time of that activation, or 0.",
		func(s *rootchain.State) float64 { return float64(s.Upgrade.ActivationTime) / millisPerSecond })
	addGauge("outdated_seats", "Seats that have not reported the current version.",
		func(s *rootchain.State) float64 { return float64(rootchain.CountOutdated(s)) })
	addGauge("seats", "Seated validators.",
		func(s *rootchain.State) float64 { return float64(s.CountValidators(rootchain.Seated)) })
	addGauge("waiting_validators", "Validators that wait for a seat.",
		func(s *rootchain.State) float64 { return float64(s.CountValidators(rootchain.Waiting)) })
	addGauge("takeover_time_seconds", "For how long the limit on admissions keeps a party without seats below a third of them.",
		func(s *rootchain.State) float64 { return rootchain.ComputeTakeoverTime(s, 0).Seconds() })
	addGauge("committees", "Active committees.",
		func(s *rootchain.State) float64 { return float64(s.CountActiveShards()) })
	return gauges
}
