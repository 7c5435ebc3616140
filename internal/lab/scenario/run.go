package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	historyFileName = "history.jsonl"
	// startTimeout bounds the wait for a new cluster's first payments.
	startTimeout = 10 * time.Minute
	// finishTimeout bounds each wait after the load: for the last blocks, and for readiness.
	finishTimeout = 30 * time.Second
)

// runner holds what the phases of one run share.
type runner struct {
	scenario  *Scenario
	placement Placement
	barrier   barrier
	schedule  bench.Schedule
	random    *rand.Rand
	cluster   *cluster.Cluster
	attackers []int
	injector  *injector
	monitor   *monitor
	followers []*blockrecord.Follower // by shard

	settlements settlementTrigger
}

func newRunner(s *Scenario, placement Placement) *runner {
	return &runner{scenario: s, placement: placement, random: rand.New(rand.NewPCG(s.Seed, 0)), settlements: newSettlementTrigger(protocol.MaxShards)}
}

// Run creates a cluster in directory, runs s on it and stops it. Validators are started as
// "validator" commands of the running program. An error means that the run could not be made; failed
// checks are in Report.Violations. progress must be safe for concurrent use.
func Run(ctx context.Context, s *Scenario, placement Placement, directory string, progress io.Writer) (report *Report, err error) {
	ctx, cancel := context.WithCancel(ctx) // Closes the barrier.
	defer cancel()
	r := newRunner(s, placement)
	if r.schedule, err = generateSchedule(s); err != nil {
		return nil, fmt.Errorf("workload: %w", err)
	}
	if err := r.startCluster(ctx, directory, progress); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Kill(r.cluster.ListLocal()...)) }()

	observer, err := client.New(client.Options{Genesis: r.cluster.Genesis})
	if err != nil {
		return nil, err
	}
	defer observer.Close()
	for shard := range protocol.ShardID(r.cluster.Genesis.Parameters.ShardCount) {
		r.followers = append(r.followers, &blockrecord.Follower{Client: observer, Shard: shard})
	}
	if err := r.waitForNetwork(ctx); err != nil {
		return nil, err
	}
	r.cluster.IsExpectedProblem = nil
	if r.monitor.pollValidators(ctx) == nil {
		return nil, errors.New("no honest validator answers a status request")
	}
	history, err := os.Create(filepath.Join(r.cluster.Directory, historyFileName))
	if err != nil {
		return nil, err
	}
	defer history.Close()
	if report, err = r.runLoad(ctx, observer, history); err != nil {
		return nil, err
	}
	r.checkScores(ctx, report)
	r.checkLeadership(ctx, observer, report)
	r.checkWithholding(ctx, observer, report)
	logs := r.collectParts(report)
	r.checkHandovers(report, logs)
	r.checkPenalties(ctx, observer, report, logs)
	r.checkValidators(ctx, report)
	if err := r.checkGuarantees(ctx, report, history); err != nil {
		report.addViolation("the guarantees could not be checked: %v", err)
	}
	r.checkChanges(ctx, observer, report) // Its wait for bonds outlasts the blocks that checkGuarantees downloads.
	s.Limits.checkReport(report, r.schedule)
	s.Limits.Health.checkReport(report, r.schedule, s)
	return report, context.Cause(ctx)
}

func (r *runner) startCluster(ctx context.Context, directory string, progress io.Writer) (err error) {
	if err := r.placement.validate(r.scenario); err != nil {
		return err
	}
	if err := storage.CheckAbsent(filepath.Join(directory, historyFileName), filepath.Join(directory, partitionFileName)); err != nil {
		return err
	}
	if err := r.connectMachines(ctx); err != nil {
		return err
	}
	shape := &r.scenario.Cluster
	r.cluster, err = cluster.Create(ctx, directory, cluster.Options{
		ValidatorCount: shape.ValidatorCount,
		CommitteeCount: shape.CommitteeCount,
		AccountCount:   shape.AccountCount,
		EpochDuration:  shape.EpochDuration.Duration,
		RootSize:       shape.RootSize,
		RootInterval:   shape.RootInterval.Duration,
		Fee:            protocol.Amount(shape.Fee),
		AccountPrice:   new(protocol.Amount(shape.AccountPrice)),
		Profile:        hardware.Profile{Hardware: shape.Hardware, Network: shape.Network},
		Seed:           r.scenario.Seed,
		Hosts:          r.placement.Hosts,
		HostIndex:      r.placement.HostIndex,
		BasePort:       r.placement.BasePort,
		GenesisTime:    r.placement.GenesisTime,
		GetArguments:   r.getArguments,
		Progress:       progress,

		OutboundOnlyCount: shape.OutboundOnlyCount,
		CommitteeSize:     shape.CommitteeSize,
		MaxCommitteeCount: shape.MaxCommitteeCount,
		UpgradeNotice:     shape.UpgradeNotice.Duration,
		Bond:              protocol.Amount(shape.Bond),
	})
	if err != nil {
		return fmt.Errorf("cluster: %w", err)
	}
	// A committee that is slow from genesis can be stalled. The load must start before rotation has repaired it.
	if health := r.scenario.Limits.Health; health != nil && health.Repair != nil && health.Repair.From.Duration == 0 {
		r.cluster.IsExpectedProblem = regexp.MustCompile(fmt.Sprintf(`\b(committee|shard) %d\b`, health.Repair.Committee)).MatchString
	}
	r.injector = &injector{cluster: r.cluster}
	if r.attackers, err = r.scenario.Attackers.selectValidators(r.cluster.Genesis, r.random); err != nil {
		return err
	}
	r.monitor = newMonitor(r.injector, r.attackers)
	for _, throttle := range shape.Throttles {
		if err := throttle.applyLimits(r.cluster, r.random); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if len(r.cluster.ListLocal()) == 0 {
		return nil
	}
	if err := r.cluster.Up(ctx); err != nil {
		return err
	}
	if err := r.prepareJoiners(ctx); err != nil {
		return errors.Join(err, r.cluster.Down())
	}
	return nil
}

func (r *runner) getArguments(index int) (arguments []string) {
	if slices.ContainsFunc(r.scenario.Faults, func(fault Fault) bool { return fault.Action == ActionPartition }) {
		arguments = []string{"--partition-file", r.injector.getPartitionPath()}
	}
	if r.injector.isUpgraded(index) {
		arguments = append(arguments, "--next-rules")
	}
	if handover := r.scenario.Cluster.Handover; handover != "" {
		arguments = append(arguments, "--behaviors", handover)
	}
	if slices.Contains(r.attackers, index) {
		arguments = append(arguments, r.scenario.Attackers.formatArguments(r.attackers)...)
	}
	return arguments
}

// waitForNetwork waits for the validators of other machines, and for Workload.StartEpoch. It follows the
// shards meanwhile, because their first blocks can be pruned before the load starts.
func (r *runner) waitForNetwork(ctx context.Context) error {
	var followers sync.WaitGroup
	defer followers.Wait()
	startEpoch := r.scenario.Workload.StartEpoch
	ctx, cancel := context.WithTimeout(ctx, startTimeout+time.Duration(startEpoch)*r.cluster.Genesis.Parameters.EpochDuration)
	defer cancel()
	r.followShards(ctx, &followers)
	if len(r.placement.Hosts) > 0 {
		if err := r.cluster.WaitReady(ctx, r.monitor.listHonest()...); err != nil {
			return err
		}
	}
	for r.monitor.pollValidators(ctx).GetEpoch() < startEpoch {
		if !realtime.Sleep(ctx, minPollInterval) {
			return fmt.Errorf("wait for workload.start_epoch %d: %w", startEpoch, context.Cause(ctx))
		}
	}
	return nil
}

func (r *runner) followShards(ctx context.Context, collectors *sync.WaitGroup) {
	for _, f := range r.followers {
		collectors.Go(func() { _ = f.FetchBlocks(ctx, math.MaxUint64) }) // checkGuarantees reports missing blocks.
	}
}

// runLoad runs the benchmark while it applies the faults and collects blocks and assignment hashes.
func (r *runner) runLoad(ctx context.Context, observer *client.Client, history io.Writer) (report *Report, err error) {
	var collectors, faults sync.WaitGroup
	defer collectors.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	collectors.Go(func() { r.monitor.watchValidators(ctx) })
	r.followShards(ctx, &collectors)

	report = &Report{Attackers: r.attackers, AttackerSeats: r.monitor.attackerSeats}
	var floodErr error
	report.Report, err = bench.Run(ctx, bench.Options{
		Cluster:           r.cluster,
		Schedule:          r.schedule,
		History:           history,
		Progress:          r.cluster.Progress,
		Validity:          r.scenario.Workload.Validity.Duration,
		ReadRate:          float64(r.scenario.Workload.ReadRate),
		HoldChainCount:    r.scenario.Workload.HoldChainCount,
		OrderChainCount:   r.scenario.Workload.OrderChainCount,
		SpendChainCount:   r.scenario.Workload.SpendChainCount,
		OnSettled:         r.settlements.reportSettlement,
		SelectStartTime:   r.selectLoadTime,
		IgnoredValidators: r.attackers,
		OnStart: func() {
			r.startLocalTasks(ctx, &faults, time.Now(), report)
			faults.Go(func() { report.Health = r.sampleHealth(ctx, time.Now()) })
			report.SlotMoves.loadStart = time.Now()
			faults.Go(func() { report.SlotMoves.Audits = auditMoves(ctx, r.scenario, observer, r.cluster.Genesis) })
			faults.Go(func() { report.ClientFlood, floodErr = r.runClientFlood(ctx) })
		},
	})
	if err != nil {
		cancel()
	}
	faults.Wait()
	return report, errors.Join(err, floodErr)
}

// startLocalTasks starts what every machine does to its own validators during the load.
func (r *runner) startLocalTasks(ctx context.Context, tasks *sync.WaitGroup, loadStart time.Time, report *Report) {
	t := &timeline{
		faults: r.scenario.Faults, loadStart: loadStart, loadEnd: loadStart.Add(r.scenario.Workload.Duration.Duration),
		random: r.random, injector: r.injector, monitor: r.monitor, settlements: r.settlements,
		skipsAudits: r.placement.IsValidatorHost(),
	}
	tasks.Go(func() { report.Faults = t.runFaults(ctx) })
	tasks.Go(func() { report.Resources = r.sampleResources(ctx, loadStart) })
	tasks.Go(func() { report.PeakMemoryMiB = r.measurePeakMemory(ctx, loadStart) })
}

// checkProcesses reports each fault that failed, and a local validator that has crashed.
func (r *runner) checkProcesses(report *Report) (areRunning bool) {
	for index, fault := range report.Faults {
		if fault.Error != "" {
			report.addViolation("faults[%d] (%s) failed: %s", index, fault.Action, fault.Error)
		}
	}
	err := r.cluster.CheckProcesses(r.injector.filterLocal(r.injector.listRunning())...)
	if err != nil {
		report.addViolation("after the load: %v", err)
	}
	return err == nil
}

// checkValidators also reports a validator that does not become ready. Readiness is not required behind
// a partition, or while attackers may stall a committee.
func (r *runner) checkValidators(ctx context.Context, report *Report) {
	if !r.checkProcesses(report) || len(r.injector.cuts) > 0 || len(r.attackers) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	if err := r.cluster.WaitReady(ctx, r.injector.listRunning()...); err != nil {
		report.addViolation("after the load: %v", err)
	}
}
