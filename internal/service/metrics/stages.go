package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/salvora/salvora/internal/service/shard"
)

// NewStageObserver returns a function that records the duration of one stage of a block that this validator has led.
func NewStageObserver(registry prometheus.Registerer) func(shard.Stage, time.Duration) {
	durations := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "salvora_block_stage_seconds", Help: "The stages of this validator's own blocks, from their start to finality.",
		Buckets: []float64{0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 3},
	}, []string{"stage"})
	return func(stage shard.Stage, duration time.Duration) {
		durations.WithLabelValues(string(stage)).Observe(duration.Seconds())
	}
}
