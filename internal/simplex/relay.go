package simplex

import (
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/internal/voting"
	"github.com/salvora/salvora/protocol"
)

const (
	relayConnectionGroup = "simplex-relay"
	// maxRelayFanout reaches protocol.MaxCommitteeSize members in two hops.
	maxRelayFanout = 64
	// maxDirectBytes is the total that a leader sends without relays. It takes 42 ms at 50 Mbit/s,
	// about as long as the hop that it saves.
	maxDirectBytes = 256 << 10
	// maxRetryBytes bounds the total that one direct retry sends, beyond a single copy.
	maxRetryBytes = 2 << 20
)

// getRelayFanout returns the smallest fanout that reaches memberCount members in two hops.
func getRelayFanout(memberCount int) int {
	fanout := 1
	for 1+fanout+fanout*fanout < memberCount {
		fanout++
	}
	return fanout
}

// getRelayOrder uses one salt for the whole epoch, so that the trees share their connections.
func getRelayOrder(config *EpochConfig, leader protocol.ValidatorID) []protocol.ValidatorID {
	return slices.Clone(config.GetRelayOrder(leader, uint64(config.Epoch)))
}

// findDefaultRelay returns the relay of member in the first leader's tree, if it has one. An
// outbound-only member must open that connection itself.
func findDefaultRelay(config *EpochConfig, member protocol.ValidatorID) []protocol.ValidatorID {
	order := getRelayOrder(config, config.Leaders[0])
	fanout := getRelayFanout(len(order))
	for _, relay := range voting.GetRelayChildren(order, fanout, order[0]) {
		if slices.Contains(voting.GetRelayChildren(order, fanout, relay), member) {
			return []protocol.ValidatorID{relay}
		}
	}
	return nil
}

// disseminateProposal sends the current leader's proposal to peers: directly if it is small, and
// otherwise through a tree in which the strongest responsive members replace unresponsive relays.
func disseminateProposal(loop host.Host, config *EpochConfig, schedule *schedule, proposal Proposal, peers []protocol.ValidatorID) {
	if len(codec.Encode(&proposal))*len(peers) <= maxDirectBytes {
		loop.Send(&proposal, peers...)
		return
	}
	order := getRelayOrder(config, schedule.getLeader(schedule.run))
	fanout := getRelayFanout(len(order))
	relays, leaves := order[1:1+fanout], order[1+fanout:]
	for index, relay := range relays {
		if schedule.isResponsive(relay) {
			continue
		}
		if substitute := slices.IndexFunc(leaves, schedule.isResponsive); substitute >= 0 {
			relays[index], leaves[substitute] = leaves[substitute], relay
		}
	}
	for _, relay := range relays {
		addressed := proposal
		addressed.ForwardTo = voting.GetRelayChildren(order, fanout, relay)
		loop.Send(&addressed, relay)
	}
}

// resendProposal sends proposal to as many candidates as maxRetryBytes allows: responsive ones
// first, and otherwise at random. It reorders candidates.
func resendProposal(loop host.Host, schedule *schedule, proposal *Proposal, candidates []protocol.ValidatorID) {
	loop.Random().Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	var responsive, others []protocol.ValidatorID
	for _, candidate := range candidates {
		if schedule.isResponsive(candidate) {
			responsive = append(responsive, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	count := min(len(candidates), 1+maxRetryBytes/len(codec.Encode(proposal)))
	loop.Send(proposal, append(responsive, others...)[:count]...)
}
