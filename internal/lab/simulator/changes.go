package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/nextrules"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

// changePlan holds the changes of the rules, of keys and of the number of committees.
type changePlan struct {
	// hasUpgrade restarts all machines but one with nextrules. The last one follows after it has stopped as outdated.
	hasUpgrade bool
	// committeeSize, if positive, lets the number of committees follow the seats up to maxShardCount.
	committeeSize, maxShardCount int
	// turnoverCount validators exit when all shards are active. They and the attackers are replaced after the highest shard has closed.
	turnoverCount int
	// isRetirementFinal omits their replacements.
	isRetirementFinal bool
	// keyChangeCount validators replace their online keys.
	keyChangeCount int
	// keyRequestPeriod, if positive, replaces the fault phase as the time in which they request that.
	keyRequestPeriod time.Duration
}

func startChanges(s *simulation, seed uint64) {
	if s.hasUpgrade {
		for _, index := range s.random.Perm(s.validatorCount)[1:] {
			s.world.After(drawDuration(s.random, 0, 2*s.epochDuration), func() { upgradeMachine(s.machines[index]) })
		}
	}
	for _, index := range s.random.Perm(s.validatorCount)[:s.keyChangeCount] {
		m := s.machines[index]
		m.nextKeys = genesis.DeriveValidatorKeys(seed, protocol.MaxValidators+index)
		s.world.After(drawDuration(s.random, 0, cmp.Or(s.keyRequestPeriod, s.faultDuration)), func() { requestOwnerAction(m, m.nextKeys) })
	}
	for index := 0; index < len(s.machines) && (s.keyChangeCount > 0 || s.isCombined); index++ {
		repeatLookups(s.machines[index])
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
			s.world.After(drawDuration(s.random, 0, s.epochDuration), func() {
				if m := s.machines[index]; m.nextKeys != nil {
					requestOwnerAction(m, nil)
				} else {
					submitRequest(s, m.id, request, func() {})
				}
			})
		})
	}
	if s.isRetirementFinal {
		return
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

// requestOwnerAction passes the approval of nextKeys, or of an exit if that is nil, to random machines until the root records it.
func requestOwnerAction(m *machine, nextKeys *keys.Validator) {
	s, state := m.simulation, m.simulation.chain.GetLatest()
	entry := &state.Validators[m.id]
	request := &protocol.OwnerRequest{OwnerApproval: protocol.OwnerApproval{Identity: entry.Identity, ValidUntil: state.Timestamp.Add(time.Hour)}}
	if nextKeys != nil {
		request.NewIdentity = nextKeys.Identity.Public()
	}
	if request.IsExit() && entry.Membership.IsExitRequested || !request.IsExit() && (entry.NextKeys != nil || entry.Identity == request.NewIdentity) {
		return
	}
	if request.Sign(state.Network, m.ownerKey); nextKeys != nil {
		request = protocol.NewKeyReplacement(state.Network, request.OwnerApproval, nextKeys.Identity, nextKeys.Voting)
	}
	sponsor := drawElement(s.random, s.machines).process
	sponsor.rootLoop.Post(func() {
		err := sponsor.Root.SubmitAction(&rootchain.OwnerAction{OwnerRequest: *request})
		s.logger.Info("submitted an owner's request", "validator", m.id, "is_exit", request.IsExit(), "error", err)
	})
	s.world.After(time.Second, func() { requestOwnerAction(m, nextKeys) })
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
	if known, supported := s.chain.GetLatest(), m.process.release.GetLatestVersion(); known.ProtocolVersion <= supported {
		// The process may have been the first to finalize the next block, which it does not announce.
		callWhen(s, func() bool { return s.chain.GetLatest().Height > known.Height }, func() {
			if version := s.chain.GetState(known.Height + 1).ProtocolVersion; version <= supported {
				m.recordViolation(fmt.Errorf("stopped in protocol version %d: %w", version, err))
			}
		})
	}
	s.injector.counts["outdated"]++
	s.world.After(drawDuration(s.random, 0, 2*s.epochDuration), func() { m.release = nextrules.NewRelease() })
	return true
}
