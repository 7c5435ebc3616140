package proposer

import (
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// paymentsPerKilobyte follows from the encoded size of a transfer with one payee.
const paymentsPerKilobyte = 6

// EstimateRate returns the payments per second that the measured capacities of the leader of term, and of its fastest
// quorum, suggest. A fifth of the seats cannot raise it above the capacity of an honest member.
func EstimateRate(root *rootchain.State, term *rootchain.Term) int {
	capacities := make([]reputation.Capacity, term.Committee.Size())
	for seat, id := range term.Committee.Members {
		capacities[seat] = root.Validators[id].Capacity
	}
	slices.Sort(capacities)
	quorumCapacity := capacities[len(capacities)-protocol.ShardQuorum(len(capacities))]
	return int(min(quorumCapacity, root.Validators[term.Leader].Capacity)) * paymentsPerKilobyte
}
