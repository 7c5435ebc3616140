package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestCadenceSelectsTheBlockThatMakesItsRound(t *testing.T) {
	const latency, lead = 400 * time.Millisecond, 500 * time.Millisecond
	parameters := protocol.DefaultParameters(1000, 10, time.Minute)
	parameters.RootInterval, parameters.BlockInterval, parameters.IdleBlockInterval = 600*time.Millisecond, 600*time.Millisecond, 2*time.Second
	for name, test := range map[string]struct {
		elapsed      time.Duration
		paymentCount int
		hasCredits   bool
		expected     blockKind
	}{
		"payments before the slot": {599 * time.Millisecond, 1, false, noBlock},
		"payments at the slot":     {600 * time.Millisecond, 1, false, fullBlock},
		"nothing at the slot":      {600 * time.Millisecond, 0, false, noBlock},
		"idle interval":            {2 * time.Second, 0, false, fullBlock},
		"credits in time":          {latency/2 - 1, 0, true, creditBlock},
		"credits too late":         {latency / 2, 0, true, noBlock},
		"long queue":               {300 * time.Millisecond, splitPayments, false, fullBlock},
		"long queue near the slot": {500 * time.Millisecond, splitPayments, false, noBlock},
	} {
		t.Run(name, func(t *testing.T) {
			world := hosttest.NewWorld(1)
			head := protocol.ShardHeader{Load: protocol.ShardLoad{CertifyMillis: uint32(latency.Milliseconds())}}
			c := newCadence(&environment{Config: Config{Loop: world.StartNode(0).NewLoop()}, parameters: &parameters}, &head)
			world.RunFor(c.startBlock(fullBlock))
			arrival := world.Now().Add(lead)
			require.Equal(t, arrival, parameters.GetNextRoundStart(arrival-1))
			require.Equal(t, parameters.RootInterval, c.startBlock(fullBlock))

			world.RunFor(test.elapsed)
			require.Equal(t, test.expected, c.getDueBlock(test.paymentCount, test.hasCredits))
		})
	}
}
