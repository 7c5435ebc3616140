package adversary_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// Each time a shard exceeds its credit backlog, the other one's leader refuses the payments that are on their way to it.
// They are admissible again when the members check them.
func TestL3RefusalsForAnIntermittentlyBusyShardCauseNoVoteAgainstTheLeader(t *testing.T) {
	for _, maxCreditBacklog := range []protocol.Position{2, 5, 10} {
		t.Run(strconv.Itoa(int(maxCreditBacklog)), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, options{validatorCount: 14, accountCount: 6000, epochDuration: time.Minute, maxCreditBacklog: maxCreditBacklog})
			n.awaitSecondTerm()
			n.world.RunFor(time.Second)
			refusalCount, voteCount := 0, 0
			observeMessages(n, func(_ hosttest.Packet, reply *ingress.Acknowledgement) { refusalCount += len(reply.Refusals) })
			observeMessages(n, func(hosttest.Packet, *shard.TimeoutVote) { voteCount++ })
			for _, payer := range n.accounts {
				n.submitPayment(payer)
				n.world.RunFor(time.Millisecond)
			}
			require.Positive(t, refusalCount)
			require.Zero(t, voteCount)
		})
	}
}
