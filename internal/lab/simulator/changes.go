package simulator

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/lab/nextrules"
	"github.com/salvora/salvora/protocol"
)

// changePlan holds the changes of the rules and of the number of committees. Only tests set it.
type changePlan struct {
	// hasUpgrade restarts all machines but one with nextrules. The last one follows after it has stopped as outdated.
	hasUpgrade bool
	// committeeSize, if positive, lets the number of committees follow the seats up to maxShardCount.
	committeeSize, maxShardCount int
	// turnoverCount validators exit when all shards are active. They and the attackers are replaced after the highest shard has closed.
	turnoverCount int
}

func startChanges(s *simulation, seed uint64) {
	if s.hasUpgrade {
		for _, index := range s.random.Perm(s.validatorCount)[1:] {
			s.world.After(drawDuration(s.random, 0, 2*s.epochDuration), func() { upgradeMachine(s.machines[index]) })
		}
	}
	highest := protocol.ShardID(s.maxShardCount - 1)
	hasSlots := func() bool { return s.chain.GetLatest().Slots.CountSlots(s.maxShardCount)[highest] > 0 }
	isRetired := func() bool {
		record := s.chain.GetLatest().Shards[highest]
		return record.IsClosed && record.Head.Height > 0
	}
	for _, index := range s.random.Perm(s.validatorCount)[:s.turnoverCount] {
		request := protocol.MembershipRequest{Info: s.genesis.Genesis.Validators[index], IsExit: true}
		callWhen(s, hasSlots, func() {
			s.world.After(drawDuration(s.random, 0, s.epochDuration), func() { submitRequest(s, protocol.ValidatorID(index), request, func() {}) })
		})
	}
	for range s.turnoverCount + min(s.turnoverCount, len(s.adversaries)) {
		id := len(s.machines) // The joiners register in the order of their IDs.
		addJoiner(s, seed, func() bool {
			return len(s.chain.GetLatest().Validators) == id && (id > s.validatorCount || isRetired())
		})
	}
}

// callWhen calls callback at once if condition holds, and otherwise within a second of that.
func callWhen(s *simulation, condition func() bool, callback func()) {
	if condition() {
		callback()
		return
	}
	s.world.After(time.Second, func() { callWhen(s, condition, callback) })
}

func upgradeMachine(m *machine) {
	m.release = nextrules.NewRelease()
	m.stopProcess()()
}

// handleOutdatedExit reports whether err is the stop of an outdated process, and then upgrades m after a delay.
func handleOutdatedExit(m *machine, err error) bool {
	s := m.simulation
	if _, isOutdated := errors.AsType[*protocol.UnsupportedVersionError](err); !isOutdated || !s.hasUpgrade {
		return false
	}
	if version := s.chain.GetLatest().ProtocolVersion; version <= m.process.release.GetLatestVersion() {
		m.recordViolation(fmt.Errorf("stopped in protocol version %d: %w", version, err))
	}
	s.injector.counts["outdated"]++
	s.world.After(drawDuration(s.random, 0, 2*s.epochDuration), func() { m.release = nextrules.NewRelease() })
	return true
}
