package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

// faultKind is one way to break a set of machines.
type faultKind struct {
	name string
	// inject returns nil if it changed nothing, because the fault would exceed the protocol's assumptions.
	inject func(s *simulation, targets []*machine) (undo func())
}

func listFaultKinds() []faultKind {
	return []faultKind{
		{"packet-loss", injectPacketLoss},
		{"duplication", injectDuplication},
		{"reordering", injectReordering},
		{"message-kind-loss", injectMessageKindLoss},
		{"partition", injectPartition},
		{"one-way-partition", injectOneWayPartition},
		{"pause", applyToEach((*machine).pauseProcess)},
		{"crash", applyToEach((*machine).stopProcess)},
		{"power-loss", applyToEach(injectPowerLoss)},
		{"io-error", applyToEach(injectIOError)},
		{"power-loss-during-write", applyToEach(injectPowerLossDuringWrite)},
		{"full-disk", applyToEach(injectFullDisk)},
		{"clock-jump", applyToEach(injectClockJump)},
		{"empty-disk", applyToEach(injectDataLoss(func(m *machine) { m.disk = storagetest.NewMemoryFS() }))},
		{"old-disk", applyToEach(injectDataLoss(func(m *machine) { m.disk = m.backup.Clone() }))},
		{"bit-flip", applyToEach(injectDataLoss(flipBits))},
	}
}

func applyToEach(inject func(*machine) (undo func())) func(*simulation, []*machine) func() {
	return func(_ *simulation, targets []*machine) func() {
		var undos []func()
		for _, target := range targets {
			if undo := inject(target); undo != nil {
				undos = append(undos, undo)
			}
		}
		if undos == nil {
			return nil
		}
		return func() {
			for _, undo := range undos {
				undo()
			}
		}
	}
}

func hasEndpoint(machines []*machine, address endpoint) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return m.endpoint == address })
}

func matchEitherEnd(targets []*machine) func(hosttest.Packet) bool {
	return func(packet hosttest.Packet) bool {
		return hasEndpoint(targets, packet.From) || hasEndpoint(targets, packet.To)
	}
}

func injectPacketLoss(s *simulation, targets []*machine) (undo func()) {
	return s.network.addRule(hosttest.Link{LossPercent: drawElement(s.random, []int{2, 10, 30, 60})}, matchEitherEnd(targets))
}

func injectDuplication(s *simulation, targets []*machine) (undo func()) {
	return s.network.addRule(hosttest.Link{DuplicatePercent: 50, Jitter: drawDuration(s.random, 0, 300*time.Millisecond)}, matchEitherEnd(targets))
}

// injectReordering delays a share of the packets, by up to more than a term.
func injectReordering(s *simulation, targets []*machine) (undo func()) {
	matches, percent := matchEitherEnd(targets), drawElement(s.random, []int{5, 30, 100})
	return s.network.addRule(hosttest.Link{Jitter: drawDuration(s.random, 100*time.Millisecond, 4*time.Second)}, func(packet hosttest.Packet) bool {
		return matches(packet) && s.random.IntN(100) < percent
	})
}

// injectMessageKindLoss drops about a quarter of the message kinds, so that one protocol runs ahead of another.
func injectMessageKindLoss(s *simulation, targets []*machine) (undo func()) {
	matches := matchEitherEnd(targets)
	var isDropped [math.MaxUint8 + 1]bool
	for kind := range isDropped {
		isDropped[kind] = s.random.IntN(4) == 0
	}
	return s.network.addRule(hosttest.BlockedLink(), func(packet hosttest.Packet) bool { return isDropped[packet.Kind] && matches(packet) })
}

func injectPartition(s *simulation, targets []*machine) (undo func()) {
	return s.network.addRule(hosttest.BlockedLink(), func(packet hosttest.Packet) bool {
		return hasEndpoint(targets, packet.From) != hasEndpoint(targets, packet.To)
	})
}

func injectOneWayPartition(s *simulation, targets []*machine) (undo func()) {
	isOutbound := s.random.IntN(2) == 0
	return s.network.addRule(hosttest.BlockedLink(), func(packet hosttest.Packet) bool {
		return hasEndpoint(targets, packet.From) == isOutbound && hasEndpoint(targets, packet.To) != isOutbound
	})
}

func injectPowerLoss(m *machine) (undo func()) {
	m.disk.Crash(m.simulation.random)
	return m.stopProcess()
}

// maxOperationOffset bounds the disk operations between the injection of an I/O fault and its effect.
const maxOperationOffset = 40

func injectIOError(m *machine) (undo func()) {
	m.disk.FailOperation(1 + m.simulation.random.IntN(maxOperationOffset))
	return func() {}
}

// injectPowerLossDuringWrite stops a validator inside an event, between any two disk operations.
func injectPowerLossDuringWrite(m *machine) (undo func()) {
	m.disk.CrashAtOperation(1 + m.simulation.random.IntN(maxOperationOffset))
	return func() {
		restart := injectPowerLoss(m)
		restart()
	}
}

func injectFullDisk(m *machine) (undo func()) {
	const maxFreeBytes = 4096
	m.disk.SetCapacity(m.disk.GetUsage().ByteCount + 1 + m.simulation.random.IntN(maxFreeBytes))
	return func() { m.disk.SetCapacity(0) }
}

// injectClockJump keeps wrong clocks a minority: a root quorum of them could move block time forward.
func injectClockJump(m *machine) (undo func()) {
	s := m.simulation
	if len(s.filterMachines(func(other *machine) bool { return other.clockJump != 0 })) >= s.getFaultyLimit() {
		return nil
	}
	limit := drawElement(s.random, []time.Duration{5 * time.Second, 3 * time.Minute, 6 * time.Hour})
	m.setClockJump(drawDuration(s.random, -limit, limit))
	return func() { m.setClockJump(0) }
}

// injectDataLoss damages the disk of a stopped machine, which then counts toward the faulty limit.
func injectDataLoss(damageDisk func(*machine)) func(*machine) (undo func()) {
	return func(m *machine) func() {
		s := m.simulation
		if len(s.filterMachines(func(other *machine) bool { return other == m || other.isFaulty() })) > s.getFaultyLimit() {
			return nil
		}
		m.recordDataLoss()
		damageDisk(m)
		return m.stopProcess()
	}
}

func flipBits(m *machine) {
	for _, name := range m.disk.ListFiles() {
		if random := m.simulation.random; random.IntN(3) == 0 {
			m.disk.FlipBit(name, random.IntN(math.MaxInt32))
		}
	}
}
