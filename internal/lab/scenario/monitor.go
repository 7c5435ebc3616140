package scenario

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// The interval between polls grows with the cluster, which keeps their cost small.
const (
	minPollInterval  = time.Second
	pollPerValidator = 10 * time.Millisecond
)

// quickPollTimeout keeps throttled validators, which answer seconds late, from delaying a fault.
const quickPollTimeout = 250 * time.Millisecond

// maxRegistryRequests bounds the concurrent requests of fetchRegistry.
const maxRegistryRequests = 8

type assignmentKey struct {
	epoch uint64
	hash  string
}

// monitor polls the status of the honest validators that are running. It is safe for concurrent use.
type monitor struct {
	injector  *injector
	attackers []int

	mutex         sync.Mutex
	newest        *salvorav1.GetNetworkStatusResponse // by root height
	assignments   map[assignmentKey][]int             // the validators that reported each hash
	attackerSeats map[uint64][]int
	caughtUp      []int // the validators that reported so in the latest poll
}

func newMonitor(faults *injector, attackers []int) *monitor {
	return &monitor{
		injector: faults, attackers: attackers,
		assignments: make(map[assignmentKey][]int), attackerSeats: make(map[uint64][]int),
	}
}

func (m *monitor) listHonest() []int { return subtractIndices(m.injector.listRunning(), m.attackers) }

// listPolled returns the validators to ask. A machine that has validators asks only those.
func (m *monitor) listPolled() []int {
	indices := m.listHonest()
	if len(m.injector.cluster.ListLocal()) > 0 {
		indices = m.injector.filterLocal(indices)
	}
	return indices
}

// watchValidators polls until ctx ends, so that P5 also covers the hashes from before a wipe or restart.
func (m *monitor) watchValidators(ctx context.Context) {
	for realtime.Sleep(ctx, max(minPollInterval, time.Duration(len(m.injector.cluster.Validators))*pollPerValidator)) {
		m.pollValidators(ctx)
	}
}

// pollValidators returns the newest status so far, or nil if no validator has ever answered.
func (m *monitor) pollValidators(ctx context.Context) *salvorav1.GetNetworkStatusResponse {
	statuses := m.injector.cluster.QueryValidators(ctx, m.listPolled())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.caughtUp = nil
	for _, status := range statuses {
		if status.Report.GetCaughtUp() {
			m.caughtUp = append(m.caughtUp, status.Index)
		}
		for _, entry := range status.Report.GetAssignmentHashes() {
			if key := (assignmentKey{entry.GetEpoch(), entry.GetHash()}); !slices.Contains(m.assignments[key], status.Index) {
				m.assignments[key] = append(m.assignments[key], status.Index)
			}
		}
		if status.Report.GetRootHeight() > m.newest.GetRootHeight() {
			m.newest = status.Report
		}
	}
	if len(m.attackers) > 0 {
		var seats []int
		for _, shard := range m.newest.GetShards() {
			seats = append(seats, len(m.attackers)-len(subtractIndices(m.attackers, blockrecord.ConvertIntegers[int](shard.GetMembers()))))
		}
		m.attackerSeats[m.newest.GetEpoch()] = seats
	}
	return m.newest
}

func (m *monitor) listCaughtUp() []int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.caughtUp
}

// fetchNewestStatus waits for slow validators only if the others report no new root height.
func (m *monitor) fetchNewestStatus(ctx context.Context) *salvorav1.GetNetworkStatusResponse {
	m.mutex.Lock()
	knownHeight := m.newest.GetRootHeight()
	m.mutex.Unlock()
	quickContext, cancel := context.WithTimeout(ctx, quickPollTimeout)
	defer cancel()
	if status := m.pollValidators(quickContext); status.GetRootHeight() > knownHeight {
		return status
	}
	return m.pollValidators(ctx)
}

// fetchTopology returns the current duties, or the last known ones if no validator answers.
func (m *monitor) fetchTopology(ctx context.Context) *topology {
	status := m.fetchNewestStatus(ctx)
	duties := &topology{
		validatorCount: len(m.injector.cluster.Validators),
		rootLeader:     int(status.GetRootLeader()),
	}
	for _, shard := range status.GetShards() {
		duties.committees = append(duties.committees, blockrecord.ConvertIntegers[int](shard.GetMembers()))
		duties.shardLeaders = append(duties.shardLeaders, int(shard.GetLeader()))
	}
	// Without an answer the roles stay empty, which fails a fault that selects them.
	duties.addRegistryRoles(fetchRegistry(ctx, m, status.GetRootHeight()))
	return duties
}

// listAssignmentRecords returns one record for each reported pair of epoch and hash.
func (m *monitor) listAssignmentRecords() (records []checker.Record) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, validators := range m.assignments {
		records = append(records, checker.Record{
			Type: checker.TypeAssignment, Epoch: key.epoch, Hash: key.hash, Validators: slices.Clone(validators),
		})
	}
	return records
}

// fetchRegistry returns the registry from the first validator that answers at minRootHeight or later, or nil.
func fetchRegistry(ctx context.Context, m *monitor, minRootHeight uint64) (registry []*salvorav1.ValidatorStatus) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	var requests errgroup.Group
	requests.SetLimit(maxRegistryRequests)
	for _, index := range m.listPolled() {
		requests.Go(func() error {
			status, err := m.injector.cluster.GetRegistryStatus(ctx, index)
			if err == nil && status.GetRootHeight() >= minRootHeight {
				first.Do(func() { registry = status.GetValidators() })
				cancel()
			}
			return err
		})
	}
	_ = requests.Wait() // The other requests are canceled.
	return registry
}
