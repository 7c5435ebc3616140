package retry

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// minRouteWidth is the fewest active members, so that one's failure shows in a comparison with the others.
	minRouteWidth = 3
	// transfersPerMember in flight add one active member. That is about 300 transfers/s, or 6 kB in
	// each round trip of 100 ms, which a lossy TCP connection carries (L9).
	transfersPerMember = 256
	// avoidanceCost is added to the transfers in flight at a member that is avoided. It is finite, so that
	// a stalled or overloaded committee does not move its whole load to the last unsuspected member.
	avoidanceCost = 4 * transfersPerMember
)

// Member is a directly reachable member of a committee.
type Member struct {
	Node      NodeID
	Capacity  uint64 // From the root state, in any unit.
	IsLeaving bool
	IsLeader  bool
}

// route chooses the nodes for one shard. A member becomes active by accepting a copy of a transfer, so no
// payment waits for an untested one. An active member stays until it is suspected, leaves or lags.
type route struct {
	nodes      *nodeTable
	random     *rand.Rand
	hedgeDelay time.Duration

	candidates     []*node        // The faster half. Capacity can be faked, so it does not rank them (L2).
	isRetained     map[*node]bool // Includes slightly slower members, so that noise replaces none.
	active, trials []*node
	// prover is the latest node to prove a transfer of this shard. A node's proofs for other shards do not count, or
	// a stalled shard would move its backlog to the active members of the others.
	prover *node
}

func (r *route) setMembers(members []Member) {
	members = slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.IsLeaving })
	if index := slices.IndexFunc(members, func(m Member) bool { return m.IsLeader }); index >= 0 && len(members) > minRouteWidth {
		members = slices.Delete(members, index, index+1) // Its processor limits the committee, and an entry costs more than the hop saves.
	}
	slices.SortStableFunc(members, func(a, b Member) int { return cmp.Compare(b.Capacity, a.Capacity) })
	r.candidates, r.isRetained = nil, make(map[*node]bool)
	for _, member := range members {
		n, median := r.nodes.getNode(member.Node), members[min(max(len(members)/2, minRouteWidth), len(members))-1].Capacity
		if r.isRetained[n] = member.Capacity >= median/2; member.Capacity >= median {
			r.candidates = append(r.candidates, n)
		}
	}
}

func (r *route) isAvoided(member *node, now time.Duration) bool {
	return member.isSuspect(now) || !r.isRetained[member]
}

func (r *route) getTrialTimeout() time.Duration { return 2 * r.hedgeDelay }

// updateActive returns the members that need a copy of a transfer, for a load of transferCount.
func (r *route) updateActive(transferCount int, queueingDelay, now time.Duration) (newTrials []*node) {
	r.suspectLagging(queueingDelay, now)
	r.trials = slices.DeleteFunc(r.trials, func(member *node) bool {
		switch {
		case member.hasAccepted:
			r.active = append(r.active, member)
		case now-member.sendTime > r.getTrialTimeout():
			member.markSuspect(now)
		}
		return member.hasAccepted || member.suspicionTime > member.sendTime
	})
	width := minRouteWidth + transferCount/transfersPerMember
	missingCount, surplusCount := width-len(r.trials), len(r.active)-width
	r.active = slices.DeleteFunc(r.active, func(member *node) bool {
		if !r.isAvoided(member, now) {
			missingCount--
			return false
		}
		surplusCount-- // One that still answers, or has done so since its suspicion, stays until it is replaced.
		return surplusCount >= 0 || now-member.reportTime > r.hedgeDelay && !member.hasAccepted
	})
	if missingCount <= 0 || len(r.candidates) == 0 {
		return nil
	}
	unused := slices.DeleteFunc(slices.Clone(r.candidates), func(member *node) bool {
		return member.isSuspect(now) && now-member.sendTime < r.getTrialTimeout() || slices.Contains(r.active, member) || slices.Contains(r.trials, member)
	})
	r.random.Shuffle(len(unused), func(a, b int) { unused[a], unused[b] = unused[b], unused[a] })
	slices.SortStableFunc(unused, func(a, b *node) int { return cmp.Compare(a.suspicionTime, b.suspicionTime) })
	newTrials = unused[:min(len(unused), missingCount)]
	for _, member := range newTrials {
		member.hasAccepted, member.sendTime = false, now
	}
	r.trials = append(r.trials, newTrials...)
	return newTrials
}

// suspectLagging compares the members that have proved a transfer recently. Under load all of them lag at times, and
// the remaining ones would lag more.
func (r *route) suspectLagging(queueingDelay, now time.Duration) {
	minLag := -never
	for _, member := range r.active {
		if now-member.proofTime < r.hedgeDelay {
			minLag = min(minLag, member.lag)
		}
	}
	for _, member := range r.active {
		if now-member.proofTime < r.hedgeDelay && member.lag > minLag+r.hedgeDelay/4+queueingDelay/2 {
			member.markSuspect(now)
		}
	}
}

// competition describes the other flows of a shard. A busy payer saturates the members that it uses, whose proofs
// are then seconds late for every payer.
type competition struct {
	transferCount int
	hasPriority   bool // They get the first members that are not avoided, up to a third of all, to themselves.
}

// listUsable returns the active members that are not reserved for others.
func (r *route) listUsable(others competition, now time.Duration) []*node {
	if !others.hasPriority {
		return r.active
	}
	reservedCount := min((others.transferCount+transfersPerMember-1)/transfersPerMember, len(r.active)/3)
	return slices.DeleteFunc(slices.Clone(r.active), func(member *node) bool {
		if r.isAvoided(member, now) {
			return false
		}
		reservedCount--
		return reservedCount >= 0
	})
}

// selectNode returns the least loaded usable member, and avoids previous, which may be nil.
func (r *route) selectNode(previous *node, others competition, now time.Duration) *node {
	if previous != nil && !r.hasRecentProof(now) {
		if entry := r.nodes.selectEntry(previous); entry == r.prover && entry.hasRecentProof(now) && entry != previous {
			return entry
		}
	}
	members := r.listUsable(others, now)
	if len(members) == 0 {
		// While no node is tested, a member is a better guess than an entry node, which would get the load of all shards.
		if entry := r.nodes.selectEntry(previous); previous != nil || entry.hasAccepted && entry.inFlightCount < transfersPerMember || len(r.trials) == 0 {
			return entry
		}
		members = r.trials
	}
	penalty := avoidanceCost + others.transferCount // Their backlog at the timely members must not outweigh it.
	computeCost := func(member *node) int {
		cost := member.inFlightCount
		if r.isAvoided(member, now) || now-member.refusalTime < r.hedgeDelay/2 {
			cost += penalty
		}
		if member.isFull() {
			return math.MaxInt32
		}
		if member == previous {
			cost += 2 * penalty
		}
		return cost
	}
	return slices.MinFunc(members, func(a, b *node) int {
		return cmp.Or(computeCost(a)-computeCost(b), cmp.Compare(a.sendTime, b.sendTime))
	})
}

func (r *route) hasRecentProof(now time.Duration) bool {
	return slices.ContainsFunc(r.active, func(member *node) bool { return member.hasRecentProof(now) })
}

// drawActive returns a random active member, or nil if that is excluded or suspected.
func (r *route) drawActive(excluded *node, now time.Duration) *node {
	if len(r.active) > 0 {
		if member := r.active[r.random.IntN(len(r.active))]; member != excluded && !member.isSuspect(now) {
			return member
		}
	}
	return nil
}
