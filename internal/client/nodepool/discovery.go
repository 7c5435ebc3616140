package nodepool

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// MembershipLifetime is the time between two downloads of the committees while in use. It is a fraction
	// of an epoch, so that the client learns which members will leave before they do.
	MembershipLifetime = 2 * time.Second
	// probeInterval is the shortest time between two such downloads, or two probes of one committee. With
	// enough active members, the next probe follows after MembershipLifetime.
	probeInterval = 250 * time.Millisecond
)

// TakeNewMembers returns the committees, if they were downloaded since the previous call.
func (p *Pool) TakeNewMembers(now time.Time) (committees [][]retry.Member) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refreshIfDue(now)
	committees, p.newMembers = p.newMembers, nil
	return committees
}

func (p *Pool) refreshIfDue(now time.Time) {
	if p.isDirect && !p.isRefreshing && now.After(p.refreshTime) {
		p.isRefreshing = true
		go p.refreshMembers(p.isStale)
	}
}

// startDiscovery starts the download of the committees and the probes of shard that are due.
func (p *Pool) startDiscovery(shard protocol.ShardID, now time.Time) {
	p.refreshIfDue(now)
	r, interval := &p.routes[shard], MembershipLifetime
	if len(r.active) < routeWidth {
		interval = probeInterval
	}
	if now.Sub(r.probeTime) < interval {
		return
	}
	for _, node := range r.listProbeTargets(now) {
		r.probeTime, node.isProbing = now, true
		go p.probeMember(shard, node)
	}
}

// ObserveEpoch marks the committees as outdated after a reshuffle.
func (p *Pool) ObserveEpoch(epoch protocol.Epoch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.epoch, p.refreshTime = max(p.epoch, epoch), time.Time{}
}

func (p *Pool) refreshMembers(isRetry bool) {
	selectNode := p.SelectAny
	if isRetry {
		selectNode = p.SelectEntry
	}
	status, err := p.FetchStatus(p.Context, true, selectNode) // Fails only at Close.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRefreshing, p.refreshTime = false, time.Now().Add(probeInterval)
	if p.isStale = err != nil || protocol.Epoch(status.GetEpoch()) < p.epoch; p.isStale {
		p.entries.cursor++
		return
	}
	p.refreshTime = time.Now().Add(MembershipLifetime)
	isLongLived := time.Since(p.startTime) > MembershipLifetime // A single payment would end before the download.
	if isLongLived && !p.isFetchingRegistry && protocol.Epoch(status.GetEpoch()) > p.registryEpoch && p.isRegistryOutdated(status.GetValidators()) {
		p.isFetchingRegistry = true
		go p.refreshRegistry(p.registryEpoch + 1)
	}
	p.newMembers = make([][]retry.Member, len(p.routes))
	for shard, members := range p.groupMembers(status.GetValidators()) {
		if p.routes[shard].isInactive = shard > 0 && shard >= len(status.GetShards()) && status.GetSeats().GetCommitteeSize() > 0; p.routes[shard].isInactive {
			members = nil
		}
		p.routes[shard].members, p.routes[shard].rankTime = members, time.Time{}
		leader := p.findLeader(status, shard)
		for _, m := range members {
			p.newMembers[shard] = append(p.newMembers[shard], retry.Member{Node: m.ID, Capacity: m.capacity, IsLeaving: m.isLeaving, IsLeader: m.Endpoint == leader})
		}
	}
}

// findLeader returns nil unless status names a reachable leader of shard.
func (p *Pool) findLeader(status *salvorav1.GetNetworkStatusResponse, shard int) *Endpoint {
	if shards := status.GetShards(); shard < len(shards) && uint64(shards[shard].GetLeader()) < uint64(len(p.validators)) {
		return p.validators[shards[shard].GetLeader()]
	}
	return nil
}

// groupMembers orders each committee by descending capacity, and at random among equals.
func (p *Pool) groupMembers(validators []*salvorav1.ValidatorStatus) [][]member {
	committees := make([][]member, len(p.routes))
	for _, id := range rand.Perm(min(len(validators), len(p.validators))) {
		validator := validators[id]
		if shard := validator.GetCommittee(); shard < uint32(len(committees)) && p.validators[id] != nil && !validator.GetUnseated() {
			committees[shard] = append(committees[shard], member{p.validators[id], max(validator.GetCapacity(), 1), validator.GetLeaving()})
		}
	}
	for _, members := range committees {
		slices.SortStableFunc(members, func(a, b member) int { return cmp.Compare(b.capacity, a.capacity) })
	}
	return committees
}

// probeMember confirms that node serves shard, so that an unreachable URL costs no payment a timeout. The
// answer lists all validators, so its duration reflects the node's processor and uplink as well as its distance.
func (p *Pool) probeMember(shard protocol.ShardID, node *Endpoint) {
	ctx, cancel := context.WithTimeout(p.Context, p.AnswerTimeout)
	defer cancel()
	startTime := time.Now()
	status, err := node.GetService().GetNetworkStatus(ctx, &salvorav1.GetNetworkStatusRequest{IncludeValidators: true})
	responseTime := time.Since(startTime)
	if err != nil {
		p.Penalize(node, ConditionFailed, time.Now())
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r := &p.routes[shard]
	node.isProbing, node.confirmedRoute, r.rankTime = false, nil, time.Time{}
	if status.GetCaughtUp() && status.GetCommittee() == uint32(shard) && node.getCondition(time.Now()) != ConditionFailed {
		node.confirmedRoute, node.responseTime = r, min(responseTime, cmp.Or(node.responseTime, responseTime))
	}
}

// WaitForMembers gives discovery a short time to find members of each committee.
func (p *Pool) WaitForMembers(ctx context.Context) {
	deadline := time.Now().Add(p.AnswerTimeout / 2)
	for p.isDirect && time.Now().Before(deadline) {
		isComplete := true
		for shard := range p.routes {
			isComplete = p.hasMembers(protocol.ShardID(shard)) && isComplete
		}
		if isComplete || !realtime.Sleep(ctx, minRetryDelay) {
			return
		}
	}
}

// hasMembers reports whether shard is inactive, or has enough active members, or one and no prospect of another.
func (p *Pool) hasMembers(shard protocol.ShardID) bool {
	activeCount := len(p.listActive(shard, time.Now()))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.routes[shard].isInactive || activeCount >= minRouteWidth || activeCount > 0 && !slices.ContainsFunc(p.routes[shard].members, func(m member) bool { return m.isProbing })
}
