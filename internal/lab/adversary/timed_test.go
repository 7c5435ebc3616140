package adversary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// proposalRecorder records the time at which each message is sent.
type proposalRecorder struct {
	host.Host
	sendTimes *[]time.Duration
}

func (r proposalRecorder) Send(host.Message, ...protocol.ValidatorID) {
	*r.sendTimes = append(*r.sendTimes, r.Elapsed().Truncate(time.Second))
}

func TestTimedBehaviorsSetSendTimes(t *testing.T) {
	const second = time.Second
	for text, expected := range map[string][]time.Duration{
		"stop-blocks=1500ms":     {0, second, 3 * second},
		"silent-at-start=1500ms": {2 * second, 3 * second},
		"delay-credits=5s":       {0, second, 2 * second, 3 * second},
	} {
		world, faulty := hosttest.NewWorld(1), new(Adversary)
		faulty.update.Store(new(rootchain.Update))
		var sendTimes []time.Duration
		loop := newInterceptor(faulty, proposalRecorder{world.StartNode(0).NewLoop(), &sendTimes}, true)
		listTimedBehaviors([]string{text})[0].install(loop)
		for _, term := range []protocol.TermNumber{1, 1, 1, 2} {
			loop.Send(&shard.Proposal{Block: &protocol.ShardBlock{Header: protocol.ShardHeader{Term: term}}}, 1)
			world.RunFor(second)
		}
		require.Equal(t, expected, sendTimes, text)
	}
}

func TestTimedBehaviorsNeedAValidDuration(t *testing.T) {
	require.NoError(t, ValidateBehaviors([]string{"delay-blocks=200ms", "silent"}))
	for _, text := range []string{"delay-blocks", "delay-blocks=200", "delay-blocks=-1s", "delay-blocks=2m", "silent=1s"} {
		require.ErrorContains(t, ValidateBehaviors([]string{text}), "expected", text)
	}
}
