package proposer

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// paymentsPerKilobyte follows from the encoded size of a transfer with one payee.
const paymentsPerKilobyte = 6

// EstimateQuorumRate returns the payments per second that the measured capacities of the fastest quorum of committee
// suggest, without absentIDs. A fifth of the seats cannot raise it above the capacity of an honest member.
func EstimateQuorumRate(root *rootchain.State, committee *protocol.Committee, absentIDs ...protocol.ValidatorID) int {
	capacities := make([]reputation.Capacity, committee.Size())
	for seat, id := range committee.Members {
		if !slices.Contains(absentIDs, id) {
			capacities[seat] = root.Validators[id].Capacity
		}
	}
	slices.Sort(capacities)
	return int(capacities[len(capacities)-protocol.ShardQuorum(len(capacities))]) * paymentsPerKilobyte
}

// EstimateRate is EstimateQuorumRate, limited by the capacity of the leader of term.
func EstimateRate(root *rootchain.State, term *rootchain.Term, absentIDs []protocol.ValidatorID) int {
	return min(EstimateQuorumRate(root, term.Committee, absentIDs...), int(root.Validators[term.Leader].Capacity)*paymentsPerKilobyte)
}

// LimitTakeoverRate returns the part of capacity, a result of EstimateRate, that a leader uses after a takeover. A backlog then fills
// its first blocks, and the estimate includes members that may not vote. The proven rate alone is only the load, which drains nothing.
func LimitTakeoverRate(parameters *protocol.Parameters, history *History, capacity int) int {
	const drainFactor = 2
	interval := GetShortInterval(parameters)
	return min(capacity, int(time.Duration(drainFactor*history.getProvenRate(interval))*time.Second/interval))
}
