package metrics

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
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

func TestCommitteeIsOverloadedUntilItsClientsCanHaveNoBacklog(t *testing.T) {
	for name, load := range map[string]protocol.ShardLoad{
		"refusals": {RefusalRate: 1}, "old queue": {QueueAgeMillis: 3100}, "slow commits": {CommitP99Millis: 3100},
	} {
		network := querytest.NewNetwork(t, querytest.Options{Round: 250 * time.Millisecond})
		requireCondition := func(report protocol.ShardLoad, duration time.Duration, expected rootchain.Condition) {
			network.Shards[1].Load = report
			network.World.RunFor(duration)
			text := scrapeNetwork(t, network.GetMembers(0)[0].Service.GetHealth)
			require.Contains(t, text, fmt.Sprintf("\nsalvora_worst_committee_condition %d\n", expected), "%s, then %+v", name, report)
			require.Contains(t, text, fmt.Sprintf("\nsalvora_committee_condition{committee=\"1\"} %d\n", expected))
			require.Contains(t, text, "\nsalvora_ready 1\n", "a load balancer would lose every node")
		}
		shortQueue := protocol.ShardLoad{QueueAgeMillis: 500, CommitP99Millis: 2000}
		requireCondition(shortQueue, 2*time.Second, rootchain.ConditionHealthy)
		requireCondition(load, time.Second, rootchain.ConditionOverloaded)
		requireCondition(shortQueue, 20*time.Second, rootchain.ConditionOverloaded)
		requireCondition(protocol.ShardLoad{}, 13*time.Second, rootchain.ConditionOverloaded)
		requireCondition(protocol.ShardLoad{}, 3*time.Second, rootchain.ConditionHealthy)
	}
}

// A client that keeps its excess back causes no refusal, and only a short queue at times.
func TestCommitteeIsOverloadedWhileClientsKeepTheirExcessBack(t *testing.T) {
	network := querytest.NewNetwork(t, querytest.Options{Round: 250 * time.Millisecond})
	requireCondition := func(expected rootchain.Condition) {
		t.Helper()
		text := scrapeNetwork(t, network.GetMembers(0)[0].Service.GetHealth)
		require.Contains(t, text, fmt.Sprintf("\nsalvora_committee_condition{committee=\"1\"} %d\n", expected))
	}
	for cycle := range 9 {
		network.Shards[1].Load = protocol.ShardLoad{QueueAgeMillis: 400, CommitP99Millis: 1500}
		network.World.RunFor(1500 * time.Millisecond)
		network.Shards[1].Load = protocol.ShardLoad{}
		network.World.RunFor(2500 * time.Millisecond)
		if cycle > 0 {
			requireCondition(rootchain.ConditionOverloaded)
		}
	}
	network.World.RunFor(25 * time.Second)
	requireCondition(rootchain.ConditionOverloaded)
	network.World.RunFor(5 * time.Second)
	requireCondition(rootchain.ConditionHealthy)
}
