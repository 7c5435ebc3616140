package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// routeWidth is the number of a committee's members that share this client's requests.
	routeWidth = 3
	// membershipLifetime is the longest time between two downloads of the committees while in use.
	membershipLifetime = 30 * time.Second
	// probeInterval is the shortest time between two such downloads, or two probes of one committee.
	probeInterval = 250 * time.Millisecond
)

// directory chooses the node for each request. What nodes say about committees is only a hint: every
// node routes every request, and the client dials only the URLs of its options and its genesis.
type directory struct {
	ctx           context.Context // Ends at Close.
	httpClient    *http.Client
	answerTimeout time.Duration
	validators    []*endpoint // By ValidatorID; nil without an API URL. Empty with DisableDirect.

	mutex        sync.Mutex
	entries      pool
	routes       []route // By shard.
	epoch        protocol.Epoch
	refreshTime  time.Time
	isRefreshing bool
}

// pool is a ring of endpoints.
type pool struct {
	endpoints []*endpoint
	cursor    int
}

// find moves the cursor to the first endpoint other than excluded whose condition is at most worst.
func (p *pool) find(excluded *endpoint, worst condition, now time.Time) *endpoint {
	for range p.endpoints {
		if node := p.endpoints[p.cursor%len(p.endpoints)]; node != excluded && node.getCondition(now) <= worst {
			return node
		}
		p.cursor++
	}
	return nil
}

// findBest returns an endpoint in the best condition that is available, up to worst.
func (p *pool) findBest(excluded *endpoint, worst condition, now time.Time) (node *endpoint) {
	for accepted := conditionHealthy; node == nil && accepted <= worst; accepted++ {
		node = p.find(excluded, accepted, now)
	}
	return node
}

// route holds the directly reachable members of one committee.
type route struct {
	members   pool // In order of preference.
	active    pool // At most routeWidth members that have answered a probe.
	probeTime time.Time
	isProbing bool
}

func newDirectory(ctx context.Context, options Options) (*directory, error) {
	parameters := options.Genesis.Parameters
	d := &directory{
		ctx: ctx, httpClient: newHTTPClient(), routes: make([]route, parameters.ShardCount),
		answerTimeout: max(answerTimeoutRounds*parameters.RootInterval, time.Second),
	}
	byURL := make(map[string]*endpoint)
	getEndpoint := func(address string) *endpoint {
		if address = strings.TrimRight(address, "/"); byURL[address] == nil {
			byURL[address] = newEndpoint(d.httpClient, address)
		}
		return byURL[address]
	}
	for _, address := range options.URLs {
		if err := validateURL(address); err != nil {
			return nil, err
		}
		d.entries.endpoints = append(d.entries.endpoints, getEndpoint(address))
	}
	validators := make([]*endpoint, len(options.Genesis.Validators))
	for _, id := range rand.Perm(len(validators)) {
		if address := options.Genesis.Validators[id].APIURL; validateURL(address) == nil {
			if validators[id] = getEndpoint(address); len(options.URLs) == 0 {
				d.entries.endpoints = append(d.entries.endpoints, validators[id])
			}
		}
	}
	if len(d.entries.endpoints) == 0 {
		return nil, errors.New("the URLs option is empty, and no validator in the genesis has an API URL")
	}
	if !options.DisableDirect {
		d.validators = validators
	}
	return d, nil
}

// selectEntry returns an entry node, other than previous if there is a choice. It keeps to one node for
// as long as that one works.
func (d *directory) selectEntry(previous *endpoint, now time.Time) *endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return cmp.Or(d.entries.findBest(previous, conditionFailed, now), previous)
}

// selectNode returns the node for an attempt, counted from 0, at a request for shard. Every third attempt
// goes to an entry node, so that the active members cannot block a request even together.
func (d *directory) selectNode(shard protocol.ShardID, attempt int, previous *endpoint, now time.Time) *endpoint {
	if attempt%3 != 2 {
		if node := d.selectMember(shard, previous, now); node != nil {
			return node
		}
	}
	return d.selectEntry(previous, now)
}

// selectMember returns the next active member, or nil. It starts whatever discovery is due.
func (d *directory) selectMember(shard protocol.ShardID, previous *endpoint, now time.Time) *endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.validators) > 0 && !d.isRefreshing && now.After(d.refreshTime) {
		d.isRefreshing = true
		go d.refreshMembers()
	}
	r := &d.routes[shard]
	if !r.isProbing && now.After(r.probeTime) {
		d.startProbes(r, now)
	}
	r.active.cursor++
	return r.active.findBest(previous, conditionSlow, now)
}

// penalize avoids node for penaltyDuration.
func (d *directory) penalize(node *endpoint, penalty condition, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node.penalty, node.penaltyEnd = max(penalty, node.getCondition(now)), now.Add(penaltyDuration)
}

// observeEpoch marks the committees as outdated after a reshuffle.
func (d *directory) observeEpoch(epoch protocol.Epoch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.epoch, d.refreshTime = epoch, time.Time{}
}

func (d *directory) refreshMembers() {
	status, err := d.fetchStatus(d.ctx, true) // Fails only at Close.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRefreshing, d.refreshTime = false, time.Now().Add(probeInterval)
	if err != nil || protocol.Epoch(status.GetEpoch()) < d.epoch {
		d.entries.cursor++
		return
	}
	d.refreshTime = time.Now().Add(membershipLifetime)
	for shard, members := range d.rankMembers(status.GetValidators()) {
		r := &d.routes[shard]
		r.members, r.probeTime = pool{endpoints: members}, time.Time{}
		r.active.endpoints = slices.DeleteFunc(r.active.endpoints, func(node *endpoint) bool { return !slices.Contains(members, node) })
	}
}

// rankMembers orders each committee at random, so that clients spread out, but with the half of higher
// capacity first.
func (d *directory) rankMembers(validators []*salvorav1.ValidatorStatus) [][]*endpoint {
	validators = validators[:min(len(validators), len(d.validators))]
	shuffle(validators)
	slices.SortStableFunc(validators, func(a, b *salvorav1.ValidatorStatus) int { return cmp.Compare(b.GetCapacity(), a.GetCapacity()) })
	committees := make([][]*endpoint, len(d.routes))
	for _, validator := range validators {
		id, shard := validator.GetId(), validator.GetCommittee()
		if id < uint32(len(d.validators)) && shard < uint32(len(committees)) && d.validators[id] != nil && !validator.GetUnseated() {
			committees[shard] = append(committees[shard], d.validators[id])
		}
	}
	for _, members := range committees {
		shuffle(members[:len(members)/2])
	}
	return committees
}

func shuffle[T any](values []T) {
	rand.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
}

// startProbes probes one new member for each vacant or unhealthy position among the active ones. A member
// gets no request before it has answered, so an unreachable URL costs no payment a timeout.
func (d *directory) startProbes(r *route, now time.Time) {
	r.probeTime = now.Add(probeInterval)
	missingCount := routeWidth
	for _, node := range r.active.endpoints {
		if node.getCondition(now) == conditionHealthy {
			missingCount--
		}
	}
	var candidates []*endpoint
	for index := 0; index < len(r.members.endpoints) && len(candidates) < missingCount; index++ {
		node := r.members.endpoints[r.members.cursor%len(r.members.endpoints)]
		if r.members.cursor++; node.getCondition(now) == conditionHealthy && !slices.Contains(r.active.endpoints, node) {
			candidates = append(candidates, node)
		}
	}
	if r.isProbing = len(candidates) > 0; r.isProbing {
		go d.probeMembers(r, candidates)
	}
}

func (d *directory) probeMembers(r *route, candidates []*endpoint) {
	ctx, cancel := context.WithTimeout(d.ctx, d.answerTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for _, node := range candidates {
		probes.Go(func() {
			if status, err := node.getService().GetNetworkStatus(ctx, &salvorav1.GetNetworkStatusRequest{}); err != nil {
				d.penalize(node, conditionFailed, time.Now())
			} else if status.GetCaughtUp() {
				d.activateMember(r, node)
			}
		})
	}
	probes.Wait()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	r.isProbing = false
}

func (d *directory) activateMember(r *route, node *endpoint) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, active := time.Now(), r.active.endpoints
	unhealthyIndex := slices.IndexFunc(active, func(other *endpoint) bool { return other.getCondition(now) != conditionHealthy })
	switch {
	case !slices.Contains(r.members.endpoints, node) || slices.Contains(active, node):
	case unhealthyIndex >= 0:
		active[unhealthyIndex] = node
	case len(active) < routeWidth:
		r.active.endpoints = append(r.active.endpoints, node)
	}
}

// waitForMembers gives discovery a short time to find a member of each committee.
func (d *directory) waitForMembers(ctx context.Context) {
	deadline := time.Now().Add(d.answerTimeout / 2)
	for len(d.validators) > 0 && time.Now().Before(deadline) {
		isComplete := true
		for shard := range d.routes {
			isComplete = d.selectMember(protocol.ShardID(shard), nil, time.Now()) != nil && isComplete
		}
		if isComplete || !waitForDelay(ctx, minRetryDelay) {
			return
		}
	}
}
