package simulator

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// One seed in churnSeedRatio has an exit, and also a join if seats need no bond.
	churnSeedRatio = 4
	// churnEpochs is the length of such a seed's fault phase, in which every cohort should move.
	churnEpochs = 6
)

// addJoiner adds a machine that stays stopped until the root has registered it. Its request waits for isDue.
func addJoiner(s *simulation, seed uint64, isDue func() bool) {
	id := protocol.ValidatorID(len(s.machines))
	s.genesis.Keys = append(s.genesis.Keys, genesis.DeriveValidatorKeys(seed, int(id)))
	m := newMachine(s, id)
	s.machines = append(s.machines, m)
	s.superviseMachines()
	info := s.genesis.Keys[id].BuildInfo("joiner.invalid:1", "")
	restart := m.stopProcess()
	callWhen(s, isDue, func() {
		submitRequest(s, id, protocol.MembershipRequest{Info: info}, func() {
			m.firstRegistry = s.chain.GetLatest()
			if restart(); s.isCombined {
				repeatLookups(m)
			}
		})
	})
}

// scheduleExit lets a random validator of the genesis request its exit within the first two epochs.
func scheduleExit(s *simulation) {
	id := protocol.ValidatorID(s.random.IntN(s.validatorCount))
	s.world.After(drawDuration(s.random, 0, 2*s.epochDuration), func() {
		submitRequest(s, id, protocol.MembershipRequest{Info: s.genesis.Genesis.Validators[id], IsExit: true}, func() {})
	})
}

// submitRequest passes the first request of validator id to random machines until the root records it.
func submitRequest(s *simulation, id protocol.ValidatorID, request protocol.MembershipRequest, onRecorded func()) {
	state := s.chain.GetLatest()
	if int(id) < len(state.Validators) && state.Validators[id].Membership.RequestCount > 0 {
		onRecorded()
		return
	}
	request.Sign(state.Network, s.genesis.Keys[id].Identity, s.genesis.Keys[id].Voting)
	sponsor := drawElement(s.random, s.machines).process
	sponsor.rootLoop.Post(func() {
		err := sponsor.Root.SubmitAction(&rootchain.MembershipAction{MembershipRequest: request})
		s.logger.Info("submitted a membership request", "validator", id, "is_exit", request.IsExit, "error", err)
	})
	s.world.After(time.Second, func() { submitRequest(s, id, request, onRecorded) })
}

// checkJoinRecorded returns an error while the joiner, if there is one, is unregistered.
func checkJoinRecorded(s *simulation) error {
	if count, expected := len(s.chain.GetLatest().Validators), len(s.genesis.Keys); count != expected {
		return fmt.Errorf("the registry has %d validators, expected %d", count, expected)
	}
	return nil
}

// countSeatChanges adds the joins and exits that have taken effect to counts.
func countSeatChanges(s *simulation, counts map[string]int) {
	state := s.chain.GetLatest()
	for id := range state.Validators {
		switch _, hasSeat := state.Assignment.FindShard(protocol.ValidatorID(id)); {
		case hasSeat && id >= s.validatorCount:
			counts["join"]++
		case !hasSeat && state.Validators[id].Membership.IsExitRequested:
			counts["exit"]++
		}
	}
}
