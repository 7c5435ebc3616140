package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// StopAndCopy is the baseline handover, against which the product's is measured. Config.Behaviors accepts
// it, but it is no attack and not in ListBehaviors: every validator of a network must run it.
const StopAndCopy = "stop-and-copy"

const (
	kindCopyDone = host.KindBaseProbe - 1
	// maxCopyingPercent is the share of a committee for which a stopped shard does not wait. The product's
	// epoch switch leaves out the same share.
	maxCopyingPercent = 10
	// maxHeldForwards bounds the messages that wait for a shard to resume. Older ones are retransmitted anyway.
	maxHeldForwards = 128
)

// copyDone tells a committee that a mover has the state of its shard.
type copyDone struct{ epoch protocol.Epoch }

func (*copyDone) Kind() host.Kind { return kindCopyDone }

func (m *copyDone) Code(c *codec.Codec) { codec.Uint(c, &m.epoch) }

// copyBarrier is one loop's view of a stop-and-copy handover. A mover fetches nothing until its new
// epoch begins. From then on, its new committee forwards no transfer until the movers have voted, or for
// at most half an epoch.
type copyBarrier struct {
	*interceptor
	assignment *rootchain.Assignment
	copying    []protocol.ValidatorID // the movers into this validator's committee that are not done
	held       []func()
	doneEpoch  protocol.Epoch
}

func installStopAndCopy(i *interceptor) {
	b := &copyBarrier{interceptor: i}
	filterSends(i, func(request *statesync.ChunkRequest) bool { return b.getRoot().IsSeated(b.config.ID, request.Shard) })
	filterSends(i, func(request *statesync.BlockRequest) bool { return b.getRoot().IsSeated(b.config.ID, request.Shard) })
	filterSends(i, func(submit *ingress.Submit) bool { return submit.Stream != 0 }) // Copies of held forwards.
	interceptSends(i, b.sendVote)
	interceptSends(i, b.holdForward)
	// The loop that forwards transfers is the one that handles their refusals.
	i.onRegister = func(kind host.Kind) {
		if kind == new(ingress.Acknowledgement).Kind() {
			host.Handle(i.Host, b.handleCopyDone)
			host.Repeat(i.Host, i.parameters.RootInterval/4, b.releaseForwards)
		}
	}
	i.repeatWhileActive(i.parameters.LeaderTimeout, b.claimReadiness)
}

// claimReadiness keeps the root from extending the epoch for downloads that have not started.
func (b *copyBarrier) claimReadiness() {
	root := b.getRoot()
	if root.NextAssignment == nil {
		return
	}
	epoch := root.NextAssignment.Epoch
	id, _ := root.NextAssignment.FindShard(b.config.ID)
	committee := root.NextAssignment.Shards[id]
	if seat, isMember := committee.FindSeat(b.config.ID); isMember && !root.Shards[id].Ready.Has(seat) {
		vote, _ := b.signer.SignReadiness(committee, epoch, id)
		b.submitToRoot(protocol.RootBody{Ready: []*protocol.ReadyCertificate{vote}})
	}
}

func (b *copyBarrier) sendVote(vote *shard.Vote, peers []protocol.ValidatorID) {
	b.transmitMessage(vote, peers...)
	root := b.getRoot()
	isMover := root.Validators[b.config.ID].Cohort == assignment.GetMovingCohort(root.Epoch, b.parameters.CohortCount)
	if members := root.Assignment.Shards[vote.Block.Shard].Members; isMover && b.doneEpoch < root.Epoch && slices.Contains(members, b.config.ID) {
		b.doneEpoch = root.Epoch
		b.transmitMessage(&copyDone{root.Epoch}, members...)
	}
}

func (b *copyBarrier) handleCopyDone(from protocol.ValidatorID, done *copyDone) error {
	if b.isStopped() && done.epoch == b.assignment.Epoch {
		b.copying = slices.DeleteFunc(b.copying, func(id protocol.ValidatorID) bool { return id == from })
	}
	return nil
}

func (b *copyBarrier) holdForward(forward *ingress.Forward, peers []protocol.ValidatorID) {
	if !b.isStopped() {
		b.transmitMessage(forward, peers...)
		return
	}
	forward, peers = codec.Clone(forward), slices.Clone(peers)
	b.held = bounded.Append(b.held, func() { b.transmitMessage(forward, peers...) }, maxHeldForwards)
}

func (b *copyBarrier) releaseForwards() {
	if !b.isStopped() {
		for _, transmit := range b.held {
			transmit()
		}
		b.held = nil
	}
}

func (b *copyBarrier) isStopped() bool {
	if !b.isActive() {
		return false
	}
	root := b.getRoot()
	id, _ := root.Assignment.FindShard(b.config.ID)
	members := root.Assignment.Shards[id].Members
	if previous := b.assignment; previous != nil && previous.Epoch != root.Epoch {
		b.copying = slices.DeleteFunc(slices.Clone(members), func(member protocol.ValidatorID) bool {
			return previous.Shards[id].HasMember(member)
		})
	}
	b.assignment = root.Assignment
	return len(b.copying) > len(members)*maxCopyingPercent/100 && root.Timestamp.Sub(root.EpochStart) < b.parameters.EpochDuration/2
}
