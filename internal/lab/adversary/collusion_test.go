package adversary_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

var (
	committeeSize = flag.Int("committee-size", 20, "seats of each committee in the collusion tests")
	seedCount     = flag.Uint64("seeds", 1, "seeds for each strategy in the collusion tests")
)

// runStrategies calls check for each strategy and seed, with colluderCount members of one committee.
func runStrategies(t *testing.T, colluderCount int, strategies []string, check func(*network)) {
	for _, strategy := range strategies {
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("%s/%d", strategy, seed), func(t *testing.T) {
				t.Parallel()
				check(startNetwork(t, options{
					behaviors: strings.Split(strategy, ","), seed: seed, validatorCount: 2 * *committeeSize, colluderCount: colluderCount,
				}))
			})
		}
	}
}

// With 100 seats, these are 45 colluders: every certificate without them needs all honest members.
func TestCommitteeWithAnExactHonestQuorumKeepsPaying(t *testing.T) {
	runStrategies(t, *committeeSize-protocol.ShardQuorum(*committeeSize), []string{
		"silent",
		"forge-balances,forge-certificates,forge-credits,withhold-votes,false-timeouts",
		"forge-signatures,withhold-credits,lie-to-peers,lie-to-clients",
		"equivocate-shard,equivocate-root,withhold-votes",
		"resign-in-turn,false-timeouts",
		"withhold-blocks,withhold-votes,censor,slow-leader,false-timeouts",
	}, func(n *network) {
		// Epoch 0 ends only with a seed, so the committee must pay without the help of a reshuffle.
		n.isBeaconBlocked = true
		n.t.Logf("largest latency: %v", n.runPayments(10*time.Second))
		require.Zero(n.t, n.getRoot().Epoch)
	})
}

// With 100 seats, these are 54 colluders: one more would certify their forgeries.
func TestCommitteeOneColluderShortOfAQuorumStallsUntilRotated(t *testing.T) {
	colluderCount := protocol.ShardQuorum(*committeeSize) - 1
	runStrategies(t, colluderCount, []string{
		"forge-balances,forge-certificates,withhold-votes,false-timeouts,lie-to-peers",
	}, func(n *network) {
		voters := make(map[protocol.BlockReference]map[protocol.ValidatorID]bool)
		mostVotes := 0
		observeMessages(n, func(packet hosttest.Packet, vote *shard.Vote) {
			if vote.Block.Shard == 0 && vote.Block.Epoch == 0 {
				if voters[vote.Block] == nil {
					voters[vote.Block] = map[protocol.ValidatorID]bool{}
				}
				voters[vote.Block][packet.From] = true
				mostVotes = max(mostVotes, len(voters[vote.Block]))
			}
		})
		n.runUntil(func() bool { return n.getRoot().GetHead(0).Height > 0 }, 2*time.Minute)
		require.Equal(n.t, colluderCount, mostVotes)
		require.NotZero(n.t, n.getRoot().GetHead(0).Epoch)
		n.t.Logf("first block after %v, in epoch %d", n.world.Elapsed(), n.getRoot().Epoch)
		n.runPayments(2 * time.Second)
	})
}

func TestS3CommitteeThatCertifiesTwoChainsDoesNotFork(t *testing.T) {
	colluderCount := protocol.ShardQuorum(*committeeSize) - 1
	// Their penalties for the root's blocks precede their first term.
	runStrategies(t, colluderCount, []string{"equivocate-shard,equivocate-root"}, func(n *network) { n.runPayments(5 * time.Second) })
	runStrategies(t, colluderCount, []string{"equivocate-shard"}, func(n *network) {
		hasCertifiedBoth := detectConflict(func(submission *rootnode.Submission) (any, protocol.Hash) {
			if len(submission.Items.Headers) == 0 {
				return nil, protocol.Hash{}
			}
			block := submission.Items.Headers[0].Header.Reference()
			return [3]any{block.Shard, block.Term, block.Height}, block.Hash
		})(n)
		n.t.Logf("largest latency: %v", n.runPayments(5*time.Second))
		require.True(n.t, hasCertifiedBoth())
	})
}
