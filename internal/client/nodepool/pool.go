// Package nodepool selects the nodes for a client's requests, connects to them, and retries a read at other nodes.
package nodepool

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

// maxRootLag is the number of root blocks by which a node may trail before other requests avoid it.
const maxRootLag = 4

// ErrClosed is client.ErrClosed.
var ErrClosed = errors.New("client is closed")

// Options holds the fields of client.Options that select and dial nodes.
type Options struct {
	Genesis       *protocol.Genesis
	URLs          []string
	DisableDirect bool
	LocalAddress  net.Addr
}

// ChainView is what a pool needs to know of the verified root chain.
type ChainView interface {
	// ProbeFork takes the error, or nil, of each attempt of a read.
	ProbeFork(ctx context.Context, node *Endpoint, err error)
	// IsCurrent reports whether the chain is known to have advanced within the client's maximum age.
	IsCurrent() bool
	// ReportStale is called once by a read that keeps waiting after several stale answers.
	ReportStale(*receipt.StaleError)
}

// Pool chooses the node for each request. What nodes say about committees is only a hint: every
// node routes every request, and the client dials only the URLs of its options, its genesis and a verified registry.
type Pool struct {
	readDelay readDelay

	Context                                     context.Context // Ends at Close or at a fork, with that cause.
	chain                                       ChainView
	httpClient                                  *http.Client
	AnswerTimeout                               time.Duration
	startTime                                   time.Time
	isDirect, hasFixedEntries, isPrivateNetwork bool
	// fetchLaterState returns nil if the current epoch is below its argument.
	fetchLaterState func(context.Context, protocol.Epoch) (*rootchain.State, error)

	mutex              sync.Mutex
	endpoints          []*Endpoint // All entry nodes and validators.
	byURL              map[string]*Endpoint
	validators         []*Endpoint    // By ValidatorID; nil without an API URL.
	registryEpoch      protocol.Epoch // The client can read only the states of later epochs.
	isFetchingRegistry bool
	entries            ring
	routes             []route // By shard.
	epoch              protocol.Epoch
	refreshTime        time.Time
	newMembers         [][]retry.Member // By shard, until the submitter takes them.
	isRefreshing       bool
	isStale            bool // The latest download of the committees was of an old epoch.
}

// ring is a ring of endpoints.
type ring struct {
	endpoints []*Endpoint
	cursor    int
}

// find moves the cursor to the first endpoint other than excluded whose condition is at most worst.
func (p *ring) find(excluded *Endpoint, worst Condition, now time.Time) *Endpoint {
	for range p.endpoints {
		if node := p.endpoints[p.cursor%len(p.endpoints)]; node != excluded && node.getCondition(now) <= worst {
			return node
		}
		p.cursor++
	}
	return nil
}

// findBest returns an endpoint in the best condition that is available, up to worst.
func (p *ring) findBest(excluded *Endpoint, worst Condition, now time.Time) (node *Endpoint) {
	for accepted := conditionHealthy; node == nil && accepted <= worst; accepted++ {
		node = p.find(excluded, accepted, now)
	}
	return node
}

// New returns a pool that needs SetChain before its first read.
func New(ctx context.Context, options Options) (*Pool, error) {
	parameters := options.Genesis.Parameters
	p := &Pool{
		Context: ctx, httpClient: newHTTPClient(options.LocalAddress), routes: make([]route, parameters.ShardCount),
		AnswerTimeout: max(answerTimeoutRounds*parameters.RootInterval, time.Second),
		isDirect:      !options.DisableDirect, hasFixedEntries: len(options.URLs) > 0, isPrivateNetwork: isPrivateNetwork(options.Genesis),
		startTime: time.Now(), byURL: make(map[string]*Endpoint), validators: make([]*Endpoint, len(options.Genesis.Validators)),
	}
	for _, address := range options.URLs {
		if err := validateURL(address); err != nil {
			return nil, err
		}
		if node := p.addEndpoint(address, false); !slices.Contains(p.entries.endpoints, node) {
			p.entries.endpoints = append(p.entries.endpoints, node)
		}
	}
	for _, id := range rand.Perm(len(p.validators)) {
		if address := options.Genesis.Validators[id].APIURL; validateURL(address) == nil {
			p.validators[id] = p.addEndpoint(address, false)
			if len(options.URLs) == 0 && !slices.Contains(p.entries.endpoints, p.validators[id]) {
				p.entries.endpoints = append(p.entries.endpoints, p.validators[id])
			}
		}
	}
	if len(p.entries.endpoints) == 0 {
		return nil, errors.New("the URLs option is empty, and no validator in the genesis has an API URL")
	}
	return p, nil
}

// SetChain completes the pool, which the verifier itself uses. The client has the registry of initialEpoch or an earlier one.
func (p *Pool) SetChain(chain ChainView, initialEpoch protocol.Epoch, fetchLaterState func(context.Context, protocol.Epoch) (*rootchain.State, error)) {
	p.chain, p.registryEpoch, p.fetchLaterState = chain, initialEpoch, fetchLaterState
}

// CloseIdleConnections follows the end of the pool's context.
func (p *Pool) CloseIdleConnections() { p.httpClient.CloseIdleConnections() }

// SelectEntry returns an entry node, other than previous if there is a choice. It keeps to one node for
// as long as that one works.
func (p *Pool) SelectEntry(previous *Endpoint, now time.Time) *Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return cmp.Or(p.entries.findBest(previous, ConditionFailed, now), previous)
}

// isEntryAttempt reports whether an attempt, counted from 0, goes to an entry node. Every third does, so
// that the active members cannot block a request even together.
func isEntryAttempt(attempt int) bool { return attempt%3 == 2 }

// SelectNode returns the node for an attempt at a request for shard.
func (p *Pool) selectNode(shard protocol.ShardID, attempt int, previous *Endpoint, now time.Time) *Endpoint {
	if !isEntryAttempt(attempt) {
		if node := p.selectMember(shard, previous, now); node != nil {
			return node
		}
	}
	return p.SelectEntry(previous, now)
}

// SelectAny returns a node for a request that every validator can answer. It is drawn from the active
// members of all committees, so that none controls the answers. A retry goes to an entry node.
func (p *Pool) SelectAny(previous *Endpoint, now time.Time) *Endpoint {
	var candidates []*Endpoint
	p.mutex.Lock()
	for shard := range p.routes {
		candidates = append(candidates, p.routes[shard].active...)
	}
	node := (&ring{candidates, rand.IntN(len(candidates) + 1)}).find(previous, conditionHealthy, now)
	p.mutex.Unlock()
	if node == nil || previous != nil {
		return p.SelectEntry(previous, now)
	}
	return node
}

// SelectRandom returns any node of ListDialable, so that bulk downloads use the uplinks of many.
func (p *Pool) SelectRandom(previous *Endpoint, now time.Time) *Endpoint {
	candidates := slices.DeleteFunc(slices.Clone(p.ListDialable()), func(node *Endpoint) bool { return node == nil })
	p.mutex.Lock()
	node := (&ring{candidates, rand.IntN(len(candidates) + 1)}).findBest(previous, ConditionSlow, now)
	p.mutex.Unlock()
	if node == nil {
		return p.SelectEntry(previous, now)
	}
	return node
}

// selectMember returns the next active member, or nil.
func (p *Pool) selectMember(shard protocol.ShardID, previous *Endpoint, now time.Time) *Endpoint {
	active := p.listActive(shard, now)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.routes[shard].readCursor++
	return (&ring{active, p.routes[shard].readCursor}).findBest(previous, ConditionSlow, now)
}

// listActive returns the members that share the requests for shard; the caller must not modify the list. It
// starts whatever discovery is due.
func (p *Pool) listActive(shard protocol.ShardID, now time.Time) []*Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r := &p.routes[shard]
	if now.After(r.rankTime) {
		r.rankMembers(now)
		p.startDiscovery(shard, now)
	}
	return r.active
}

// Penalize avoids node for retry.SuspicionDuration. After a failure, it also needs a new probe.
func (p *Pool) Penalize(node *Endpoint, penalty Condition, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := node.getCondition(now)
	node.penalty, node.penaltyEnd = max(penalty, previous), now.Add(retry.SuspicionDuration)
	if r := node.confirmedRoute; r != nil && penalty > previous {
		r.rankTime = time.Time{}
	}
	if penalty == ConditionFailed {
		node.confirmedRoute = nil
	}
}

// CheckLag returns receipt.ErrBehind if node's proof is below minHeight.
func (p *Pool) CheckLag(node *Endpoint, proof *protocol.HeaderProof, minHeight protocol.RootHeight) error {
	if proof.Root.Header.Height+maxRootLag < minHeight {
		p.Penalize(node, ConditionSlow, time.Now())
	}
	return receipt.CheckRootHeight(proof, minHeight)
}

// AdvanceEntry moves to the next entry node, so that one which lies cannot answer every poll.
func (p *Pool) AdvanceEntry() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.entries.cursor++
}

// ListPinTargets returns the distinct nodes, at least one, at which a download of shard pins its state: the active members.
// While fewer than minRouteWidth are active, entry nodes complete the list, because a state can be pinned only while it is recent.
func (p *Pool) ListPinTargets(shard protocol.ShardID, now time.Time) []*Endpoint {
	targets := slices.Clone(p.listActive(shard, now))
	if len(targets) >= minRouteWidth {
		return targets
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start := p.entries.cursor % len(p.entries.endpoints)
	entries := slices.Concat(p.entries.endpoints[start:], p.entries.endpoints[:start])
	slices.SortStableFunc(entries, func(a, b *Endpoint) int { return cmp.Compare(a.getCondition(now), b.getCondition(now)) })
	for _, node := range entries {
		if len(targets) < routeWidth && !slices.Contains(targets, node) {
			targets = append(targets, node)
		}
	}
	return targets
}
