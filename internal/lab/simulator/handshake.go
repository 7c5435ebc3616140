package simulator

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/protocol"
)

// This file stands in for the handshakes of package transport, and for the lookups and restarts of package node.

// unregisteredOffset turns a validator's ID into that of its connection at a peer that lacks its key.
const unregisteredOffset = protocol.MaxValidators + 1

// keyChangeName counts the restarts with new keys.
const keyChangeName = "key-change"

// hasKey reports whether the registry of m lists the identity with which peer runs.
func (m *machine) hasKey(peer *machine) bool {
	s := m.simulation
	if m.id == peer.id || !s.isCombined && peer.nextKeys == nil {
		return true
	}
	return int(peer.id) < len(m.registry.Validators) && m.registry.Validators[peer.id].Identity == s.genesis.Keys[peer.id].Identity.Public() &&
		(!s.isCombined || !rootchain.IsConnectionRefused(m.registry, peer.id))
}

func areRegistered(first, second *machine) bool { return first.hasKey(second) && second.hasKey(first) }

// canConnect reports whether each side knows the other's key, or accepts unknown ones.
func canConnect(first, second *machine) bool {
	return (first.hasKey(second) || first.process.probes != nil) && (second.hasKey(first) || second.process.probes != nil)
}

// installHandshakes gives the next process of m its first registry, and lets it exchange probes with unknown keys.
func installHandshakes(m *machine, config *validator.Config) {
	m.registry = m.firstRegistry
	config.OnProbes = func(probes *host.Probes) { m.process.probes = probes }
	config.HasConnection = func(id protocol.ValidatorID) bool {
		return m.process.IsConnected(id) && m.hasKey(m.simulation.machines[id]) && canConnect(m, m.simulation.machines[id])
	}
	config.Machine.IsPeerConnected = config.HasConnection
}

// isAddressed reports whether a message of sender for peers goes to recipient. One for a validator ID also dials it.
func isAddressed(sender, recipient *machine, peers []protocol.ValidatorID) bool {
	isListed := slices.Contains(peers, recipient.id)
	if !sender.simulation.isCombined || areRegistered(sender, recipient) {
		return isListed
	}
	_, isOpen := sender.process.probedKinds[recipient.process]
	if !isOpen && isListed && int(recipient.id) < len(sender.registry.Validators) && !slices.Contains(sender.simulation.outboundOnly, recipient.id) {
		probePeer(sender, recipient, sender.process, recipient.process)
		probePeer(recipient, sender, recipient.process, sender.process)
	}
	if sender.hasKey(recipient) {
		return isListed
	}
	return isOpen && slices.Contains(peers, recipient.id+unregisteredOffset)
}

// probePeer sends the requests of local once a second, while its connection with remote lasts.
func probePeer(m, peer *machine, local, remote *process) {
	if !local.IsRunning() || !remote.IsRunning() || areRegistered(m, peer) || !canConnect(m, peer) {
		delete(local.probedKinds, remote)
		return
	}
	if local.probedKinds[remote] = nil; !m.hasKey(peer) {
		local.rootLoop.Post(func() {
			if local.probes != nil {
				for _, request := range local.probes.Requests {
					local.rootLoop.Send(request, peer.id+unregisteredOffset)
				}
			}
		})
	}
	m.simulation.world.After(time.Second, func() { probePeer(m, peer, local, remote) })
}

// admitMessage returns the ID under which recipient handles a message of sender, if it does.
func admitMessage(sender, recipient *machine, kind host.Kind) (protocol.ValidatorID, bool) {
	if !canConnect(sender, recipient) || recipient.hasKey(sender) {
		return sender.id, canConnect(sender, recipient)
	}
	local := recipient.process
	receivedKinds, isOpen := local.probedKinds[sender.process]
	isProof := slices.Contains(local.probes.ProofKinds, kind) && !slices.Contains(receivedKinds, kind)
	if isOpen && isProof {
		local.probedKinds[sender.process] = append(receivedKinds, kind)
	}
	return sender.id + unregisteredOffset, isOpen && (isProof || slices.Contains(local.probes.DownloadKinds, kind))
}

// keyPair holds the keys of a sender and of a recipient.
type keyPair [2]*keys.Validator

func getKeyPair(sender, recipient *machine) keyPair {
	return keyPair{sender.process.keys, recipient.process.keys}
}

// tagLease records the keys under which a lease is sent. The simulated network delivers a packet to the next process, but a real
// connection ends with the keys that it has authenticated. Only the handlers of leases rely on that.
func tagLease(s *simulation, packet hosttest.Packet) {
	if m := s.machines[packet.To]; s.isCombined && slices.Contains([]host.Kind{restart.KindLeaseRenewal, restart.KindLeaseQuery, restart.KindLeaseReport}, packet.Kind) {
		m.leaseKeys[&packet.Payload[0]] = getKeyPair(s.machines[packet.From], m)
	}
}

func hasOutlivedKeys(sender, recipient *machine, payload []byte) bool {
	if len(payload) == 0 {
		return false
	}
	pair, isTagged := recipient.leaseKeys[&payload[0]]
	return isTagged && pair != getKeyPair(sender, recipient)
}

// repeatLookups reads the registry from an API after each lookupInterval without a root block.
func repeatLookups(m *machine) {
	const lookupInterval = 3 * time.Second
	s, previousHeight := m.simulation, m.registry.Height
	s.world.After(lookupInterval, func() {
		if state, p := s.chain.GetLatest(), m.process; m.registry.Height == previousHeight && p.IsRunning() && state.Height > s.revertedHeight {
			if s.isCombined && state.Epoch > m.registry.Epoch {
				closing := s.closingProof
				p.rootLoop.Post(func() { p.Root.ObserveLaterEpoch(state, closing) })
			}
			adoptNextKeys(m, state)
		}
		repeatLookups(m)
	})
}

// adoptNextKeys updates the registry of m, and restarts m with its next keys once state has them.
func adoptNextKeys(m *machine, state *rootchain.State) {
	s := m.simulation
	if state.Height > m.registry.Height {
		m.registry = state
	}
	if m.nextKeys != nil && s.genesis.Keys[m.id] != m.nextKeys && state.Validators[m.id].Identity == m.nextKeys.Identity.Public() {
		s.genesis.Keys[m.id], m.firstRegistry = m.nextKeys, state
		s.injector.counts[keyChangeName]++
		if s.isCombined {
			s.delayedRestartCount++
		}
		s.world.After(0, func() { m.stopProcess()() })
	}
}
