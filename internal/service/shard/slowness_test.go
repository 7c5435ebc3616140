package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// The demand ends with a term, and the next leader includes every escalated transfer at once. No member has
// clients, so continued escalations are the only sign of a leader that limits its rate.
func TestL3SlownessNeedsEscalationsAtBothEndsOfAPeriod(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, repeatCount int
		isSlow                   bool
	}{"drained backlog": {3, 1, false}, "one member": {1, 3, false}, "lasting backlog": {3, 2, true}} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, longEpoch)
			for first := n.getTerm().Number; n.getTerm().Number == first; n.world.RunFor(100 * time.Millisecond) {
				n.forwardTransfer(n.newTransfer(), n.newTransfer(), n.newTransfer(), n.newTransfer())
			}
			n.world.RunFor(time.Second)
			term, hasSlowVote := n.getTerm(), false
			filterMessages(n, func(_ hosttest.Packet, submission *rootnode.Submission) bool {
				for _, vote := range submission.Items.Timeouts {
					hasSlowVote = hasSlowVote || vote.Reason == protocol.TimeoutSlow
				}
				return false
			})
			followers := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })
			for range test.repeatCount {
				for _, sender := range followers[:test.memberCount] {
					escalation := &shard.Escalation{Term: term.Number, Transfer: n.newTransfer()}
					for _, member := range followers {
						n.world.SendMessage(sender, member, escalation)
					}
				}
				n.world.RunFor(1500 * time.Millisecond)
			}
			n.world.RunFor(time.Second)
			require.Equal(t, test.isSlow, hasSlowVote)
			if test.isSlow {
				require.Greater(t, n.getTerm().Number, term.Number)
			}
		})
	}
}

// The other members cannot tell these escalations from those of a leader that limits its rate.
func TestL4TwoColludersGetNoHonestLeaderExcluded(t *testing.T) {
	n := startNetwork(t, longEpoch)
	for first := n.getTerm().Number; n.getTerm().Number == first; n.world.RunFor(100 * time.Millisecond) {
		n.forwardTransfer(n.newTransfer(), n.newTransfer(), n.newTransfer(), n.newTransfer())
	}
	term := n.getTerm()
	followers := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })
	for index := range 12 {
		escalation := &shard.Escalation{Term: term.Number, Transfer: n.newTransfer()}
		for _, member := range followers {
			n.world.SendMessage(followers[index%2], member, escalation)
		}
		n.world.RunFor(250 * time.Millisecond)
	}
	require.Empty(t, n.root.ListExcluded())
	knownbug.Expect(t, "K27", func(t testing.TB) { require.Equal(t, term.Number, n.getTerm().Number) })
}

func TestLeaderThatDelaysItsCertificatesIsReplaced(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term := n.getTerm()
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From == term.Leader && packet.Kind == new(rootnode.Submission).Kind() {
			return hosttest.Link{Delay: time.Second}
		}
		return hosttest.DefaultLink()
	})
	for range 50 {
		n.forwardTransfer(n.newTransfer())
		n.world.RunFor(100 * time.Millisecond)
	}
	require.Positive(t, n.final[1].Header().Cursors[0])
	knownbug.Expect(t, "K28", func(t testing.TB) { require.Greater(t, n.getTerm().Number, term.Number) })
}
