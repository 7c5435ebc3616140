package client

import (
	"cmp"
	"slices"
	"time"
)

const (
	// routeWidth is the most members of a committee that share this client's reads, and minRouteWidth
	// the fewest, so that one member's failure shows in a comparison with another.
	routeWidth    = 4
	minRouteWidth = 2
	// A further member is active only if its cost is within maxCostFactor times the lowest, plus costMargin.
	maxCostFactor = 4
	costMargin    = 25 * time.Millisecond

	// A member's cost is its response time plus the following terms.
	capacityCost = 10 * time.Millisecond  // For half of the committee's highest capacity.
	slowCost     = 100 * time.Millisecond // Finite, so that a stalled committee does not move the load to weak members.
	leavingCost  = 50 * time.Millisecond  // Reads in flight at a member that moves away need a second attempt.
)

// member is a directly reachable member of a committee.
type member struct {
	*endpoint
	capacity  uint64 // From the root state; at least 1.
	isLeaving bool
}

// route ranks the members of one committee. It is guarded by directory.mutex.
type route struct {
	members     []member // By descending capacity.
	active      []*endpoint
	maxCost     time.Duration // Of an active member.
	rankTime    time.Time     // At which active is outdated.
	readCursor  int
	probeCursor int
	probeTime   time.Time
}

// computeFixedCost returns the part of a member's cost that a probe cannot lower.
func (r *route) computeFixedCost(m member, now time.Time) time.Duration {
	const maxCapacityRatio = 1000
	cost := time.Duration((min(float64(r.members[0].capacity)/float64(m.capacity), maxCapacityRatio) - 1) * float64(capacityCost))
	if m.isLeaving {
		cost += leavingCost
	}
	if m.getCondition(now) == conditionSlow {
		cost += slowCost
	}
	return cost
}

// rankMembers activates the members of lowest cost among those that a probe has confirmed.
func (r *route) rankMembers(now time.Time) {
	computeCost := func(m member) time.Duration { return m.responseTime + r.computeFixedCost(m, now) }
	ranked := slices.DeleteFunc(slices.Clone(r.members), func(m member) bool { return m.confirmedRoute != r })
	slices.SortStableFunc(ranked, func(a, b member) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	r.active, r.rankTime = nil, now.Add(probeInterval)
	for index, m := range ranked[:min(len(ranked), routeWidth)] {
		if cost := computeCost(m); index < minRouteWidth || cost <= maxCostFactor*computeCost(ranked[0])+costMargin {
			r.active, r.maxCost = append(r.active, m.endpoint), cost
		}
	}
}

// listProbeTargets returns the next members that could replace an active one: several while too few are
// active, and otherwise one.
func (r *route) listProbeTargets(now time.Time) (targets []*endpoint) {
	hasVacancy := len(r.active) < minRouteWidth
	for range r.members {
		m := r.members[r.probeCursor%len(r.members)]
		r.probeCursor++
		if m.isProbing || m.getCondition(now) == conditionFailed || slices.Contains(r.active, m.endpoint) ||
			!hasVacancy && r.computeFixedCost(m, now) > r.maxCost+costMargin {
			continue
		}
		if targets = append(targets, m.endpoint); !hasVacancy || len(targets) == 2*routeWidth {
			break
		}
	}
	return targets
}
