package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxBufferedCredits bounds the deliveries pushed to a leader, in units of one credit or hash.
	maxBufferedCredits = 8 * protocol.MaxBlockCredits
	// deliveryOverhead is charged for each delivery, which bounds their number too.
	deliveryOverhead = 64
	// A pull asks between minPullPeers and maxPullPeers source members. A faulty source leader can force a pull in
	// every round, and two that fail in a row would cost the destination's leader its term.
	minPullPeers, maxPullPeers = 2, 6
	// maxOpenPulls is the number of recent pulls of one stream whose answers are accepted.
	maxOpenPulls = 8 * maxPullPeers
	// maxAnswerWeight fits a result of newCreditPush: its credits, and the batches of a full outbox.
	maxAnswerWeight = 2 * protocol.MaxBlockPayments
)

// creditBuffer is a leader's end of all credit streams. It pushes each block's batches when the block is built, so
// that their destinations stage them before they are final. Inbound ones are verified only when a block takes them.
type creditBuffer struct {
	*environment
	shard    protocol.ShardID
	quota    *bounded.Quota
	streams  []inboundStream  // By source.
	outbound []outboundStream // By destination.

	// cursors and hasResolutions cache checkedParent.GetResolvedCursors(checkedRoot), because each push causes a check.
	checkedParent  *ledger.State
	checkedRoot    *rootchain.State
	cursors        []protocol.Position
	hasResolutions bool
}

type inboundStream struct {
	deliveries []bufferedDelivery // Ascending by Start.
	pulls      []openPull         // Oldest first.
	nextPull   time.Duration
	hasNewPush bool // Since the leader's last block.
	// refutedTerm is the newest source attempt with a refuted claim. Invented credits cost their sender nothing,
	// and would displace those of other sources.
	refutedTerm protocol.TermNumber
	// backup pushes the stream too, for the blocks of this leader from about subscriptionHeight.
	backup             subscription
	subscriptionHeight protocol.RootHeight
}

func (s *inboundStream) isFromBackup(d bufferedDelivery) bool {
	return s.backup == subscription{d.from, d.Term.GetIndex()}
}

// openPull is a CreditPull that peer has not answered.
type openPull struct {
	peer  protocol.ValidatorID
	start protocol.Position
}

type bufferedDelivery struct {
	*protocol.StagedDelivery
	from        protocol.ValidatorID
	deadline    time.Duration
	isAnswer    bool
	reservation *bounded.Reservation // Nil for an answer.
}

func (d bufferedDelivery) getWeight() int {
	return int(d.End()-d.Start) + len(d.Batches) + len(d.LaterBatches) + deliveryOverhead
}

func newCreditBuffer(env *environment, shard protocol.ShardID) *creditBuffer {
	return &creditBuffer{
		environment: env,
		shard:       shard,
		quota:       bounded.NewEvictingQuota(maxBufferedCredits),
		streams:     make([]inboundStream, env.parameters.ShardCount),
		outbound:    make([]outboundStream, env.parameters.ShardCount),
	}
}

// addDelivery reports whether push answers a pull or comes from the leader or the chosen backup of its term. An answer
// bypasses the quota, which colluding peers can exhaust. Answers are bounded regardless: a stream sends
// no further pull while it holds one, and the next block consumes it.
func (b *creditBuffer) addDelivery(from protocol.ValidatorID, push *CreditPush) bool {
	delivery := &protocol.StagedDelivery{Delivery: *push.Delivery, Term: push.Term, OutboxRoot: push.OutboxRoot}
	stream := &b.streams[delivery.Source]
	buffered := bufferedDelivery{StagedDelivery: delivery, from: from, deadline: b.Loop.Elapsed() + 2*b.parameters.LeaderTimeout}
	pullIndex := slices.Index(stream.pulls, openPull{from, delivery.Start})
	switch term, isOpen := b.root.Shards[delivery.Source].FindTerm(push.Term); {
	case pullIndex >= 0 && b.isFinal(buffered) && delivery.End() > delivery.Start && buffered.getWeight() <= maxAnswerWeight:
		stream.pulls, buffered.isAnswer = slices.Delete(stream.pulls, pullIndex, pullIndex+1), true
	case !isOpen || term.Leader != from && stream.backup != (subscription{from, term.GetIndex()}) || term.GetIndex() > b.getRecipientTerm(delivery.Source).GetIndex():
		return false
	default:
		var err error
		buffered.reservation, err = b.quota.Reserve(buffered.getWeight(), func() {
			stream.deliveries = slices.DeleteFunc(stream.deliveries, func(d bufferedDelivery) bool { return d.StagedDelivery == delivery })
		}, uint64(from))
		if err != nil {
			return true
		}
	}
	index, _ := slices.BinarySearchFunc(stream.deliveries, delivery.Start, func(d bufferedDelivery, start protocol.Position) int {
		return cmp.Compare(d.Start, start)
	})
	stream.deliveries, stream.hasNewPush = slices.Insert(stream.deliveries, index, buffered), true
	return true
}

func (b *creditBuffer) isFinal(d bufferedDelivery) bool {
	return d.Height <= b.root.GetHead(d.Source).Height
}

// isRefuted reports whether the root has recorded another block than the one that a leader's push claims.
func (b *creditBuffer) isRefuted(d bufferedDelivery) bool {
	_, isRetained := b.root.FindOutboxRoot(d.Source, d.Height)
	return !d.isAnswer && isRetained && !b.root.HasRecorded(d.GetClaim())
}

// pullMissing asks for the final credits after cursors that no delivery holds, and reports whether a
// delivery holds any.
func (b *creditBuffer) pullMissing(cursors []protocol.Position) (hasCredits bool) {
	for source, cursor := range cursors {
		stream, record := &b.streams[source], b.root.Shards[source]
		continuesStream := func(d bufferedDelivery) bool { return b.isFinal(d) && d.Start <= cursor && cursor < d.End() }
		switch {
		case slices.ContainsFunc(stream.deliveries, continuesStream):
			hasCredits = true
		case record.Head.Sent[b.shard] <= cursor:
		case b.Loop.Elapsed() >= stream.nextPull:
			peers := b.drawPullPeers(record.Term.Committee, record.Head.Sent[b.shard]-cursor)
			b.Loop.Send(&CreditPull{Source: protocol.ShardID(source), Destination: b.shard, Start: cursor}, peers...)
			for _, peer := range peers {
				stream.pulls = bounded.Append(stream.pulls, openPull{peer, cursor}, maxOpenPulls)
			}
			stream.nextPull = b.Loop.Elapsed() + b.parameters.RootInterval
		}
	}
	return hasCredits
}

// drawPullPeers returns random reachable members (L7, L8): fewer as their answers grow with missingCount.
func (b *creditBuffer) drawPullPeers(committee *protocol.Committee, missingCount protocol.Position) []protocol.ValidatorID {
	peers := slices.Clone(schedule.SelectCandidates(b.root, committee))
	b.Loop.Random().Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), max(int(protocol.MaxBlockPayments/missingCount), minPullPeers), maxPullPeers)]
}

// pruneDeliveries drops, after the block that led to state, the deliveries that it applied or refused. If the
// block has advanced a stream, it has only lacked capacity for those that still verify.
func (b *creditBuffer) pruneDeliveries(parentCursors []protocol.Position, state *ledger.State) {
	cursors := state.Header().Cursors
	for source, cursor := range cursors {
		stream := &b.streams[source]
		stream.deliveries = slices.DeleteFunc(stream.deliveries, func(d bufferedDelivery) bool {
			if b.isRefuted(d) && stream.isFromBackup(d) {
				stream.backup.term = 0
			} else if b.isRefuted(d) {
				stream.refutedTerm = max(stream.refutedTerm, d.Term)
			}
			wasOffered := b.isFinal(d) && d.Start <= cursor
			isDeferred := wasOffered && cursor > parentCursors[source] && cursor < d.End() && state.CanDeliver(b.root, &d.Delivery)
			isObsolete := wasOffered && !isDeferred || b.Loop.Elapsed() >= d.deadline
			if isObsolete {
				d.reservation.Release()
			}
			return isObsolete
		})
	}
	// No forged delivery continues a stream at this instant, so a flood cannot suppress a pull.
	b.pullMissing(cursors)
}

// isBlockNeeded reports whether the block after parent has credits to stage or apply. It pulls those that are
// missing, and pushes its own again to new leaders.
func (b *creditBuffer) isBlockNeeded(parent *ledger.State) bool {
	if b.checkedParent != parent || b.checkedRoot != b.root {
		b.checkedParent, b.checkedRoot = parent, b.root
		b.cursors, b.hasResolutions = parent.GetResolvedCursors(b.root)
		b.followLeaders()
	}
	return b.pullMissing(b.cursors) || b.hasResolutions || slices.ContainsFunc(b.streams, func(s inboundStream) bool { return s.hasNewPush })
}

func (b *creditBuffer) followLeaders() {
	for destination := range b.outbound {
		b.outbound[destination].followLeader(b.environment, protocol.ShardID(destination))
	}
}

// fillDraft adds the inbound credits for the block after parent to draft. It rotates the first source with the
// height, so that full blocks starve no stream.
func (b *creditBuffer) fillDraft(parent *ledger.State, draft *ledger.Draft) {
	for offset := range b.streams {
		stream := &b.streams[(int(parent.Header().Height)+offset)%len(b.streams)]
		stream.hasNewPush = false
		for _, d := range stream.deliveries {
			if b.isFinal(d) {
				draft.Deliveries = append(draft.Deliveries, &d.Delivery)
			} else if stream.isFromBackup(d) || d.Term.GetIndex() > stream.refutedTerm.GetIndex() || d.Term > stream.refutedTerm && d.Term == b.root.Shards[d.Source].Term.Number {
				draft.Staged = append(draft.Staged, d.StagedDelivery)
			}
		}
	}
}

// observeBlock takes each block that the leader has built, and pushes its batches to their destinations.
func (b *creditBuffer) observeBlock(parent *ledger.State, execution *ledger.Execution) {
	b.pruneDeliveries(parent.Header().Cursors, execution.State)
	b.subscribeLateStreams(execution.State)
	b.followLeaders()
	for destination, start := range parent.Header().Sent {
		if push := newCreditPush(execution.State, protocol.ShardID(destination), start); push != nil {
			b.outbound[destination].sendPush(b.environment, push)
		}
	}
}
