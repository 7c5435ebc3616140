package metrics

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
)

func scrapeNetwork(t *testing.T, fetchHealth func() (*query.Health, error)) string {
	registry := prometheus.NewRegistry()
	registry.MustRegister(NewNetworkCollector(fetchHealth))
	return scrapeMetrics(t, registry)
}

func TestFalseHealthMetricsNameTheFrozenCommittee(t *testing.T) {
	network := querytest.NewNetwork(t, querytest.Options{})
	service := network.GetMembers(0)[0].Service
	network.RunRounds(2)
	require.Contains(t, scrapeNetwork(t, service.GetHealth), "\nsalvora_ready 1\n")

	network.Shards[1].IsFrozen = true
	network.RunRounds(25)
	text := scrapeNetwork(t, service.GetHealth)
	for _, line := range []string{
		"salvora_ready 0", "salvora_worst_committee 1", "salvora_worst_committee_condition 4", `salvora_committee_condition{committee="0"} 0`,
	} {
		require.Contains(t, text, "\n"+line+"\n")
	}
}

func TestNodeWithoutRootStateIsNotReady(t *testing.T) {
	text := scrapeNetwork(t, func() (*query.Health, error) { return nil, query.ErrUnavailable })
	require.Contains(t, text, "\nsalvora_ready 0\n")
	require.NotContains(t, text, "committee")
}

func TestStallIsNamedWithinSixSecondsAtTheRoundOfLargeNetworks(t *testing.T) {
	network := querytest.NewNetwork(t, querytest.Options{Round: 500 * time.Millisecond})
	service := network.GetMembers(0)[0].Service
	network.RunRounds(2)
	network.Shards[1].IsFrozen = true
	network.RunRounds(12)
	require.Contains(t, scrapeNetwork(t, service.GetHealth), "\nsalvora_worst_committee_condition 4\n", "a stall of 6 s")
}
