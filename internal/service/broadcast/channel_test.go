package broadcast_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

const (
	origin       protocol.ValidatorID = 0
	memberCount                       = 100
	fragmentSize                      = 10 << 10
	hopDelay                          = 50 * time.Millisecond
	interval                          = 125 * time.Millisecond
)

type block struct {
	Height uint64
	Data   []byte
}

func (*block) Kind() host.Kind { return host.KindBaseShard }

func (b *block) Code(c *codec.Codec) {
	codec.Uint(c, &b.Height)
	c.Bytes(&b.Data, erasure.MaxPayloadSize)
}

type fragment = broadcast.Fragment[*block]

// committee has one origin, and the members with an even ID as relay candidates.
type committee struct {
	*hosttest.World
	t               *testing.T
	nodes           []*hosttest.Node
	channels        []*broadcast.Channel[*block]
	recipients      []protocol.ValidatorID
	relays          voting.RelayGroups
	lagging         protocol.ValidatorID
	origin          protocol.ValidatorID
	editKeys        func(*broadcast.Participants) // May be nil.
	queueDelay      time.Duration                 // Of the downlink of validator 1.
	hasTimelyQuorum bool
	isDropped       func(hosttest.Packet, *fragment) bool

	blocks     []*block
	sendTimes  []time.Duration
	deliveries []map[protocol.ValidatorID][]time.Duration // By height, the delay of each delivery.
}

func newCommittee(t *testing.T, seed uint64) *committee { return newBoundedCommittee(t, seed, 0) }

func newBoundedCommittee(t *testing.T, seed uint64, maxOriginBytes int) *committee {
	keys := rootchaintest.NewNetwork(1, memberCount, protocol.DefaultParameters(memberCount, 1, time.Minute))
	state := schedule.NewGenesisState(keys.Genesis)
	c := &committee{World: hosttest.NewWorld(seed), t: t, relays: voting.RelayGroups{nil}}
	for id := range protocol.ValidatorID(memberCount) {
		node := c.StartNode(id)
		channel := broadcast.NewChannel(broadcast.Config[*block]{
			Loop: node.NewLoop(), Signer: keys.NewSigner(id), Network: state.Network, FragmentSize: fragmentSize, MaxOriginBytes: maxOriginBytes,
			GetSlot: func(b *block) broadcast.Slot { return broadcast.Slot{Sequence: b.Height} },
			FindParticipants: func(slot broadcast.Slot) (*broadcast.Participants, error) {
				participants := &broadcast.Participants{
					Origin: c.origin, OriginKey: state.Validators[c.origin].Identity, GetRelays: func() voting.RelayGroups { return c.relays },
					HasRecipient: func(id protocol.ValidatorID) bool { return slices.Contains(c.recipients, id) },
					IsCurrent:    int(slot.Sequence)+protocol.MaxPipelineDepth >= len(c.blocks), IsLagging: id == c.lagging,
				}
				if c.editKeys != nil {
					c.editKeys(participants)
				}
				return participants, nil
			},
		})
		host.Handle(channel, func(from protocol.ValidatorID, b *block) error {
			require.Equal(t, c.origin, from)
			require.Equal(t, c.blocks[b.Height].Data, b.Data)
			c.deliveries[b.Height][id] = append(c.deliveries[b.Height][id], c.Elapsed()-c.sendTimes[b.Height])
			return nil
		})
		c.nodes, c.channels = append(c.nodes, node), append(c.channels, channel)
		if id != origin {
			c.recipients = append(c.recipients, id)
		}
		if id%2 == 0 {
			c.relays[0] = append(c.relays[0], id)
		}
	}
	c.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if f := new(fragment); c.isDropped != nil && packet.Kind == f.Kind() && codec.DecodeShared(packet.Payload, f) == nil && c.isDropped(packet, f) {
			return hosttest.BlockedLink()
		}
		if packet.To == 1 {
			return hosttest.Link{Delay: hopDelay + c.queueDelay}
		}
		return hosttest.Link{Delay: hopDelay}
	})
	return c
}

func (c *committee) sendBlocks(count, size int) {
	for range count {
		b := &block{Height: uint64(len(c.blocks)), Data: make([]byte, size)}
		_, _ = rand.NewChaCha8([32]byte{byte(b.Height)}).Read(b.Data)
		c.blocks, c.sendTimes = append(c.blocks, b), append(c.sendTimes, c.Elapsed())
		c.deliveries = append(c.deliveries, map[protocol.ValidatorID][]time.Duration{})
		c.channels[c.origin].Send(b, c.recipients...)
		c.RunFor(interval)
		if c.hasTimelyQuorum {
			c.channels[origin].ConfirmDelivery(broadcast.Slot{Sequence: b.Height})
		}
	}
}

func (c *committee) countDeliveries(height int, maxDelay time.Duration) (count int) {
	for _, delays := range c.deliveries[height] {
		if delays[0] <= maxDelay {
			count++
		}
	}
	return count
}

func TestSmallMessageTakesOneHop(t *testing.T) {
	c := newCommittee(t, 1)
	c.sendBlocks(1, 1000)
	require.Equal(t, len(c.recipients), c.countDeliveries(0, hopDelay))
}

func TestRetransmissionWithoutRelaysRepeatsNoPayload(t *testing.T) {
	const size = 10 * fragmentSize
	c := newCommittee(t, 1)
	c.recipients, c.relays = c.recipients[:4], voting.RelayGroups{c.recipients[:4]}
	c.sendBlocks(1, size)
	require.Equal(t, len(c.recipients), c.countDeliveries(0, hopDelay))
	c.RunFor(time.Second)
	c.channels[origin].Send(c.blocks[0], c.recipients...)
	c.RunFor(time.Second)
	require.Len(t, c.deliveries[0][1], 2, "a recipient must be able to repeat its vote")
	require.Less(t, c.GetTraffic(origin).SentBytes, (len(c.recipients)+1)*size)
}

func TestRetransmissionWithoutRelaysRepairsALoss(t *testing.T) {
	c := newCommittee(t, 1)
	c.recipients, c.relays = c.recipients[:4], voting.RelayGroups{c.recipients[:4]}
	c.isDropped = func(hosttest.Packet, *fragment) bool { return true }
	c.sendBlocks(1, 10*fragmentSize)
	c.isDropped = nil
	c.channels[origin].Send(c.blocks[0], c.recipients...)
	c.RunFor(2 * time.Second)
	require.Len(t, c.deliveries[0], len(c.recipients))
}

func TestNoConnectionCarriesMoreThanOneInitialWindow(t *testing.T) {
	const initialWindow, desktopUplinkPerBlock = 14_000, 50e6 / 8 / 8
	for _, size := range []int{3000, 30_000, 120_000} {
		c := newCommittee(t, 1)
		sizes := map[[2]protocol.ValidatorID]int{}
		c.isDropped = func(packet hosttest.Packet, _ *fragment) bool {
			sizes[[2]protocol.ValidatorID{packet.From, packet.To}] += len(packet.Payload)
			return false
		}
		c.sendBlocks(1, size)
		require.Equal(t, len(c.recipients), c.countDeliveries(0, 2*hopDelay))
		for connection, sent := range sizes {
			require.Less(t, sent, initialWindow)
			require.Less(t, c.GetTraffic(connection[0]).SentBytes, int(desktopUplinkPerBlock*3/4+0.5))
		}
	}
}

func TestAFifthOfSilentRelaysDelaysFewQuorums(t *testing.T) {
	longtest.SkipIfShort(t)
	const blockCount = 40
	for seed := range uint64(3) {
		c := newCommittee(t, seed)
		c.isDropped = func(packet hosttest.Packet, _ *fragment) bool { return packet.From%10 == 2 }
		c.sendBlocks(blockCount, 35_000)
		c.RunFor(time.Second)
		delayedCount := 0
		for height := range blockCount {
			require.GreaterOrEqual(t, c.countDeliveries(height, time.Second), memberCount*9/10)
			if c.countDeliveries(height, 2*hopDelay) < memberCount*7/10 {
				delayedCount++
			}
		}
		require.LessOrEqual(t, delayedCount, blockCount/10, "seed %d", seed)
	}
}

func TestOriginAddsSpareFragmentsIfItCannotReplaceSilentRelays(t *testing.T) {
	const relayCount, silentCount = 15, 6
	c := newCommittee(t, 1)
	c.relays[0] = c.relays[0][:1+relayCount]
	c.isDropped = func(packet hosttest.Packet, _ *fragment) bool {
		return slices.Contains(c.relays[0][1:1+silentCount], packet.From)
	}
	c.sendBlocks(1, 200_000)
	c.RunFor(time.Second)
	c.channels[origin].Send(c.blocks[0], c.recipients...)
	c.RunFor(time.Second)
	c.sendBlocks(1, 200_000)
	require.Less(t, c.countDeliveries(0, time.Second), memberCount/2)
	require.Equal(t, len(c.recipients), c.countDeliveries(1, 2*hopDelay))
}

func TestLargeMessageNeedsOnlyHalfOfTheRelaysOfEachGroup(t *testing.T) {
	c := newCommittee(t, 1)
	c.relays = voting.NewRelayGroups(c.recipients[:2*voting.RelaysPerGroup])
	c.isDropped = func(packet hosttest.Packet, _ *fragment) bool {
		return slices.Contains(c.relays[0][:voting.RelaysPerGroup/2], packet.From)
	}
	c.sendBlocks(1, 8*fragmentSize)
	require.Equal(t, len(c.recipients), c.countDeliveries(0, 2*hopDelay))
}

func TestOriginReplacesRelaysThatNoReceiptNames(t *testing.T) {
	c := newCommittee(t, 1)
	silent := map[protocol.ValidatorID]bool{}
	c.isDropped = func(packet hosttest.Packet, f *fragment) bool {
		if packet.From == origin && f.Manifest.Slot.Sequence == 0 {
			silent[packet.To] = true
		}
		return silent[packet.From]
	}
	c.sendBlocks(6, 35_000)
	require.Zero(t, c.countDeliveries(0, 2*hopDelay))
	require.Equal(t, len(c.recipients), c.countDeliveries(5, 2*hopDelay))
}

func TestFirstMessageAvoidsTheRelaysOutsideRecentQuorums(t *testing.T) {
	c := newCommittee(t, 1)
	signers := protocol.NewBitmap(len(c.recipients))
	for seat := range len(c.recipients) * 55 / 100 {
		signers.Set(seat)
	}
	c.channels[origin].ObserveQuorum(&protocol.Committee{Members: c.recipients}, signers)
	c.isDropped = func(packet hosttest.Packet, _ *fragment) bool {
		return packet.From != origin && !signers.Has(int(packet.From)-1)
	}
	c.sendBlocks(1, 35_000)
	require.Equal(t, len(c.recipients), c.countDeliveries(0, 2*hopDelay))
}

func TestOtherRelaysRepairASection(t *testing.T) {
	c := newCommittee(t, 1)
	silent := map[protocol.ValidatorID]bool{}
	c.isDropped = func(packet hosttest.Packet, f *fragment) bool {
		if slices.Contains(f.ForwardTo, 1) && len(silent) < 3 {
			silent[packet.To] = true
		}
		return silent[packet.From]
	}
	c.sendBlocks(1, 35_000)
	require.Empty(t, c.deliveries[0][1])
	c.RunFor(time.Second)
	require.Equal(t, len(c.recipients), c.countDeliveries(0, 10*hopDelay))
}

func TestRetransmissionNeedsNoRelayAndRepeatsTheDelivery(t *testing.T) {
	c := newCommittee(t, 1)
	c.isDropped = func(packet hosttest.Packet, _ *fragment) bool { return packet.From != origin }
	c.sendBlocks(1, 35_000)
	for count := range 2 {
		c.channels[origin].Send(c.blocks[0], 1, 2)
		c.RunFor(time.Second)
		require.Len(t, c.deliveries[0], 2)
		require.Len(t, c.deliveries[0][1], count+1)
	}
}

func TestRequestsAreAnsweredWithinAQuota(t *testing.T) {
	const requester, relay, nonCandidate = 1, 2, 3
	c := newCommittee(t, 1)
	c.sendBlocks(1, 35_000)
	answerCounts := map[protocol.ValidatorID]int{}
	c.isDropped = func(packet hosttest.Packet, _ *fragment) bool {
		answerCounts[packet.From]++
		return false
	}
	for _, server := range slices.Repeat([]protocol.ValidatorID{origin, relay, nonCandidate}, 5) {
		c.SendMessage(requester, server, &broadcast.Request[*block]{})
	}
	c.RunFor(time.Second)
	require.Equal(t, map[protocol.ValidatorID]int{relay: 1}, answerCounts)
}

func TestAlteredFragmentsAreBlamedOnTheirRelay(t *testing.T) {
	for name, alterFragment := range map[string]func(*fragment){
		"data": func(f *fragment) { f.Part.Data[0]++ },
		"slot": func(f *fragment) { f.Manifest.Slot.Sequence++ },
	} {
		c := newCommittee(t, 1)
		c.isDropped = func(_ hosttest.Packet, f *fragment) bool {
			c.isDropped, f = nil, codec.Clone(f)
			alterFragment(f)
			c.SendMessage(2, 1, f)
			return false
		}
		c.sendBlocks(2, 35_000)
		require.Len(t, c.GetHandlerErrors(), 1, name)
		require.EqualValues(t, 2, c.GetHandlerErrors()[0].From)
		require.Equal(t, 2*len(c.recipients), c.countDeliveries(0, 2*hopDelay)+c.countDeliveries(1, 2*hopDelay))
	}
}

func TestOriginCannotAmplifyThroughARelay(t *testing.T) {
	const relay, nonCandidate = 2, 3
	c := newCommittee(t, 1)
	var captured *fragment
	c.isDropped = func(_ hosttest.Packet, f *fragment) bool {
		captured = f
		return true
	}
	c.sendBlocks(1, 35_000)
	var forwarded []hosttest.Packet
	c.isDropped = func(packet hosttest.Packet, _ *fragment) bool {
		if packet.From != origin {
			forwarded = append(forwarded, hosttest.Packet{From: packet.From, To: packet.To})
		}
		return false
	}
	captured.ForwardTo = []protocol.ValidatorID{7, origin, 7, memberCount}
	for _, recipient := range []protocol.ValidatorID{relay, relay, nonCandidate} {
		c.SendMessage(origin, recipient, captured)
	}
	c.RunFor(2 * hopDelay)
	require.Equal(t, []hosttest.Packet{{From: relay, To: 7}}, forwarded)
}

func TestRelaysRefuseToUploadWithoutBound(t *testing.T) {
	c := newCommittee(t, 1)
	c.relays[0] = c.relays[0][:8]
	c.sendBlocks(1, 1<<20)
	require.Positive(t, c.GetTraffic(origin, new(fragment).Kind()).SentMessages)
	for _, relay := range c.relays[0][1:] {
		require.Zero(t, c.GetTraffic(relay).SentBytes)
	}
}

func TestRepeatedRemindersCauseOneDelivery(t *testing.T) {
	c := newCommittee(t, 1)
	c.sendBlocks(3, 35_000)
	for range 10 {
		c.channels[origin].Send(c.blocks[0], 1)
	}
	c.RunFor(time.Second)
	require.Len(t, c.deliveries[0][1], 2)
}

func TestRelaysServeOnlyTheirGroup(t *testing.T) {
	c := newCommittee(t, 1)
	c.relays = voting.NewRelayGroups(c.relays[0][:voting.GetRelayCount(memberCount)])
	c.isDropped = func(packet hosttest.Packet, _ *fragment) bool {
		require.True(t, packet.From == origin || slices.Contains(c.relays.GetRelays(packet.To), packet.From))
		return false
	}
	c.sendBlocks(1, 27_000)
	require.Equal(t, len(c.recipients), c.countDeliveries(0, 2*hopDelay))
}

func TestLaggingRecipientIsOmittedUntilItRecovers(t *testing.T) {
	c := newCommittee(t, 1)
	c.lagging = 1
	c.sendBlocks(8, 5000)
	require.Empty(t, c.deliveries[7][1])
	c.lagging = origin
	c.sendBlocks(12, 5000)
	require.NotEmpty(t, c.deliveries[19][1])
}

func TestRecipientThatHasCaughtUpGetsTheNextMessage(t *testing.T) {
	c := newCommittee(t, 1)
	c.channels[1].Pause(origin)
	c.sendBlocks(3, 5000)
	require.Empty(t, c.deliveries[2][1])
	for range 2 {
		c.channels[1].CancelPause(origin)
	}
	c.sendBlocks(3, 5000)
	require.NotEmpty(t, c.deliveries[4][1])
	require.Equal(t, 1, c.GetTraffic(1, new(broadcast.Resume[*block]).Kind()).SentMessages)
}

func TestResumeKeepsThePauseOfASlowLink(t *testing.T) {
	c := newCommittee(t, 1)
	c.hasTimelyQuorum = true
	c.sendBlocksWithGrowingDelay()
	c.channels[1].Pause(origin)
	c.channels[1].CancelPause(origin)
	c.sendBlocks(4, 5000)
	require.Empty(t, c.deliveries[22][1])
}

func (c *committee) sendBlocksWithGrowingDelay() {
	for range 20 {
		c.sendBlocks(1, 5000)
		c.queueDelay += interval
	}
	c.RunFor(5 * time.Second)
	c.queueDelay = 0
}

func TestRecipientWithAGrowingQueueIsOmitted(t *testing.T) {
	c := newCommittee(t, 1)
	c.hasTimelyQuorum = true
	c.sendBlocksWithGrowingDelay()
	require.NotEmpty(t, c.deliveries[6][1])
	require.Len(t, c.deliveries[19], len(c.recipients)-1)
	for reminderCount := range 2 { // Only a repeated reminder costs the relays a whole message.
		c.channels[origin].Send(c.blocks[19], 1)
		c.RunFor(time.Second)
		require.Len(t, c.deliveries[19][1], reminderCount)
	}
}

func TestDelayThatTheQuorumSharesOmitsNoRecipient(t *testing.T) {
	c := newCommittee(t, 1)
	c.sendBlocksWithGrowingDelay()
	require.Positive(t, c.GetTraffic(1, new(broadcast.Pause[*block]).Kind()).SentMessages)
	require.Len(t, c.deliveries[19], len(c.recipients))
}

func TestHeavyStreamSpreadsOverAllRelays(t *testing.T) {
	longtest.SkipIfShort(t)
	const blockCount, blockSize = 16, 240_000
	c := newCommittee(t, 1)
	c.sendBlocks(blockCount, blockSize)
	for _, relay := range c.relays[0][1:] {
		turnCount := c.GetTraffic(relay, new(fragment).Kind()).SentMessages / (len(c.recipients) - 1)
		require.Positive(t, turnCount)
	}
}

func TestStalledRecipientIsNotOmitted(t *testing.T) {
	c := newCommittee(t, 1)
	c.hasTimelyQuorum = true
	c.sendBlocks(2, 5000)
	c.nodes[1].Pause()
	c.sendBlocks(10, 5000)
	c.nodes[1].Resume()
	c.sendBlocks(4, 5000)
	require.Len(t, c.deliveries[15], len(c.recipients))
}

func TestFalseSharesDoNotSpoilTheOthers(t *testing.T) {
	payload := slices.Repeat([]byte("payload"), 4000)
	shares, collector := broadcast.EncodeShares(slices.Clone(payload), fragmentSize, memberCount), broadcast.NewCollector()
	falseShares := broadcast.EncodeShares(make([]byte, len(payload)), fragmentSize, memberCount)
	var decoded []byte
	for source, share := range slices.Concat(falseShares[:2], shares[2:]) {
		require.Nil(t, decoded)
		require.NoError(t, collector.AddShare(protocol.ValidatorID(source), &share))
		decoded = collector.DecodePayload(shares[0].Commitment)
		require.Equal(t, source >= 2, collector.HasShare(protocol.ValidatorID(source), shares[0].Commitment))
	}
	require.Equal(t, payload, decoded)
}

func FuzzFragment(f *testing.F) {
	share := broadcast.EncodeShares([]byte("payload"), 4, memberCount)[0]
	codectest.Fuzz(f, &fragment{Manifest: broadcast.Manifest[*block]{Commitment: share.Commitment}, Part: share.Part, ForwardTo: []protocol.ValidatorID{5}})
}

func FuzzRequest(f *testing.F) {
	codectest.Fuzz(f, &broadcast.Request[*block]{Inventory: broadcast.Inventory{Held: 5}})
}

func TestReplacedOriginDoesNotOccupyItsSlot(t *testing.T) {
	c := newCommittee(t, 1)
	c.sendBlocks(1, 50_000)
	c.origin, c.recipients = c.recipients[0], c.recipients[1:]
	c.blocks, c.sendTimes, c.deliveries = nil, nil, nil
	c.sendBlocks(1, 60_000)
	require.Equal(t, len(c.recipients), c.countDeliveries(0, 2*hopDelay))
}

func TestUnboundedGrowthByTheMessagesOfOneOrigin(t *testing.T) {
	c := newBoundedCommittee(t, 1, 120_000)
	c.sendBlocks(protocol.MaxPipelineDepth+1, 50_000)
	require.Equal(t, len(c.recipients), c.countDeliveries(1, time.Second))
	require.Zero(t, c.countDeliveries(2, time.Second))
	require.Equal(t, len(c.recipients), c.countDeliveries(protocol.MaxPipelineDepth, time.Second), "the first message is no longer current")
}

func TestAbandonedMessageIsNoLongerBeingReceived(t *testing.T) {
	c := newCommittee(t, 1)
	c.isDropped = func(packet hosttest.Packet, _ *fragment) bool { return packet.From != origin }
	c.sendBlocks(1, 50_000)
	isReceiving := func(channel *broadcast.Channel[*block]) bool { return channel.IsReceiving(0) }
	require.True(t, slices.ContainsFunc(c.channels, isReceiving))
	c.blocks = append(c.blocks, make([]*block, 2*protocol.MaxPipelineDepth)...) // Small messages have decided its slot.
	c.RunFor(5 * time.Second)
	require.False(t, slices.ContainsFunc(c.channels, isReceiving))
}

func TestRelayIsNotBlamedForAManifestOfTheOriginsOtherKey(t *testing.T) {
	for _, isOtherKey := range []bool{false, true} {
		c := newCommittee(t, 1)
		c.editKeys = func(participants *broadcast.Participants) {
			if isOtherKey {
				participants.OtherOriginKeys = []protocol.Address{participants.OriginKey}
			}
			participants.OriginKey = protocol.DeriveDevelopmentKey(0).Public()
		}
		c.sendBlocks(1, 10*fragmentSize)
		require.Empty(t, c.deliveries[0])
		require.Equal(t, isOtherKey, len(c.GetHandlerErrors()) == 0)
	}
}
