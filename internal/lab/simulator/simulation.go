package simulator

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/simulator/invariant"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

const (
	// supervisionInterval is the time between restarts of failed processes, and between checks of progress.
	supervisionInterval = 250 * time.Millisecond
	// maxTimestampLead is how far a final root timestamp may be ahead of a correct clock (S5).
	maxTimestampLead = 2*time.Second + maxClockSkew
)

// Result describes the run of one seed.
type Result struct {
	Seed      uint64
	TraceHash uint64 // Digest of every event and message.
	// Violation is the first broken invariant or the failure to recover, and nil after a clean run.
	Violation error

	SimulatedTime time.Duration
	RecoveryTime  time.Duration // From healing until new transfers between all shards had settled.
	EpochCount    int
	MoveCounts    rootchain.MoveCounts
	FaultCounts   map[string]int // By fault kind.
	StatusCounts  map[string]int // Of transfers, by last proven status.
}

// simulation is the state of one seed's run.
type simulation struct {
	configuration
	world   *hosttest.World
	random  *rand.Rand
	logger  *slog.Logger
	genesis *genesis.Network

	network  *network
	machines []*machine // By endpoint.
	injector *injector
	workload *workload

	chain *invariant.RootChain
	model *invariant.Ledger

	// No API answers a lookup of the registry until the root has passed revertedHeight.
	revertedHeight protocol.RootHeight
	// closingProof has opened the latest epoch. It is nil in epoch 0.
	closingProof *protocol.RootProof
	// startQuorumRevert is nil unless a revert waits for a boundary.
	startQuorumRevert func()

	// delayedRestartCount counts the restarts that follow their cause at any distance: a request for new keys, or an injected I/O error.
	delayedRestartCount int

	isHealing bool
	violation error
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	world := hosttest.NewWorld(seed)
	return &simulation{configuration: drawConfiguration(seed, world.Random()), world: world, random: world.Random(), logger: newLogger(world, trace)}
}

// RunSeed simulates one seed. If trace is not nil, it receives the faults, root blocks and validator logs.
func RunSeed(seed uint64, trace io.Writer) Result {
	return newSimulation(seed, trace).runPhases(seed, checkArchive)
}

// RunChangeSeed is RunSeed with changes of the keys, the rules and the number of committees.
func RunChangeSeed(seed uint64, trace io.Writer) Result {
	s := newSimulation(seed, trace)
	s.configuration = drawChangeConfiguration(s.configuration, s.random)
	return s.runPhases(seed, checkArchive)
}

// runPhases runs the faults, the healing and then finalChecks, and checks the clients' answers.
func (s *simulation) runPhases(seed uint64, finalChecks ...func(*simulation) error) (result Result) {
	defer func() {
		// The cores panic when one of their own invariants breaks.
		if cause := recover(); cause != nil {
			s.recordViolation(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
		result.Seed, result.TraceHash, result.Violation, result.SimulatedTime = seed, s.world.GetTraceHash(), s.violation, s.world.Elapsed()
	}()
	s.recordViolation(s.startNetwork(seed))
	if s.violation != nil {
		return result
	}
	s.runUntil(func() bool { return false }, s.faultDuration)
	if s.isCombined {
		awaitChanges(s)
	}
	result.RecoveryTime = runHealingPhase(s)
	if s.violation == nil {
		s.recordViolation(s.workload.checkAnswers())
	}
	for _, check := range finalChecks {
		if s.violation == nil {
			s.recordViolation(check(s))
		}
	}
	countSeatChanges(s, s.injector.counts)
	result.MoveCounts = s.chain.GetLatest().MoveCounts
	result.EpochCount, result.FaultCounts, result.StatusCounts = int(s.chain.GetLatest().Epoch), s.injector.counts, s.workload.countStatuses()
	return result
}

// newLogger returns a logger whose times are the simulated time since the start.
func newLogger(world *hosttest.World, trace io.Writer) *slog.Logger {
	if trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, world.Elapsed().Truncate(time.Millisecond))
		}
		return attribute
	}}))
}

func (s *simulation) startNetwork(seed uint64) (err error) {
	s.logger.Info("drew a configuration", "configuration", fmt.Sprintf("%+v", s.configuration))
	if s.genesis, err = s.buildGenesis(seed); err != nil {
		return err
	}
	s.chain, s.network = invariant.NewRootChain(s.genesis.Genesis), &network{baseDelay: s.linkDelay}
	s.world.SetLogger(s.logger)
	s.world.SetOutboundOnly(s.outboundOnly)
	s.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		tagLease(s, packet)
		return s.network.getLink(packet)
	})
	s.world.SetBackgroundDelay(s.backgroundDelay)
	for id := range protocol.ValidatorID(s.validatorCount) {
		s.machines = append(s.machines, newMachine(s, id))
	}
	if s.exitCount > 0 {
		scheduleExit(s)
		if s.genesis.Genesis.Parameters.Bond == 0 {
			addJoiner(s, seed, func() bool { return true })
		}
	}
	if s.changePlan != (changePlan{}) || s.isCombined {
		startChanges(s, seed)
	}
	for _, id := range s.twins {
		s.machines = append(s.machines, newMachine(s, id))
	}
	s.injector, s.workload = startInjector(s), startWorkload(s)
	s.model = invariant.NewLedger(s.chain, s.genesis.Genesis, s.workload.listAddresses(), s.genesis.States)
	if s.hasQuorumRevert {
		scheduleQuorumRevert(s)
	}
	s.superviseMachines()
	return nil
}

// runUntil runs events until condition holds, an invariant breaks or timeout passes.
func (s *simulation) runUntil(condition func() bool, timeout time.Duration) {
	for deadline := s.world.Elapsed() + timeout; s.violation == nil && s.world.Elapsed() < deadline && !condition(); {
		s.world.RunUntil(func() bool { return s.violation != nil }, supervisionInterval)
		s.superviseMachines()
	}
}

func (s *simulation) superviseMachines() {
	for _, m := range s.machines {
		m.startProcess()
	}
}

// repeatUntilHealing runs callback at random intervals with the given mean.
func (s *simulation) repeatUntilHealing(meanInterval time.Duration, callback func()) {
	s.world.After(drawDuration(s.random, 0, 2*meanInterval), func() {
		if !s.isHealing {
			callback()
			s.repeatUntilHealing(meanInterval, callback)
		}
	})
}

// observeUpdate checks a root state that is final on some validator.
func (s *simulation) observeUpdate(update *rootchain.Update) error {
	state, previous := update.State, s.chain.GetLatest()
	isNew := state.Height > previous.Height
	if err := s.chain.ObserveUpdate(update); err != nil || !isNew {
		return err
	}
	s.logger.Info("root block is final", "state", rootSummary{state})
	if state.Epoch > previous.Epoch {
		s.closingProof = update.Proof
	}
	if lead := state.Timestamp.Sub(s.world.Now()); lead > maxTimestampLead {
		return fmt.Errorf("S5: the timestamp of root height %d is %v ahead of the true time", state.Height, lead)
	}
	for _, m := range s.filterMachines((*machine).isHonest) {
		if int(m.id) >= len(state.Validators) {
			continue // It has not joined yet.
		}
		m.recordViolation(m.signer.CheckFinalVotes())
		if penalty := state.Validators[m.id].Penalty; penalty != (rootchain.Penalty{}) {
			m.recordViolation(fmt.Errorf("S6: penalty %+v for an honest validator", penalty))
		}
		if int(m.id) < len(previous.Validators) && state.Validators[m.id].Trust < previous.Validators[m.id].Trust {
			m.recordViolation(fmt.Errorf("S15: an honest validator's trust fell to %d", state.Validators[m.id].Trust))
		}
	}
	if s.injector.observeBlock(state); s.isCombined {
		injectBoundaryFaults(s, previous, state)
	}
	return nil
}

func (s *simulation) filterMachines(isIncluded func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !isIncluded(m) })
}

// recordViolation ends the run at the first error. It ignores nil.
func (s *simulation) recordViolation(err error) {
	if err != nil && s.violation == nil {
		s.violation = fmt.Errorf("at %v: %w", s.world.Elapsed().Truncate(time.Millisecond), err)
	}
}

// rootSummary formats a root state only when it is logged.
type rootSummary struct{ *rootchain.State }

// LogValue implements slog.LogValuer.
func (r rootSummary) LogValue() slog.Value {
	text := fmt.Sprintf("height %d, epoch %d, root %v", r.Height, r.Epoch, r.Assignment.Root.Members)
	if change := rootchain.DescribeShardPlan(r.State); change != "" {
		text += "; " + change
	}
	for shard, record := range r.ListOpenShards() {
		term := record.Term
		text += fmt.Sprintf("; shard %d: height %d, term %d, leader %d of %v", shard, record.Head.Height, term.Number, term.Leader, term.Committee.Members)
	}
	for _, move := range r.Slots.Moves {
		text += fmt.Sprintf("; slots %v from shard %d to %d: %s", move.Slots, move.Source, move.Destination, getMoveStep(r.State, &move))
	}
	return slog.StringValue(text)
}
