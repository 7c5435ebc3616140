package adversary

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// AnyLeaderFault stands for one of the shard leaders' behaviors that leave no proof, chosen by the validator's ID.
// In one validator they would hide each other.
const AnyLeaderFault = "any-leader-fault"

// fakeProbeDelay exceeds the time that any class needs for a probe's proof.
const fakeProbeDelay = 300 * time.Millisecond

func resolveLeaderFault(names []string, id protocol.ValidatorID) []string {
	if !slices.Contains(names, AnyLeaderFault) {
		return names
	}
	faults := []string{
		"censor", "drop-forwards", "resign-in-turn", "slow-leader", "withhold-blocks", "withhold-certificates", "withhold-credits", "withhold-proposals",
	}
	return append(slices.Clip(names), faults[int(id)%len(faults)])
}

// fakeCapacity delays its answers to pings, so that even a slow machine appears to need no time for a proof.
func fakeCapacity(i *interceptor) {
	interceptSends(i, func(response *probe.Response, peers []protocol.ValidatorID) {
		if len(response.Proof) > 0 {
			i.transmitMessage(response, peers...)
		} else {
			i.After(fakeProbeDelay, func() { i.transmitMessage(response, peers...) })
		}
	})
}

// reportFalseLoad makes a leader's headers report an overload.
func reportFalseLoad(i *interceptor) {
	filterReceives(i, func(_ protocol.ValidatorID, forward *ingress.Forward) bool {
		forward.RefusedCount += protocol.MaxBlockPayments
		return true
	})
}

// dropForwards includes no transfer.
func dropForwards(i *interceptor) {
	filterReceives(i, func(_ protocol.ValidatorID, forward *ingress.Forward) bool {
		term, isOpen := i.findTerm(forward.Shard, protocol.NewTermNumber(forward.Term.GetIndex(), protocol.MaxAttempt))
		return isOpen && term.Leader != i.config.ID
	})
}

// withholdShardProposals sends a shard leader's heartbeats, but none of its blocks.
func withholdShardProposals(i *interceptor) {
	filterSends(i, func(proposal *shard.Proposal) bool {
		_, isOwn := i.findOwnTerm(&proposal.Block.Header)
		return !isOwn
	})
}
