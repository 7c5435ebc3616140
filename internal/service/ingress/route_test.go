package ingress_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// findFollower returns a member of shard 0 other than its leader.
func findFollower(f *querytest.Fixture) *querytest.Node {
	if f.Member.ID() == f.Chain.State.Shards[0].Term.Leader {
		return f.GetMembers(0)[1]
	}
	return f.Member
}

func TestL7RouteMovesOnFromAMemberThatAlwaysAnswersBusy(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	var faulty *querytest.Node // The first one that is asked.
	for _, member := range f.GetMembers(0) {
		member.EditMessage = func(message host.Message) host.Message {
			if faulty == nil {
				faulty = member
			}
			if notification, matches := message.(*ingress.Notification); matches && member == faulty {
				notification.Events[0].Status = receipt.StatusBusy
			} else if message.Kind() != ingress.KindAcknowledgement && member == faulty {
				return nil
			}
			return message
		}
	}
	stream := f.OpenStream(f.NonMember, ingress.StreamOptions{ReportPending: true})
	refused := f.NewTransfer(f.Payer, f.Payee, 1)
	stream.AddTransfers(nil, refused).RequireStatuses(refused, receipt.StatusBusy)
	for range 8 {
		transfer := f.NewTransfer(f.Payer, f.Payee, 1)
		stream.AddTransfers(nil, transfer).RequireStatuses(transfer, receipt.StatusPending, receipt.StatusCommitted, receipt.StatusSettled)
	}
}

func TestL7SilentPeerCostsOneHedgeDelay(t *testing.T) {
	for name, kind := range map[string]host.Kind{"member": ingress.KindSubmit, "link to the leader": ingress.KindForward} {
		t.Run(name, func(t *testing.T) {
			f := querytest.NewFixture(t, querytest.Options{})
			entry := map[host.Kind]*querytest.Node{ingress.KindSubmit: f.NonMember, ingress.KindForward: findFollower(f)}[kind]
			var blocked *protocol.ValidatorID
			f.World.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
				if packet.From == entry.ID() && packet.Kind == kind && (blocked == nil || *blocked == packet.To) {
					blocked = &packet.To
					return hosttest.BlockedLink()
				}
				return hosttest.DefaultLink()
			})
			transfer, startTime := f.NewTransfer(f.Payer, f.Payee, 1), f.World.Elapsed()
			f.SubmitTransfers(entry, transfer).RequireStatuses(transfer, receipt.StatusCommitted)
			require.NotNil(t, blocked)
			require.Less(t, f.World.Elapsed()-startTime, time.Second)
		})
	}
}

func TestL8NoRouteUsesAMemberThatAcceptsNoConnections(t *testing.T) {
	for seed := range uint64(4) {
		isOutboundOnly := func(id protocol.ValidatorID) bool { return id < 12 }
		f := querytest.NewFixture(t, querytest.Options{Seed: seed, ValidatorCount: 24, IsOutboundOnly: isOutboundOnly})
		f.World.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			require.False(t, isOutboundOnly(packet.To) && packet.Kind != ingress.KindAcknowledgement && packet.Kind != ingress.KindNotification)
			return hosttest.DefaultLink()
		})
		for _, node := range f.Nodes {
			transfer := f.NewTransfer(f.Payer, f.Payee, 1)
			f.SubmitTransfers(node, transfer).RequireSettled(transfer)
		}
	}
}

func TestL9BurstIsSpreadOverConnections(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{ValidatorCount: 24})
	for _, entry := range []*querytest.Node{findFollower(f), f.NonMember} {
		const delay = 50 * time.Millisecond
		firstRoundTripEnd, sentBytes := f.World.Elapsed()+2*delay, make(map[protocol.ValidatorID]int)
		f.World.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if packet.From == entry.ID() && f.World.Elapsed() < firstRoundTripEnd {
				sentBytes[packet.To] += len(packet.Payload)
			}
			return hosttest.Link{Delay: delay}
		})
		transfers := make([]*protocol.Transfer, 400)
		for index := range transfers {
			transfers[index] = f.NewTransfer(f.Payer, f.Payee, 1)
		}
		stream := f.SubmitTransfers(entry, transfers...)
		for _, transfer := range transfers {
			stream.RequireSettled(transfer)
		}
		require.GreaterOrEqual(t, len(sentBytes), 5)
		for _, size := range sentBytes {
			require.Less(t, size, 14_600)
		}
	}
}

// countForwardedBytes submits 1,000 transfers to a member, and returns what it sends toward the leader in duration.
func countForwardedBytes(f *querytest.Fixture, link hosttest.Link, duration time.Duration) (byteCount int) {
	entry := findFollower(f)
	f.World.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From != entry.ID() || packet.Kind != ingress.KindForward && packet.Kind != ingress.KindRelay {
			return hosttest.DefaultLink()
		}
		byteCount += len(packet.Payload)
		return link
	})
	transfers := make([]*protocol.Transfer, 1000)
	for index := range transfers {
		transfers[index] = f.NewTransfer(f.Payer, f.Payee, 1)
	}
	f.SubmitTransfers(entry, transfers...)
	f.World.RunFor(duration)
	return byteCount
}

func TestUnacknowledgedForwardsNarrowTheRoute(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{ValidatorCount: 24})
	const windowCount = 6 + 2*10 // Six at first, and two in each hedge delay.
	require.Less(t, countForwardedBytes(f, hosttest.BlockedLink(), 5*time.Second), windowCount*14_600)
}

func TestOverloadedLeaderIsNotSentTheBacklog(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{ValidatorCount: 24})
	f.Shards[0].IsFrozen, f.Shards[0].Refusal = true, ingress.BusyOverloaded
	require.Less(t, countForwardedBytes(f, hosttest.DefaultLink(), time.Second), 6*14_600)
}
