// Package metrics owns a validator's Prometheus metrics. Each one's help text describes it.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// maxConcurrentScrapes bounds the work that scrapers can cause.
const maxConcurrentScrapes = 4

// NewRegistry returns a registry with the metrics of the process and of the Go runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// NewHandler serves the metrics of registry. A collector that fails does not hide the others.
func NewHandler(registry *prometheus.Registry) http.Handler {
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		ErrorHandling:       promhttp.ContinueOnError,
		MaxRequestsInFlight: maxConcurrentScrapes,
		DisableCompression:  true, // A gzip writer allocates far more than the size of the response.
	})
}

// NewCertificateExpiry returns the metric of a server that has a TLS certificate.
func NewCertificateExpiry(getExpiry func() time.Time) prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "salvora_tls_certificate_expiry_timestamp_seconds", Help: "When the certificate that the API serves expires."}
	return prometheus.NewGaugeFunc(options, func() float64 { return float64(getExpiry().Unix()) })
}
