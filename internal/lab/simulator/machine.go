package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/lab/simulator/invariant"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/internal/service/validator/validatortest"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxClockSkew bounds the error of a correct machine's clock.
	maxClockSkew = 200 * time.Millisecond
	// floodRate is in messages per second. More would only cost time, because simulated CPUs and links have no limit.
	floodRate = 20
)

// machine is a disk, a clock and the successive validator processes that use them.
type machine struct {
	simulation *simulation
	id         protocol.ValidatorID
	endpoint   endpoint
	disk       *storagetest.MemoryFS
	backup     *storagetest.MemoryFS // An earlier copy of disk.
	keyDisk    *storagetest.MemoryFS // Survives the loss of disk.
	signer     *invariant.Signer     // nil for an attacker.
	process    *process
	release    protocol.Release   // Of the next process.
	nextKeys   *keys.Validator    // nil unless it replaces its keys.
	ownerKey   *crypto.SigningKey // The first identity.
	// registry is the state whose keys the transport accepts. A process starts with firstRegistry, which lists its own keys.
	registry, firstRegistry *rootchain.State
	leaseKeys               map[*byte]keyPair // By the payload of a lease for this machine.

	clockSkew, clockJump time.Duration
	// Faults overlap, so the machine counts those that keep it stopped or paused.
	stopCount, pauseCount int
	// The machine counts as faulty until every shard has a final block of recoveryEpoch.
	recoveryEpoch protocol.Epoch
}

// process is one run of a production validator.
type process struct {
	*hosttest.Node
	*validator.Validator // nil if the start failed.
	rootLoop, queryLoop  host.Host
	release              protocol.Release
	keys                 *keys.Validator
	rootHeight           protocol.RootHeight // Of the latest block that it has announced.
	probes               *host.Probes        // nil while it refuses unknown keys.
	// probedKinds has an entry for each connection on which a key is unknown: the kinds of the proofs of this second.
	probedKinds map[*process][]host.Kind
}

func newMachine(s *simulation, id protocol.ValidatorID) *machine {
	m := &machine{
		simulation: s, id: id, endpoint: endpoint(len(s.machines)),
		disk: storagetest.NewMemoryFS(), backup: storagetest.NewMemoryFS(), keyDisk: storagetest.NewMemoryFS(),
		clockSkew: drawDuration(s.random, -maxClockSkew, maxClockSkew),
		ownerKey:  s.genesis.Keys[id].Identity, registry: s.chain.GetLatest(), firstRegistry: s.chain.GetLatest(),
		leaseKeys: map[*byte]keyPair{},
	}
	if !slices.Contains(s.twins, id) && !slices.Contains(s.adversaries, id) {
		m.signer = invariant.NewSigner(s.chain, id)
	}
	return m
}

func (m *machine) isHonest() bool { return m.signer != nil }

// isFaulty reports whether the machine is Byzantine, or lost data that a later committee has not yet replaced.
func (m *machine) isFaulty() bool {
	return !m.isHonest() || slices.ContainsFunc(m.simulation.chain.GetLatest().ListOpenShards(), func(record *rootchain.ShardRecord) bool {
		return record.Head.Epoch < m.recoveryEpoch
	})
}

// startProcess starts a validator unless one runs or a fault keeps the machine stopped.
func (m *machine) startProcess() {
	if previous := m.process; previous != nil {
		if previous.IsRunning() || m.stopCount > 0 {
			return
		}
		if err := previous.Err(); err != nil && !errors.Is(err, storagetest.ErrInjected) && !errors.Is(err, storagetest.ErrDiskFull) && !handleOutdatedExit(m, err) {
			m.recordViolation(fmt.Errorf("stopped without an injected I/O error: %w", err))
		}
		if errors.Is(previous.Err(), storagetest.ErrInjected) && m.isHonest() {
			m.simulation.delayedRestartCount++
		}
	}
	s := m.simulation
	m.process = &process{Node: s.world.StartNode(m.endpoint), release: m.release, keys: s.genesis.Keys[m.id], probedKinds: map[*process][]host.Kind{}}
	m.setClockJump(m.clockJump)
	if m.pauseCount > 0 {
		m.process.Pause()
	}
	config := m.newValidatorConfig()
	if slices.Contains(s.adversaries, m.id) {
		m.recordViolation(m.installAdversary(&config))
	}
	var err error
	m.process.rootLoop, m.process.queryLoop = config.RootLoop, config.QueryLoop
	if m.process.Validator, err = validator.New(config); err != nil {
		config.RootLoop.Fail(err)
	}
}

func (m *machine) newValidatorConfig() validator.Config {
	s := m.simulation
	newLoop := func() host.Host { return &routedHost{Host: m.process.NewLoop(), machine: m} }
	config := validatortest.NewConfig(s.genesis, m.id, m.disk)
	config.Machine.Markers, config.Machine.IsPeerConnected, config.HasConnection = m.keyDisk, m.process.IsConnected, m.process.IsConnected
	config.RootLoop, config.ShardLoop, config.QueryLoop = newLoop(), newLoop(), newLoop()
	config.BLS, config.Release = observedBLS{config.BLS, m}, m.release
	// A suspended validator may crash before it announces a block.
	config.OnCommit = func(update *rootchain.Update) {
		m.process.rootHeight = update.State.Height
		m.recordViolation(s.observeUpdate(update))
	}
	config.OnUpdate = func(update *rootchain.Update) {
		config.OnCommit(update)
		adoptNextKeys(m, update.State)
	}
	config.OnFinal = func(execution *ledger.Execution) { m.recordViolation(s.model.ObserveFinal(execution)) }
	if s.isCombined {
		installHandshakes(m, &config)
	}
	return config
}

// installAdversary wraps the loops of config. The cores inside stay honest, so their final states are still checked.
func (m *machine) installAdversary(config *validator.Config) error {
	s := m.simulation
	attacker, err := adversary.New(adversary.Config{
		Behaviors: s.behaviors, StartEpoch: s.attackEpoch, Colluders: s.adversaries, FloodRate: floodRate,
		FindHead: func(shard protocol.ShardID, height protocol.RootHeight) *ledger.State {
			return s.model.FindHead(shard, height)
		},
		OnForgery: func(kind string) { s.injector.counts["forged "+kind]++ },
		Genesis:   config.Genesis, ID: config.ID, Keys: config.Keys, BLS: config.BLS,
	})
	if err != nil {
		return err
	}
	for _, loop := range []*host.Host{&config.RootLoop, &config.ShardLoop, &config.QueryLoop} {
		*loop = attacker.WrapHost(*loop)
	}
	checkUpdate := config.OnUpdate
	config.OnUpdate = func(update *rootchain.Update) {
		checkUpdate(update)
		attacker.ObserveRoot(update)
	}
	return nil
}

// recordDataLoss makes the machine count as faulty.
func (m *machine) recordDataLoss() {
	if m.recoveryEpoch = m.simulation.chain.GetLatest().Epoch + 1; m.isHonest() {
		m.signer.ObserveDataLoss()
	}
}

// stopProcess kills the validator, and keeps the machine stopped until restart is called.
func (m *machine) stopProcess() (restart func()) {
	m.stopCount++
	m.process.Crash()
	return func() {
		m.stopCount--
		m.startProcess()
	}
}

func (m *machine) pauseProcess() (resume func()) {
	m.pauseCount++
	m.process.Pause()
	return func() {
		m.pauseCount--
		if m.pauseCount == 0 {
			m.process.Resume()
		}
	}
}

func (m *machine) setClockJump(jump time.Duration) {
	m.clockJump = jump
	m.process.SetClockOffset(m.clockSkew + jump)
}

func (m *machine) recordViolation(err error) {
	if err != nil {
		m.simulation.recordViolation(fmt.Errorf("validator %d: %w", m.id, err))
	}
}

// observedBLS passes each message that an honest validator signs to its invariant.Signer.
type observedBLS struct {
	crypto.BLS
	machine *machine
}

// Sign implements crypto.BLS. A process that has failed sends nothing, so its signatures do not count.
func (b observedBLS) Sign(key *crypto.BLSSecretKey, message []byte) crypto.BLSSignature {
	if m := b.machine; m.isHonest() && m.process.IsRunning() {
		m.recordViolation(m.signer.ObserveSignature(message, m.disk))
	}
	return b.BLS.Sign(key, message)
}
