package simulator

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// machineSnapshot is a copy of all files of a machine.
type machineSnapshot struct {
	disk, keyDisk *storagetest.MemoryFS
	keys          *keys.Validator
	firstRegistry *rootchain.State
}

// scheduleQuorumRevert takes a snapshot of every machine, and later reverts as many as docs/guarantees.md allows.
func scheduleQuorumRevert(s *simulation) {
	snapshotTime := time.Second + drawDuration(s.random, 0, s.faultDuration-2*time.Second)>>s.random.IntN(5)
	revertTime := s.faultDuration - time.Second - drawDuration(s.random, 0, s.faultDuration-time.Second-snapshotTime)>>s.random.IntN(4)
	var snapshots []machineSnapshot
	s.world.After(snapshotTime, func() {
		for _, m := range s.machines {
			snapshots = append(snapshots, machineSnapshot{m.disk.Clone(), m.keyDisk.Clone(), s.genesis.Keys[m.id], m.firstRegistry})
		}
	})
	start := func() {
		if s.startQuorumRevert = nil; !s.isHealing {
			s.injector.isSuspended = true
			s.injector.undoFaults()
			s.world.After(drawDuration(s.random, 0, time.Second), func() { revertQuorum(s, snapshots) })
		}
	}
	s.world.After(revertTime, func() {
		if s.startQuorumRevert = start; s.random.IntN(4) == 0 {
			start()
		}
	})
}

// revertQuorum stops all machines but one, and restarts them after the messages in flight have arrived.
func revertQuorum(s *simulation, snapshots []machineSnapshot) {
	candidates := s.filterMachines(func(m *machine) bool { return !m.isFaulty() && m.process.IsRunning() })
	holder := drawElement(s.random, candidates)
	restart := applyToEach((*machine).stopProcess)(s, s.filterMachines(func(m *machine) bool { return m != holder }))
	s.world.After(drawDuration(s.random, 4*s.linkDelay, 2*time.Second), func() {
		defer restart()
		holders, isComplete := selectHolders(s, holder)
		reverted := s.filterMachines(func(m *machine) bool { return isComplete && !slices.Contains(holders, m) })
		wipedPercent := drawElement(s.random, []int{0, 0, 30, 100})
		for _, m := range reverted {
			if m.recordDataLoss(); s.random.IntN(100) < wipedPercent {
				m.disk = storagetest.NewMemoryFS()
				continue
			}
			snapshot := snapshots[m.endpoint]
			if m.disk, m.keyDisk = snapshot.disk, snapshot.keyDisk; m.nextKeys != nil {
				s.genesis.Keys[m.id], m.firstRegistry = snapshot.keys, snapshot.firstRegistry
			}
		}
		if isComplete {
			s.revertedHeight = s.chain.GetLatest().Height
			s.injector.counts["quorum-revert"]++
			s.logger.Info("reverted a quorum", "holders", listEndpoints(holders), "height", s.revertedHeight, "wiped_percent", wipedPercent)
		}
		callWhen(s, func() bool {
			return !slices.ContainsFunc(reverted, func(m *machine) bool {
				return m.isHonest() && m.process.IsRunning() && m.process.rootHeight <= s.revertedHeight
			}) && s.chain.GetLatest().Height > s.revertedHeight
		}, func() { s.injector.isSuspended = false })
	})
}

// selectHolders extends first to a set of honest machines that has the last root block, the head of each shard, and each
// shard block that may still become final.
func selectHolders(s *simulation, first *machine) (holders []*machine, isComplete bool) {
	state, candidates := s.chain.GetLatest(), s.filterMachines(func(m *machine) bool { return !m.isFaulty() })
	var required []protocol.BlockReference
	for _, record := range state.ListOpenShards() {
		if record.Head.Height > 0 {
			required = append(required, record.Head.Reference())
		}
	}
	for _, m := range s.filterMachines((*machine).isHonest) {
		_, pending := m.signer.ListStoredBlocks()
		required = append(required, pending...)
	}
	for _, block := range required {
		hasBlock := func(m *machine) bool { return slices.Contains(slices.Concat(m.signer.ListStoredBlocks()), block) }
		if !slices.ContainsFunc(holders, hasBlock) && !hasBlock(first) {
			index := slices.IndexFunc(candidates, hasBlock)
			if index < 0 {
				return nil, false
			}
			holders = append(holders, candidates[index])
		}
	}
	return append(holders, first), first.process.IsRunning() && first.process.rootHeight == state.Height
}

func listEndpoints(machines []*machine) (endpoints []endpoint) {
	for _, m := range machines {
		endpoints = append(endpoints, m.endpoint)
	}
	return endpoints
}
