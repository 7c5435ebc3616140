package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

// directory chooses the node for each request. What nodes say about committees is only a hint: every
// node routes every request, and the client dials only the URLs of its options, its genesis and a verified registry.
type directory struct {
	ctx                                         context.Context // Ends at Close or at a fork, with that cause.
	verifier                                    *verifier
	httpClient                                  *http.Client
	answerTimeout                               time.Duration
	startTime                                   time.Time
	isDirect, hasFixedEntries, isPrivateNetwork bool
	// fetchLaterState returns nil if the current epoch is below its argument.
	fetchLaterState func(context.Context, protocol.Epoch) (*EpochState, error)

	mutex              sync.Mutex
	endpoints          []*endpoint // All entry nodes and validators.
	byURL              map[string]*endpoint
	validators         []*endpoint    // By ValidatorID; nil without an API URL.
	registryEpoch      protocol.Epoch // The client can read only the states of later epochs.
	isFetchingRegistry bool
	entries            pool
	routes             []route // By shard.
	epoch              protocol.Epoch
	refreshTime        time.Time
	newMembers         [][]retry.Member // By shard, until the tracker takes them.
	isRefreshing       bool
	isStale            bool // The latest download of the committees was of an old epoch.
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

func newDirectory(ctx context.Context, options Options) (*directory, error) {
	parameters := options.Genesis.Parameters
	d := &directory{
		ctx: ctx, httpClient: newHTTPClient(options.LocalAddress), routes: make([]route, parameters.ShardCount),
		answerTimeout: max(answerTimeoutRounds*parameters.RootInterval, time.Second),
		isDirect:      !options.DisableDirect, hasFixedEntries: len(options.URLs) > 0, isPrivateNetwork: isPrivateNetwork(options.Genesis),
		startTime: time.Now(), byURL: make(map[string]*endpoint), validators: make([]*endpoint, len(options.Genesis.Validators)),
	}
	for _, address := range options.URLs {
		if err := validateURL(address); err != nil {
			return nil, err
		}
		if node := d.addEndpoint(address, false); !slices.Contains(d.entries.endpoints, node) {
			d.entries.endpoints = append(d.entries.endpoints, node)
		}
	}
	for _, id := range rand.Perm(len(d.validators)) {
		if address := options.Genesis.Validators[id].APIURL; validateURL(address) == nil {
			d.validators[id] = d.addEndpoint(address, false)
			if len(options.URLs) == 0 && !slices.Contains(d.entries.endpoints, d.validators[id]) {
				d.entries.endpoints = append(d.entries.endpoints, d.validators[id])
			}
		}
	}
	if len(d.entries.endpoints) == 0 {
		return nil, errors.New("the URLs option is empty, and no validator in the genesis has an API URL")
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

// isEntryAttempt reports whether an attempt, counted from 0, goes to an entry node. Every third does, so
// that the active members cannot block a request even together.
func isEntryAttempt(attempt int) bool { return attempt%3 == 2 }

// selectNode returns the node for an attempt at a request for shard.
func (d *directory) selectNode(shard protocol.ShardID, attempt int, previous *endpoint, now time.Time) *endpoint {
	if !isEntryAttempt(attempt) {
		if node := d.selectMember(shard, previous, now); node != nil {
			return node
		}
	}
	return d.selectEntry(previous, now)
}

// selectAny returns a node for a request that every validator can answer. It is drawn from the active
// members of all committees, so that none controls the answers. A retry goes to an entry node.
func (d *directory) selectAny(previous *endpoint, now time.Time) *endpoint {
	var candidates []*endpoint
	d.mutex.Lock()
	for shard := range d.routes {
		candidates = append(candidates, d.routes[shard].active...)
	}
	node := (&pool{candidates, rand.IntN(len(candidates) + 1)}).find(previous, conditionHealthy, now)
	d.mutex.Unlock()
	if node == nil || previous != nil {
		return d.selectEntry(previous, now)
	}
	return node
}

// selectMember returns the next active member, or nil.
func (d *directory) selectMember(shard protocol.ShardID, previous *endpoint, now time.Time) *endpoint {
	active := d.listActive(shard, now)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.routes[shard].readCursor++
	return (&pool{active, d.routes[shard].readCursor}).findBest(previous, conditionSlow, now)
}

// listActive returns the members that share the requests for shard; the caller must not modify the list. It
// starts whatever discovery is due.
func (d *directory) listActive(shard protocol.ShardID, now time.Time) []*endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	r := &d.routes[shard]
	if now.After(r.rankTime) {
		r.rankMembers(now)
		d.startDiscovery(shard, now)
	}
	return r.active
}

// penalize avoids node for retry.SuspicionDuration. After a failure, it also needs a new probe.
func (d *directory) penalize(node *endpoint, penalty condition, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := node.getCondition(now)
	node.penalty, node.penaltyEnd = max(penalty, previous), now.Add(retry.SuspicionDuration)
	if r := node.confirmedRoute; r != nil && penalty > previous {
		r.rankTime = time.Time{}
	}
	if penalty == conditionFailed {
		node.confirmedRoute = nil
	}
}
