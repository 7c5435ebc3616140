package nodepool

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
	// A further member is active only if it responds within maxResponseFactor times the best one's time, plus responseMargin.
	maxResponseFactor = 4
	responseMargin    = 25 * time.Millisecond
)

// member is a directly reachable member of a committee.
type member struct {
	*Endpoint
	capacity  uint64 // From the root state; at least 1.
	isLeaving bool
}

// route ranks the members of one committee. It is guarded by Pool.mutex.
type route struct {
	members     []member // By descending capacity.
	active      []*Endpoint
	rankTime    time.Time // At which active is outdated.
	readCursor  int
	probeCursor int
	probeTime   time.Time
	isInactive  bool
}

// isPreferred holds for the members that stay and have at least the median capacity, as for transfers. Capacity can be
// faked, so it does not rank them (L2).
func (r *route) isPreferred(m member) bool {
	return !m.isLeaving && m.capacity >= r.members[len(r.members)/2].capacity
}

// getTier ranks a preferred member before all others even after a timeout, so that a stalled committee does not move
// the load to weak members.
func (r *route) getTier(m member, now time.Time) Condition {
	if r.isPreferred(m) {
		return m.getCondition(now)
	}
	return ConditionFailed + m.getCondition(now)
}

// rankMembers activates the best members, by tier and then by response time, among those that a probe has confirmed.
func (r *route) rankMembers(now time.Time) {
	ranked := slices.DeleteFunc(slices.Clone(r.members), func(m member) bool { return m.confirmedRoute != r })
	slices.SortStableFunc(ranked, func(a, b member) int {
		return cmp.Or(cmp.Compare(r.getTier(a, now), r.getTier(b, now)), cmp.Compare(a.responseTime, b.responseTime))
	})
	r.active, r.rankTime = nil, now.Add(probeInterval)
	for index, m := range ranked[:min(len(ranked), routeWidth)] {
		if index < minRouteWidth || r.isPreferred(m) && m.responseTime <= maxResponseFactor*ranked[0].responseTime+responseMargin {
			r.active = append(r.active, m.Endpoint)
		}
	}
}

// listProbeTargets returns the next members that could replace an active one: several while too few are
// active, and otherwise one.
func (r *route) listProbeTargets(now time.Time) (targets []*Endpoint) {
	hasVacancy := len(r.active) < minRouteWidth
	for range r.members {
		m := r.members[r.probeCursor%len(r.members)]
		r.probeCursor++
		if m.isProbing || m.getCondition(now) == ConditionFailed || slices.Contains(r.active, m.Endpoint) ||
			!hasVacancy && !r.isPreferred(m) {
			continue
		}
		if targets = append(targets, m.Endpoint); !hasVacancy || len(targets) == 2*routeWidth {
			break
		}
	}
	return targets
}
