package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// unregisteredOffset turns a validator's ID into that of its connection at a peer that lacks its key.
const unregisteredOffset = protocol.MaxValidators + 1

func admitsKind(probes *host.Probes, kind host.Kind) bool {
	return probes != nil && slices.Contains(slices.Concat(probes.ProofKinds, probes.DownloadKinds), kind)
}

// probeModel is the transport between two validators of which at least one lacks the other's key.
type probeModel struct {
	*cluster
	hasKey      func(v, peer *testValidator) bool
	isDialable  func(*testValidator) bool
	isConnected map[[2]*testValidator]bool
}

// interceptPacket carries such a pair's packets by itself, so neither side counts the other as connected.
func (m *probeModel) interceptPacket(packet hosttest.Packet) (isIntercepted bool) {
	sender, recipient := m.validators[packet.From], m.validators[packet.To%unregisteredOffset]
	if m.hasKey(sender, recipient) && m.hasKey(recipient, sender) {
		return false
	}
	isProbed := host.IsUnregistered(packet.To)
	isAccepted := m.hasKey(recipient, sender) || recipient.probes != nil
	if !isProbed && !m.isConnected[[2]*testValidator{sender, recipient}] && m.isDialable(recipient) && recipient.process.IsRunning() && isAccepted {
		m.probePeer(sender, recipient)
		m.probePeer(recipient, sender)
	}
	if m.isConnected[[2]*testValidator{sender, recipient}] && isProbed != m.hasKey(sender, recipient) {
		m.deliverPayload(sender, recipient, packet.Kind, packet.Payload)
	}
	return true
}

func (m *probeModel) probePeer(v, peer *testValidator) {
	m.isConnected[[2]*testValidator{v, peer}] = true
	if !m.hasKey(v, peer) && v.probes != nil {
		for _, request := range v.probes.Requests {
			m.deliverPayload(v, peer, request.Kind(), codec.Encode(request))
		}
	}
	m.world.After(time.Second, func() { m.probePeer(v, peer) })
}

func (m *probeModel) deliverPayload(sender, recipient *testValidator, kind host.Kind, payload []byte) {
	m.world.After(10*time.Millisecond, func() {
		packet := hosttest.Packet{From: sender.id, To: recipient.id, Kind: kind, Payload: payload}
		if !m.hasKey(recipient, sender) {
			packet.From += unregisteredOffset
		}
		if m.hasKey(recipient, sender) || admitsKind(recipient.probes, kind) {
			m.world.DeliverPacket(packet)
		}
	})
}

// The lost blocks have replaced or revoked the keys of all reverted validators, and perhaps the holder's.
func TestS6RevertedQuorumWithRetiredKeysContinuesTheChainOfAHolder(t *testing.T) {
	t.Parallel()
	for _, epochCount := range []int{1, 12} {
		for _, isHolderDialable := range []bool{false, true} {
			for _, isHolderKnown := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d epochs, dialable %t, known %t", epochCount, isHolderDialable, isHolderKnown), func(t *testing.T) {
					t.Parallel()
					c := newCluster(t, 1, newTestNetwork(1))
					c.hasAncestry = true
					c.startValidators(c.validators...)
					c.runEpochs(1)
					holder := c.findValidator(false)
					reverted := c.listOthers(holder)
					revert := takeSnapshots(reverted)
					c.runEpochs(epochCount)
					c.world.RunFor(time.Second)
					c.waitUntilHoldersHaveHead([]*testValidator{holder})
					revert()
					lost := c.head
					model := &probeModel{
						cluster: c, isConnected: map[[2]*testValidator]bool{},
						isDialable: func(v *testValidator) bool { return v != holder || isHolderDialable },
						hasKey: func(v, peer *testValidator) bool {
							return v != holder && (peer != holder || isHolderKnown) || min(v.node.store.head.state.Epoch, peer.node.store.head.state.Epoch) >= lost.Epoch
						},
					}
					c.blockPackets(model.interceptPacket)
					c.world.RunFor(100 * time.Millisecond) // The holder has not noticed the halt yet.
					c.startValidators(reverted...)
					c.waitUntilSynced(30 * time.Second)
					require.Greater(t, c.head.Height, lost.Height)
				})
			}
		}
	}
}
