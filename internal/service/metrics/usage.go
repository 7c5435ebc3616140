package metrics

import (
	"encoding/json"
	"iter"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// UsagePath is where the API port of a development network's validator serves its Usage as JSON.
const UsagePath = "/usage"

// Usage holds the totals of one validator process, for a load generator on another machine.
type Usage struct {
	StartUnixSeconds float64 `json:"start_unix_seconds"`
	CPUSeconds       float64 `json:"cpu_seconds"`
	SentBytes        float64 `json:"peer_sent_bytes"`
	ReceivedBytes    float64 `json:"peer_received_bytes"`
}

// AddUsageRoute returns a handler that serves UsagePath from registry, and all other requests with next.
func AddUsageRoute(next http.Handler, registry prometheus.Gatherer) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("GET "+UsagePath, func(writer http.ResponseWriter, _ *http.Request) {
		families, err := registry.Gather()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		values := SumFamilies(slices.Values(families))
		_ = json.NewEncoder(writer).Encode(Usage{ // Fails only if the client has gone.
			StartUnixSeconds: values["process_start_time_seconds"], CPUSeconds: values["process_cpu_seconds_total"],
			SentBytes: values["salvora_peer_sent_bytes_total"], ReceivedBytes: values["salvora_peer_received_bytes_total"],
		})
	})
	return mux
}

// SumFamilies returns, by name, the sum of each family's counters and gauges over all labels.
func SumFamilies(families iter.Seq[*dto.MetricFamily]) map[string]float64 {
	sums := make(map[string]float64)
	for family := range families {
		for _, metric := range family.GetMetric() {
			sums[family.GetName()] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sums
}
