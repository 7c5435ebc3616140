package rootengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

func TestS6MembersThatProgressDoNotAttestToBeingBlocked(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	c.requireProgress(12, 6*time.Second)
	restarted := c.validators[0]
	c.isBlocked = func(packet hosttest.Packet) bool {
		if vote := new(simplex.PollVote); packet.Kind == vote.Kind() && packet.From != restarted.id {
			require.NoError(t, codec.Decode(packet.Payload, vote))
			require.False(t, vote.IsBlocked)
		}
		return false
	}
	restarted.start()
	require.True(t, c.RunUntil(func() bool { return restarted.engine.IsCaughtUp() }, 5*time.Second))
}
