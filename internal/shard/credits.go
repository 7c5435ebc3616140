package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/mempool"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxBufferedCredits bounds a leader's unverified deliveries, in units of one credit or hash.
	maxBufferedCredits = 8 * protocol.MaxBlockCredits
	// deliveryOverhead is charged for each delivery, which bounds their number too.
	deliveryOverhead = 64
	// pullPeerCount is the number of source members that one pull asks.
	pullPeerCount = 2
	// maxAskedPeers is the number of recently asked members whose answers are accepted.
	maxAskedPeers = 8 * pullPeerCount
)

// pushCredits sends the credits from position start of a stream, and reports whether state has any.
func pushCredits(env *environment, state *ledger.State, destination protocol.ShardID, start protocol.Position, peers ...protocol.ValidatorID) bool {
	delivery, found := state.GetDelivery(destination, start, protocol.MaxBlockPayments)
	if found {
		env.Loop.Send(&CreditPush{Destination: destination, Delivery: delivery}, peers...)
	}
	return found
}

// creditBuffer holds a leader's inbound deliveries. They arrive before they are final, so they are
// verified only when a block is built (S9).
type creditBuffer struct {
	*environment
	shard   protocol.ShardID
	quota   *mempool.Quota[protocol.ValidatorID]
	streams []inboundStream // By source.
}

type inboundStream struct {
	deliveries []bufferedDelivery // Ascending by Start.
	askedPeers []protocol.ValidatorID
	nextPull   time.Duration
}

type bufferedDelivery struct {
	*protocol.Delivery
	from     protocol.ValidatorID
	deadline time.Duration
}

func (d bufferedDelivery) getWeight() int {
	return int(d.End()-d.Start) + len(d.Batches) + len(d.LaterBatches) + deliveryOverhead
}

func newCreditBuffer(env *environment, shard protocol.ShardID) *creditBuffer {
	return &creditBuffer{
		environment: env,
		shard:       shard,
		quota:       mempool.NewQuota[protocol.ValidatorID]("peer", maxBufferedCredits),
		streams:     make([]inboundStream, env.parameters.ShardCount),
	}
}

// addDelivery reports whether the sender is a leader of the source or was asked.
func (b *creditBuffer) addDelivery(from protocol.ValidatorID, delivery *protocol.Delivery) bool {
	stream := &b.streams[delivery.Source]
	if !slices.Contains(listLeaders(b.root.Shards[delivery.Source]), from) && !slices.Contains(stream.askedPeers, from) {
		return false
	}
	buffered := bufferedDelivery{delivery, from, b.Loop.Elapsed() + 2*b.parameters.LeaderTimeout}
	if b.quota.Reserve(from, buffered.getWeight()) == nil {
		index, _ := slices.BinarySearchFunc(stream.deliveries, delivery.Start, func(d bufferedDelivery, start protocol.Position) int {
			return cmp.Compare(d.Start, start)
		})
		stream.deliveries = slices.Insert(stream.deliveries, index, buffered)
	}
	return true
}

func (b *creditBuffer) isFinal(d bufferedDelivery) bool {
	return d.Height <= b.root.GetHead(d.Source).Height
}

// pullMissing asks for the final credits after cursors that no delivery holds, and reports whether a
// delivery holds any.
func (b *creditBuffer) pullMissing(cursors []protocol.Position) (hasCredits bool) {
	for source, cursor := range cursors {
		stream, record := &b.streams[source], b.root.Shards[source]
		continuesStream := func(d bufferedDelivery) bool { return b.isFinal(d) && d.Start <= cursor && cursor < d.End() }
		switch {
		case record.Head.Sent[b.shard] <= cursor:
		case slices.ContainsFunc(stream.deliveries, continuesStream):
			hasCredits = true
		case b.Loop.Elapsed() >= stream.nextPull:
			peers := b.drawMembers(protocol.ShardID(source), pullPeerCount)
			b.Loop.Send(&CreditPull{Source: protocol.ShardID(source), Destination: b.shard, Start: cursor}, peers...)
			asked := slices.Concat(peers, stream.askedPeers)
			stream.askedPeers = asked[:min(len(asked), maxAskedPeers)]
			stream.nextPull = b.Loop.Elapsed() + b.parameters.BlockInterval
		}
	}
	return hasCredits
}

// listFinalDeliveries rotates the first source with height, so that full blocks starve no stream.
func (b *creditBuffer) listFinalDeliveries(height protocol.Height) []*protocol.Delivery {
	var deliveries []*protocol.Delivery
	for offset := range b.streams {
		for _, d := range b.streams[(int(height)+offset)%len(b.streams)].deliveries {
			if b.isFinal(d) {
				deliveries = append(deliveries, d.Delivery)
			}
		}
	}
	return deliveries
}

// pruneDeliveries drops, after a block with cursors, the deliveries that it applied or refused.
func (b *creditBuffer) pruneDeliveries(cursors []protocol.Position) {
	for source, cursor := range cursors {
		stream := &b.streams[source]
		stream.deliveries = slices.DeleteFunc(stream.deliveries, func(d bufferedDelivery) bool {
			isObsolete := b.isFinal(d) && d.Start <= cursor || b.Loop.Elapsed() >= d.deadline
			if isObsolete {
				b.quota.Release(d.from, d.getWeight())
			}
			return isObsolete
		})
	}
}
