package rootengine

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// BenchmarkSimulatedLatency reports simulated time on a network with round trips of 20 to 200 ms
// and no CPU or bandwidth limit. "final" runs from a proposal to its finalization at the collector;
// "item" runs from a uniformly random instant to the finalization of the next proposal.
func BenchmarkSimulatedLatency(b *testing.B) {
	for _, scenario := range []struct {
		name string
		// injectFault is applied to 20% of the members.
		injectFault func(*testValidator)
	}{
		{"healthy", func(*testValidator) {}},
		{"silent", func(v *testValidator) { v.node.Crash() }},
		{"voting-without-proposing", func(v *testValidator) {
			v.dropMessages(func(message host.Message) bool { return message.Kind() == simplex.KindProposal })
		}},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			for b.Loop() {
				c := startCluster(b, clusterOptions{memberCount: 600, headerCount: 4})
				c.useWideAreaNetwork()
				for _, index := range c.Random().Perm(c.memberCount)[:c.memberCount/5] {
					scenario.injectFault(c.validators[index])
				}
				c.RunFor(10 * time.Second)
				height, messageCount := c.getHeight(), c.countMessages()
				c.RunFor(5 * time.Minute)
				b.ReportMetric(float64(c.countMessages()-messageCount)/float64(c.memberCount)/float64(c.getHeight()-height), "messages/member/block")
				reportLatencies(b, c, height)
			}
		})
	}
}

func reportLatencies(b *testing.B, c *cluster, height protocol.RootHeight) {
	var finalLatencies, itemLatencies []protocol.Timestamp
	for index := height; index < c.getHeight(); index++ {
		proposalTime := c.chain[index].Header.Timestamp
		finalLatencies = append(finalLatencies, c.finalTimes[index]-proposalTime)
		for arrivalTime := c.chain[index-1].Header.Timestamp; arrivalTime < proposalTime; arrivalTime++ {
			itemLatencies = append(itemLatencies, c.finalTimes[index]-arrivalTime)
		}
	}
	for name, latencies := range map[string][]protocol.Timestamp{"final": finalLatencies, "item": itemLatencies} {
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[len(latencies)/2]), name+"-p50-ms")
		b.ReportMetric(float64(latencies[len(latencies)*99/100]), name+"-p99-ms")
	}
}
