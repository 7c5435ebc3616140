package client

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
	// membershipLifetime is the time between two downloads of the committees while in use. It is a fraction
	// of an epoch, so that the client learns which members will leave before they do.
	membershipLifetime = 2 * time.Second
	// probeInterval is the shortest time between two such downloads, or two probes of one committee. With
	// enough active members, the next probe follows after membershipLifetime.
	probeInterval = 250 * time.Millisecond
)

// takeNewMembers returns the committees, if they were downloaded since the previous call.
func (d *directory) takeNewMembers(now time.Time) (committees [][]retry.Member) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.refreshIfDue(now)
	committees, d.newMembers = d.newMembers, nil
	return committees
}

func (d *directory) refreshIfDue(now time.Time) {
	if d.isDirect && !d.isRefreshing && now.After(d.refreshTime) {
		d.isRefreshing = true
		go d.refreshMembers(d.isStale)
	}
}

// startDiscovery starts the download of the committees and the probes of shard that are due.
func (d *directory) startDiscovery(shard protocol.ShardID, now time.Time) {
	d.refreshIfDue(now)
	r, interval := &d.routes[shard], membershipLifetime
	if len(r.active) < routeWidth {
		interval = probeInterval
	}
	if now.Sub(r.probeTime) < interval {
		return
	}
	for _, node := range r.listProbeTargets(now) {
		r.probeTime, node.isProbing = now, true
		go d.probeMember(shard, node)
	}
}

// observeEpoch marks the committees as outdated after a reshuffle.
func (d *directory) observeEpoch(epoch protocol.Epoch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.epoch, d.refreshTime = max(d.epoch, epoch), time.Time{}
}

func (d *directory) refreshMembers(isRetry bool) {
	selectNode := d.selectAny
	if isRetry {
		selectNode = d.selectEntry
	}
	status, err := d.fetchStatus(d.ctx, true, selectNode) // Fails only at Close.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRefreshing, d.refreshTime = false, time.Now().Add(probeInterval)
	if d.isStale = err != nil || protocol.Epoch(status.GetEpoch()) < d.epoch; d.isStale {
		d.entries.cursor++
		return
	}
	d.refreshTime = time.Now().Add(membershipLifetime)
	isLongLived := time.Since(d.startTime) > membershipLifetime // A single payment would end before the download.
	if isLongLived && !d.isFetchingRegistry && protocol.Epoch(status.GetEpoch()) > d.registryEpoch && d.isRegistryOutdated(status.GetValidators()) {
		d.isFetchingRegistry = true
		go d.refreshRegistry(d.registryEpoch + 1)
	}
	d.newMembers = make([][]retry.Member, len(d.routes))
	for shard, members := range d.groupMembers(status.GetValidators()) {
		if d.routes[shard].isInactive = shard > 0 && shard >= len(status.GetShards()) && status.GetSeats().GetCommitteeSize() > 0; d.routes[shard].isInactive {
			members = nil
		}
		d.routes[shard].members, d.routes[shard].rankTime = members, time.Time{}
		leader := d.findLeader(status, shard)
		for _, m := range members {
			d.newMembers[shard] = append(d.newMembers[shard], retry.Member{Node: m.id, Capacity: m.capacity, IsLeaving: m.isLeaving, IsLeader: m.endpoint == leader})
		}
	}
}

// findLeader returns nil unless status names a reachable leader of shard.
func (d *directory) findLeader(status *salvorav1.GetNetworkStatusResponse, shard int) *endpoint {
	if shards := status.GetShards(); shard < len(shards) && uint64(shards[shard].GetLeader()) < uint64(len(d.validators)) {
		return d.validators[shards[shard].GetLeader()]
	}
	return nil
}

// groupMembers orders each committee by descending capacity, and at random among equals.
func (d *directory) groupMembers(validators []*salvorav1.ValidatorStatus) [][]member {
	committees := make([][]member, len(d.routes))
	for _, id := range rand.Perm(min(len(validators), len(d.validators))) {
		validator := validators[id]
		if shard := validator.GetCommittee(); shard < uint32(len(committees)) && d.validators[id] != nil && !validator.GetUnseated() {
			committees[shard] = append(committees[shard], member{d.validators[id], max(validator.GetCapacity(), 1), validator.GetLeaving()})
		}
	}
	for _, members := range committees {
		slices.SortStableFunc(members, func(a, b member) int { return cmp.Compare(b.capacity, a.capacity) })
	}
	return committees
}

// probeMember confirms that node serves shard, so that an unreachable URL costs no payment a timeout. The
// answer lists all validators, so its duration reflects the node's processor and uplink as well as its distance.
func (d *directory) probeMember(shard protocol.ShardID, node *endpoint) {
	ctx, cancel := context.WithTimeout(d.ctx, d.answerTimeout)
	defer cancel()
	startTime := time.Now()
	status, err := node.getService().GetNetworkStatus(ctx, &salvorav1.GetNetworkStatusRequest{IncludeValidators: true})
	responseTime := time.Since(startTime)
	if err != nil {
		d.penalize(node, conditionFailed, time.Now())
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	r := &d.routes[shard]
	node.isProbing, node.confirmedRoute, r.rankTime = false, nil, time.Time{}
	if status.GetCaughtUp() && status.GetCommittee() == uint32(shard) && node.getCondition(time.Now()) != conditionFailed {
		node.confirmedRoute, node.responseTime = r, min(responseTime, cmp.Or(node.responseTime, responseTime))
	}
}

// waitForMembers gives discovery a short time to find members of each committee.
func (d *directory) waitForMembers(ctx context.Context) {
	deadline := time.Now().Add(d.answerTimeout / 2)
	for d.isDirect && time.Now().Before(deadline) {
		isComplete := true
		for shard := range d.routes {
			isComplete = d.hasMembers(protocol.ShardID(shard)) && isComplete
		}
		if isComplete || !realtime.Sleep(ctx, minRetryDelay) {
			return
		}
	}
}

// hasMembers reports whether shard is inactive, or has enough active members, or one and no prospect of another.
func (d *directory) hasMembers(shard protocol.ShardID) bool {
	activeCount := len(d.listActive(shard, time.Now()))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.routes[shard].isInactive || activeCount >= minRouteWidth || activeCount > 0 && !slices.ContainsFunc(d.routes[shard].members, func(m member) bool { return m.isProbing })
}
