package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// activeRootBlocks is the number of root blocks in which an active stream has a new credit.
const activeRootBlocks = 6

// checkStream reports whether source has recent credits that the head of destination should have staged, and whether it
// has not. due is the source's header with the last of them. The result depends on neither the root's pace nor that of the voters.
func (e *environment) checkStream(source, destination protocol.ShardID) (due *protocol.ShardHeader, isLate bool) {
	head := e.root.GetHead(destination)
	index := slices.IndexFunc(e.recentRoots, func(root *rootchain.State) bool { return root.Height == head.RootHeight+1 })
	if index < activeRootBlocks {
		return nil, false
	}
	roots := e.recentRoots[index-activeRootBlocks : index+1]
	// A source's block preceded the head if the root recorded it this early, and it has a much older block time.
	for _, root := range slices.Backward(roots) {
		if due = root.GetHead(source); head.Timestamp.Sub(due.Timestamp) <= e.parameters.RootInterval+e.getTickInterval() {
			continue
		}
		if due.Sent[destination] > roots[0].GetHead(source).Sent[destination] {
			return due, e.root.GetSettledPosition(destination, source) < due.Sent[destination]
		}
		break
	}
	return nil, false
}

// isStagingLate reports whether the head of shard has missed most of its active streams.
func (e *environment) isStagingLate(shard protocol.ShardID) bool {
	balance := 0
	for source := range e.root.ListOpenShards() {
		if due, isLate := e.checkStream(protocol.ShardID(source), shard); isLate {
			balance++
		} else if due != nil {
			balance--
		}
	}
	return balance > 0
}

// CreditSubscription asks a backup of Source to push a stream for the rest of the term, because its leader's pushes are
// late or false.
type CreditSubscription struct{ CreditPull }

// Kind implements host.Message.
func (*CreditSubscription) Kind() host.Kind { return KindCreditSubscription }

// Code implements codec.Value.
func (s *CreditSubscription) Code(c *codec.Codec) { s.CreditPull.Code(c) }

// subscribeLateStreams asks the next backup of each late source, once the previous one has had the time to settle credits.
func (b *creditBuffer) subscribeLateStreams(parent *ledger.State) {
	for source := range protocol.ShardID(len(b.streams)) {
		if _, isLate := b.checkStream(source, b.shard); !isLate {
			continue
		}
		stream, term := &b.streams[source], b.getActiveTerm(source)
		backups := listBackups(b.root.Shards[source], term.GetIndex())
		if len(backups) == 0 || b.root.GetHead(b.shard).RootHeight <= stream.subscriptionHeight+1 {
			continue
		}
		backup := backups[(slices.Index(backups, stream.backup.peer)+1)%len(backups)]
		stream.backup, stream.subscriptionHeight = subscription{backup, term.GetIndex()}, b.root.Height+1
		staged, _ := parent.GetStreamEnds(source)
		b.Loop.Send(&CreditSubscription{CreditPull{Source: source, Destination: b.shard, Start: staged.Position}}, backup)
	}
}

// subscription is the other end of a CreditSubscription, and the source's term.
type subscription struct {
	peer protocol.ValidatorID
	term protocol.TermIndex
}

func (r *replica) handleCreditSubscription(from protocol.ValidatorID, message *CreditSubscription) error {
	if err := r.checkShard(message.Destination); err != nil || r.subscriptionAnswers.IsExceeded(from, r.Loop.Elapsed()) {
		return err
	}
	state := findNewestState(r.pipeline)
	if state == nil || !slices.Contains(r.listLeaders(message.Destination), from) {
		return errEarly
	}
	r.subscribers[message.Destination] = subscription{from, r.getActiveTerm(r.shard).GetIndex()}
	r.subscriptionAnswers.AddCost(from, r.getPullCost(), r.Loop.Elapsed())
	if push := newCreditPush(state, message.Destination, message.Start); push != nil {
		r.Loop.Send(push, from)
	}
	return nil
}

// pushToSubscribers takes the state after a block that follows previous.
func (r *replica) pushToSubscribers(previous *protocol.ShardHeader, state *ledger.State) {
	for destination, subscriber := range r.subscribers {
		if subscriber.term != state.Header().Term.GetIndex() {
			continue
		}
		if push := newCreditPush(state, protocol.ShardID(destination), previous.Sent[destination]); push != nil {
			r.Loop.Send(push, subscriber.peer)
		}
	}
}
