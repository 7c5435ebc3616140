package adversary_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// detector watches a network's messages. Its result reports, after the run, whether a behavior occurred.
type detector func(*network) func() bool

// detectMessage detects a message of type T from a colluder for which matches is true.
func detectMessage[T any, P interface {
	*T
	host.Message
}](matches func(*network, hosttest.Packet, P) bool) detector {
	return func(n *network) func() bool {
		isDetected := false
		observeMessages(n, func(packet hosttest.Packet, message P) {
			isDetected = isDetected || n.isColluder(packet.From) && matches(n, packet, message)
		})
		return func() bool { return isDetected }
	}
}

// detectAbsence detects that inner does not.
func detectAbsence(inner detector) detector {
	return func(n *network) func() bool {
		isDetected := inner(n)
		return func() bool { return !isDetected() }
	}
}

// detectRefusal detects that a validator has refused a colluder's message of kind as invalid.
func detectRefusal(kind host.Kind) detector {
	return func(n *network) func() bool {
		return func() bool {
			return slices.ContainsFunc(n.world.GetHandlerErrors(), func(e hosttest.HandlerError) bool { return e.Kind == kind })
		}
	}
}

// detectConflict detects two messages from one colluder with the same position and different hashes.
func detectConflict[T any, P interface {
	*T
	host.Message
}](identify func(P) (position any, hash protocol.Hash)) detector {
	return func(n *network) func() bool {
		hashes := make(map[[2]any]protocol.Hash)
		return detectMessage(func(_ *network, packet hosttest.Packet, message P) bool {
			position, hash := identify(message)
			key := [2]any{packet.From, position}
			previous, isKnown := hashes[key]
			hashes[key] = hash
			return isKnown && previous != hash
		})(n)
	}
}

func detectReport(matches func(*protocol.VoteReport) bool) detector {
	return detectMessage(func(_ *network, _ hosttest.Packet, submission *rootnode.Submission) bool {
		return slices.ContainsFunc(submission.Items.Reports, func(report *protocol.VoteReport) bool {
			return len(report.Delays) > 0 && matches(report)
		})
	})
}

func listDetectors() map[string]detector {
	return map[string]detector{
		"silent": func(n *network) func() bool {
			return func() bool {
				return n.world.GetTraffic(n.colluders[0], simplex.KindVote, shard.KindVote).SentMessages == 0
			}
		},
		"flood":           detectRefusal(simplex.KindCertificates),
		"mutate-messages": detectRefusal(shard.KindHeartbeat),
		"flood-requests": func(n *network) func() bool {
			return func() bool { return n.world.GetTraffic(n.colluders[0], statesync.KindChunkRequest).SentMessages > 100 }
		},
		"oversized": func(n *network) func() bool {
			largestSize := 0
			n.observers = append(n.observers, func(packet hosttest.Packet) { largestSize = max(largestSize, len(packet.Payload)) })
			return func() bool { return largestSize > protocol.MaxPayloadSize }
		},
		"slow-leader": detectMessage(func(n *network, _ hosttest.Packet, proposal *simplex.Proposal) bool {
			return n.world.Now().Sub(proposal.Block.Header.Timestamp) > n.Genesis.Parameters.RootTimeout/2
		}),
		"slow-root-leader": detectMessage(func(n *network, _ hosttest.Packet, proposal *simplex.Proposal) bool {
			return n.world.Now().Sub(proposal.Block.Header.Timestamp) > n.Genesis.Parameters.RootInterval/2
		}),
		"isolate-root-leaders": detectAbsence(detectMessage(func(n *network, packet hosttest.Packet, proposal *simplex.Proposal) bool {
			header := &proposal.Block.Header
			return header.Epoch == n.getRoot().Epoch && packet.To == n.getRoot().Assignment.GetRootLeader(header.View.GetRun()+1) && !n.isColluder(packet.To)
		})),
		"false-omissions": detectMessage(func(*network, hosttest.Packet, *simplex.Omission) bool { return true }),
		"never-propose":   detectAbsence(detectMessage(func(*network, hosttest.Packet, *simplex.Proposal) bool { return true })),
		"withhold-certificates": detectAbsence(detectMessage(func(_ *network, _ hosttest.Packet, submission *rootnode.Submission) bool {
			return len(submission.Items.Headers) > 0
		})),
		"withhold-credits": detectAbsence(detectMessage(func(*network, hosttest.Packet, *shard.CreditPush) bool { return true })),
		"withhold-votes": detectAbsence(detectMessage(func(n *network, packet hosttest.Packet, _ *shard.Vote) bool {
			return !n.isColluder(packet.To)
		})),
		"withhold-blocks": detectAbsence(detectMessage(func(*network, hosttest.Packet, *statesync.BlockResponse) bool { return true })),
		"forge-balances": detectMessage(func(_ *network, _ hosttest.Packet, submission *rootnode.Submission) bool {
			// The leader submits a forged header only after every colluder has voted for it.
			return slices.ContainsFunc(submission.Items.Headers, func(h *protocol.CertifiedHeader) bool { return h.Header.Fees > 0 })
		}),
		"forge-signatures": detectMessage(func(_ *network, _ hosttest.Packet, proposal *shard.Proposal) bool {
			return len(protocol.VerifySignatures(proposal.Block.Body.Transfers)) > 0
		}),
		"forge-certificates": detectMessage(func(n *network, _ hosttest.Packet, proposal *simplex.Proposal) bool {
			state, err := n.getRoot().Apply(proposal.Block)
			return err == nil && n.getRoot().VerifySignatures(cryptotest.NewFastBLS(), state.SelectSignedItems(proposal.Block.Body)) != nil
		}),
		"forge-credits": detectMessage(func(_ *network, _ hosttest.Packet, push *shard.CreditPush) bool {
			return push.Delivery.Batches[0][0].Amount > 1000
		}),
		"push-false-credits":  detectFalseClaim(false),
		"stage-false-credits": detectFalseClaim(true),
		"stale-root-height": detectMessage(func(n *network, _ hosttest.Packet, proposal *shard.Proposal) bool {
			header := &proposal.Block.Header
			return header.TransferCount > 0 && header.RootHeight+2 < n.getRoot().Height
		}),
		"equivocate-shard": detectConflict(func(vote *shard.Vote) (any, protocol.Hash) {
			return [3]any{vote.Block.Shard, vote.Block.Term, vote.Block.Height}, vote.Block.Hash
		}),
		"equivocate-root": detectConflict(func(vote *simplex.Vote) (any, protocol.Hash) {
			return [3]any{vote.Epoch, vote.Statement.View, vote.Statement.Kind}, vote.Statement.Hash
		}),
		"censor": detectMessage(func(_ *network, _ hosttest.Packet, refuse *ingress.Acknowledgement) bool {
			return len(refuse.Refusals) > 0
		}),
		"censor-headers": detectAbsence(detectMessage(func(n *network, _ hosttest.Packet, proposal *simplex.Proposal) bool {
			state, err := n.getRoot().Apply(proposal.Block)
			return err == nil && slices.ContainsFunc(state.Recorded, func(header *protocol.ShardHeader) bool {
				_, leader, err := n.getRoot().FindVoters(header.Reference())
				return err == nil && !n.isColluder(leader)
			})
		})),
		"withhold-proposals": detectAbsence(detectMessage(func(*network, hosttest.Packet, *shard.Proposal) bool { return true })),
		"drop-forwards": func(n *network) func() bool {
			isShared := false
			observeMessages(n, func(packet hosttest.Packet, submit *ingress.Submit) {
				isShared = isShared || submit.Stream == 0 && !n.isColluder(packet.To)
			})
			return func() bool { return isShared }
		},
		"false-load": detectMessage(func(_ *network, _ hosttest.Packet, proposal *shard.Proposal) bool {
			return proposal.Block.Header.Load.RefusalRate > 0
		}),
		"fake-capacity": func(n *network) func() bool {
			requestTimes := make(map[uint64]time.Duration)
			observeMessages(n, func(_ hosttest.Packet, request *probe.Request) { requestTimes[request.Nonce] = n.world.Elapsed() })
			return detectMessage(func(_ *network, _ hosttest.Packet, response *probe.Response) bool {
				return n.world.Elapsed()-requestTimes[response.Nonce] > 100*time.Millisecond
			})(n)
		},
		"resign-in-turn": detectMessage(func(n *network, packet hosttest.Packet, vote *shard.TimeoutVote) bool {
			term, isOpen := n.getRoot().Shards[vote.Shard].FindTermByIndex(vote.Term)
			return isOpen && term.Leader == packet.From
		}),
		"false-timeouts": detectMessage(func(n *network, _ hosttest.Packet, vote *shard.TimeoutVote) bool {
			term, isOpen := n.getRoot().Shards[vote.Shard].FindTermByIndex(vote.Term)
			return isOpen && vote.Term > 1 && !n.isColluder(term.Leader)
		}),
		"omit-votes":   detectReport(func(report *protocol.VoteReport) bool { return report.Votes.Signers.Count() == 1 }),
		"false-delays": detectReport(func(report *protocol.VoteReport) bool { return slices.Contains(report.Delays, 65534) }),
		"lie-to-peers": detectMessage(func(_ *network, _ hosttest.Packet, response *statesync.BlockResponse) bool {
			return len(response.Headers) == 2 && response.Headers[0].Parent != response.Headers[1].Hash()
		}),
		"lie-to-clients": detectMessage(func(_ *network, _ hosttest.Packet, notification *ingress.Notification) bool {
			proof := notification.Events[0].Proof
			return proof != nil && proof.Outcome.Result == protocol.ResultInsufficientFunds
		}),
	}
}

// runDetectors pays across a reshuffle, and returns the names of the detectors that fired.
func runDetectors(t *testing.T, o options, detectors map[string]detector) (detected []string) {
	n := startWithEarlyRootLeader(t, o)
	results := make(map[string]func() bool)
	for name, start := range detectors {
		results[name] = start(n)
	}
	n.world.RunFor(time.Second)
	for _, payer := range n.accounts {
		n.submitPayment(payer)
	}
	n.runPayments(5 * time.Second)
	for _, id := range n.colluders {
		served, _ := n.getRoot().Assignment.FindShard(id)
		record := n.getRoot().Shards[served]
		n.world.SendMessage(n.honest[0], id, &statesync.BlockRequest{Shard: served, Height: record.Head.Height, Hash: record.HeadHash, Count: 2})
	}
	for _, payer := range n.accounts[:8] {
		request := &ingress.Submit{Timeout: query.MaxTimeout, Transfers: []*protocol.Transfer{n.newTransfer(payer)}}
		request.Shard = n.getRoot().Slots.GetOwner(payer.Public())
		n.world.SendMessage(n.honest[0], n.colluders[0], request)
	}
	n.runPayments(6 * time.Second)
	// A silent mover extends the epoch by half of its duration.
	require.True(t, n.world.RunUntil(func() bool { return n.getRoot().Epoch > 0 }, 2*time.Second))
	for name, isDetected := range results {
		if isDetected() {
			detected = append(detected, name)
		}
	}
	return detected
}

func TestEachBehaviorOccursAndPaymentsSettle(t *testing.T) {
	detectors := listDetectors()
	require.ElementsMatch(t, adversary.ListBehaviors(), slices.Collect(maps.Keys(detectors)))
	for name, detect := range detectors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, []string{name}, runDetectors(t, options{behaviors: []string{name}}, map[string]detector{name: detect}))
		})
	}
}

func TestNoBehaviorOccursBeforeStartEpoch(t *testing.T) {
	t.Parallel()
	require.Empty(t, runDetectors(t, options{behaviors: adversary.ListBehaviors(), startEpoch: 2}, listDetectors()))
}

func TestColludersSwitchOnTogetherAtStartEpoch(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, options{behaviors: []string{"silent"}, startEpoch: 1})
	voteCounts := make(map[protocol.Epoch]int)
	observeMessages(n, func(packet hosttest.Packet, vote *simplex.Vote) {
		if n.isColluder(packet.From) {
			voteCounts[vote.Epoch]++
		}
	})
	n.runPayments(12 * time.Second)
	require.NotZero(t, n.getRoot().Epoch)
	require.Equal(t, []protocol.Epoch{0}, slices.Collect(maps.Keys(voteCounts)))
}

func TestCombinedBehaviorsGiveOneTracePerSeed(t *testing.T) {
	t.Parallel()
	computeTrace := func() uint64 {
		n := startNetwork(t, options{behaviors: slices.DeleteFunc(adversary.ListBehaviors(), func(name string) bool { return name == "silent" })})
		n.runPayments(3 * time.Second)
		return n.world.GetTraceHash()
	}
	require.Equal(t, computeTrace(), computeTrace())
}

func TestNewRefusesInvalidConfig(t *testing.T) {
	n := startNetwork(t, options{})
	for expected, alterConfig := range map[string]func(*adversary.Config){
		`behavior "slient" is unknown`:                func(c *adversary.Config) { c.Behaviors = []string{"slient"} },
		"colluder 12 is not one of the 12 validators": func(c *adversary.Config) { c.Colluders = []protocol.ValidatorID{12} },
		"flood rate -1 is outside":                    func(c *adversary.Config) { c.FloodRate = -1 },
		"is not a development network":                func(c *adversary.Config) { c.Genesis.Parameters.Development = false },
	} {
		config := adversary.Config{Genesis: new(*n.Genesis), Keys: n.Keys[0]}
		alterConfig(&config)
		_, err := adversary.New(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestPeerThatFloodsInvalidSignaturesIsAnsweredBusy(t *testing.T) {
	n := startNetwork(t, options{})
	n.world.RunFor(startupDuration)
	transfers := make([]*protocol.Transfer, ingress.MaxBatchTransfers)
	for index := range transfers {
		transfers[index] = n.newTransfer(n.accounts[0])
		transfers[index].Signature[0]++
	}
	sender, busyStreams := n.honest[0], make(map[uint64]bool)
	observeMessages(n, func(_ hosttest.Packet, notification *ingress.Notification) {
		if notification.Events[0].BusyReason == ingress.BusyNodeFull {
			busyStreams[notification.Stream] = true
		}
	})
	for stream := range uint64(10) {
		submit := &ingress.Submit{RequestOptions: ingress.RequestOptions{Stream: stream}, Timeout: query.MaxTimeout, Transfers: transfers}
		n.world.SendMessage(sender, n.getTerm().Leader, submit)
	}
	n.world.RunFor(time.Second)
	require.Len(t, busyStreams, 9, "the first request exceeds the burst")
	n.runPayments(time.Second)
}
