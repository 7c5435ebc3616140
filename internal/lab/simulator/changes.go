package simulator

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/nextrules"
	"github.com/salvora/salvora/protocol"
)

// changePlan holds the changes of the rules, of keys and of the number of committees. Only tests set it.
type changePlan struct {
	// hasUpgrade restarts all machines but one with nextrules. The last one follows after it has stopped as outdated.
	hasUpgrade bool
	// committeeSize, if positive, lets the number of committees follow the seats up to maxShardCount.
	committeeSize, maxShardCount int
	// turnoverCount validators exit when all shards are active. They and the attackers are replaced after the highest shard has closed.
	turnoverCount int
	// keyChangeCount validators replace their online keys.
	keyChangeCount int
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
		s.world.After(drawDuration(s.random, 0, s.faultDuration), func() { requestNextKeys(m) })
	}
	for index := 0; index < len(s.machines) && s.keyChangeCount > 0; index++ {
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

// requestNextKeys passes the approval of m.nextKeys to random machines until the root records it. The first identity is the owner.
func requestNextKeys(m *machine) {
	s, state := m.simulation, m.simulation.chain.GetLatest()
	entry := &state.Validators[m.id]
	if entry.NextKeys != nil || entry.Identity == m.nextKeys.Identity.Public() {
		return
	}
	approval := protocol.OwnerApproval{Identity: entry.Identity, NewIdentity: m.nextKeys.Identity.Public(), ValidUntil: state.Timestamp.Add(time.Hour)}
	approval.Sign(state.Network, s.genesis.Keys[m.id].Identity)
	action := &rootchain.OwnerAction{OwnerRequest: *protocol.NewKeyReplacement(state.Network, approval, m.nextKeys.Identity, m.nextKeys.Voting)}
	sponsor := drawElement(s.random, s.machines).process
	sponsor.rootLoop.Post(func() {
		s.logger.Info("submitted new keys", "validator", m.id, "error", sponsor.Root.SubmitAction(action))
	})
	s.world.After(time.Second, func() { requestNextKeys(m) })
}

// repeatLookups stands in for package node, which reads the registry from an API after lookupInterval without a root block.
func repeatLookups(m *machine) {
	const lookupInterval = 3 * time.Second
	s, previousHeight := m.simulation, m.rootHeight
	s.world.After(lookupInterval, func() {
		if m.rootHeight == previousHeight && m.process.IsRunning() {
			adoptNextKeys(m, s.chain.GetLatest())
		}
		repeatLookups(m)
	})
}

// acceptsIdentity stands in for the TLS handshake, which needs the identity that m has registered for peer.
func (m *machine) acceptsIdentity(peer *machine) bool {
	if peer.nextKeys == nil {
		return true
	}
	hasNextKeys := m.registry != nil && m.registry[peer.id].Identity == peer.nextKeys.Identity.Public()
	return hasNextKeys == (m.simulation.genesis.Keys[peer.id] == peer.nextKeys)
}

// adoptNextKeys restarts m with its next keys once its own root state has them, as package node does.
func adoptNextKeys(m *machine, state *rootchain.State) {
	s := m.simulation
	if state.Height > m.rootHeight {
		m.registry, m.rootHeight = state.Validators, state.Height
	}
	if m.nextKeys != nil && s.genesis.Keys[m.id] != m.nextKeys && state.Validators[m.id].Identity == m.nextKeys.Identity.Public() {
		s.genesis.Keys[m.id] = m.nextKeys
		s.injector.counts["key-change"]++
		s.world.After(0, func() { m.stopProcess()() })
	}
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
