package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

func FuzzHintQuery(f *testing.F) {
	codectest.Fuzz(f, &hintQuery{&addressHint{ID: 3, PeerAddress: "moved.invalid:7000"}})
}

func FuzzHintResponse(f *testing.F) {
	codectest.Fuzz(f, &hintResponse{[]*addressHint{{ID: 3, PeerAddress: "moved.invalid:7000"}}})
}

// moveValidators stops the validators of ids. From their next start, only a peer with their hint can dial them.
func (c *cluster) moveValidators(ids []protocol.ValidatorID) {
	c.world.SetOutboundOnly(ids)
	for _, id := range ids {
		c.validators[id].process.Crash()
		c.validators[id].peerAddress = fmt.Sprintf("moved-%d.invalid:7000", id)
	}
}

func TestRootResumesAfterAllItsLeadersHaveMoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(1)
	c.crashValidators(c.validators...)
	c.moveValidators(c.head.Assignment.Root.Members)
	c.startValidators(c.validators...)
	c.waitUntilSynced(30 * time.Second)
	require.Empty(t, c.world.GetHandlerErrors())
}

// The other validators keep running at their registered addresses.
func TestRootResumesAfterItsLeadersAreRestoredAtNewAddresses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(1)
	c.world.RunFor(2 * time.Second) // The markers record the epoch.
	leaders := slices.Compact(slices.Sorted(slices.Values(c.head.Assignment.RootLeaders)))
	survivor := c.findValidator(false)
	c.waitUntil("the survivor has the head", time.Second, func() bool { return survivor.last.State.Height == c.head.Height })
	c.moveValidators(leaders)
	c.world.RunFor(4 * time.Second)
	for _, id := range leaders {
		c.validators[id].fs, c.validators[id].isRestored = storagetest.NewMemoryFS(), true
		c.startValidators(c.validators[id])
	}
	c.waitUntilSynced(30 * time.Second)
}

// Every relay is a follower, which stores no notarization.
func TestLaterNotarizationOfAMovedMemberReachesTheRestoredOnes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(1)
	c.world.RunFor(2 * time.Second)
	holder, members := c.findValidator(true), c.head.Assignment.Root.Members
	c.waitUntil("the holder has a notarization above the head", time.Second, func() bool {
		head := simplex.Position{Epoch: c.head.Epoch, View: c.updates[c.head.Height].Proof.Header.View}
		return head.IsBefore(holder.node.engine.GetNotarizedPosition())
	})
	c.moveValidators(members)
	for _, id := range members {
		if id != holder.id {
			c.validators[id].fs, c.validators[id].isRestored = storagetest.NewMemoryFS(), true
		}
		c.startValidators(c.validators[id])
	}
	c.waitUntilSynced(30 * time.Second)
}

// There are more hints than one response holds, and the outbound-only validators must ask for them.
func TestOneRegisteredAddressConnectsAllMovedValidators(t *testing.T) {
	t.Parallel()
	const validatorCount, outboundOnlyCount = 48, 8
	parameters := protocol.DefaultParameters(validatorCount, 2, 10*time.Minute)
	parameters.RootSize = 25
	network := rootchaintest.NewNetwork(1, validatorCount, parameters)
	for id := range outboundOnlyCount {
		network.Genesis.Validators[validatorCount-1-id].PeerAddress = ""
	}
	c := startClusterOf(t, 1, network)
	others := c.listOthers(c.findValidator(false))
	var ids []protocol.ValidatorID
	for _, v := range others {
		ids = append(ids, v.id)
	}
	c.moveValidators(ids)
	for _, v := range c.validators[validatorCount-outboundOnlyCount:] {
		v.peerAddress = ""
	}
	c.startValidators(others...)
	c.waitUntilSynced(time.Minute)
}

func TestAddressHintCannotBeForgedOrReplacedByAnOlderOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	exchange := c.validators[0].node.hints
	const moved, faulty = 1, 2
	var addresses []string
	exchange.onHint = func(_ protocol.ValidatorID, peerAddress string) { addresses = append(addresses, peerAddress) }
	signHint := func(signerID protocol.ValidatorID, peerAddress string, timestamp protocol.Timestamp) *addressHint {
		signer := c.NewSigner(signerID)
		return &addressHint{moved, signer.GetIdentity(), peerAddress, timestamp, signer.SignAddressHint(peerAddress, timestamp)}
	}
	require.NoError(t, exchange.handleQuery(moved, &hintQuery{signHint(moved, "running-root.invalid:1", 1)}))
	c.crashValidators(c.validators[1:]...)
	c.world.RunFor(3 * time.Second)

	clear(exchange.queried)
	require.NoError(t, exchange.handleResponse(faulty, &hintResponse{[]*addressHint{signHint(moved, "unsolicited.invalid:1", 1)}}))
	require.NoError(t, exchange.importHint(signHint(faulty, "other-identity.invalid:1", 1)))
	altered := signHint(moved, "old.invalid:1", 1)
	altered.Timestamp = 3
	require.ErrorIs(t, exchange.importHint(altered), protocol.ErrInvalidSignature)
	require.ErrorContains(t, exchange.importHint(signHint(moved, "no-port.invalid", 1)), "expected host:port")
	require.NoError(t, exchange.importHint(signHint(moved, "new.invalid:1", 2)))
	require.NoError(t, exchange.importHint(signHint(moved, "old.invalid:1", 1)))
	require.Equal(t, []string{"new.invalid:1"}, addresses)

	exchange.hints[moved] = storedHint{exchange.hints[moved].addressHint, "replaced.invalid:1"}
	c.world.RunFor(restart.LeaseInterval)
	require.Equal(t, []string{"new.invalid:1", ""}, addresses, "a change of the registry ends the hint")
}

// No validator knows a working address of another.
func TestRootResumesAfterEveryValidatorHasMoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var ids []protocol.ValidatorID
	for _, v := range c.validators {
		ids = append(ids, v.id)
	}
	c.moveValidators(ids)
	c.startValidators(c.validators...)
	c.world.RunFor(30 * time.Second)
	require.Zero(t, c.findValidator(true).last.SyncedHeight, "no validator knows a working address")
	hint := c.validators[0].node.GetAddressHint() // Its API is in everybody's bootstrap_urls.
	for _, v := range c.validators {
		require.Error(t, v.node.ImportAddressHint(hint[1:]))
		require.NoError(t, v.node.ImportAddressHint(hint))
	}
	c.waitUntilSynced(30 * time.Second)
}

// The validator first announces a wrong address, with a clock that is an hour ahead.
func TestAddressHintFromTheFutureBlocksNoCorrection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	peer, moved := c.validators[0], c.validators[1]
	c.crashValidators(c.validators[2:]...)
	announceAddress := func(peerAddress string, clockOffset time.Duration) *addressHint {
		c.moveValidators([]protocol.ValidatorID{moved.id})
		moved.peerAddress = peerAddress
		c.startValidators(moved)
		moved.process.SetClockOffset(clockOffset)
		c.waitUntil("the peer has "+peerAddress, 5*time.Second, func() bool {
			hint, isStored := peer.node.hints.hints[moved.id]
			return isStored && hint.PeerAddress == peerAddress
		})
		return peer.node.hints.hints[moved.id].addressHint
	}
	wrong := announceAddress("wrong.invalid:1", time.Hour)
	right := announceAddress("right.invalid:1", 0)
	require.NoError(t, peer.node.hints.importHint(wrong))
	require.Equal(t, right, peer.node.hints.hints[moved.id].addressHint, "after a replay")
	wrong.Timestamp = right.Timestamp + 1
	require.ErrorIs(t, moved.node.hints.importHint(wrong), protocol.ErrInvalidSignature)
	require.Equal(t, right, moved.node.hints.own, "after a forgery")
}

func (c *cluster) signAddressHint(id protocol.ValidatorID, peerAddress string, timestamp protocol.Timestamp) *addressHint {
	signer := c.NewSigner(id)
	return &addressHint{id, signer.GetIdentity(), peerAddress, timestamp, signer.SignAddressHint(peerAddress, timestamp)}
}

func TestHintRequestDisplacesNoAnnouncement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.crashValidators(c.validators[1:]...)
	c.world.RunFor(3 * time.Second)
	exchange := c.validators[0].node.hints
	for _, hint := range []*addressHint{nil, c.signAddressHint(1, "first.invalid:1", 1), c.signAddressHint(1, "over-quota.invalid:1", 2)} {
		require.NoError(t, exchange.handleQuery(1, &hintQuery{hint}))
	}
	require.Len(t, exchange.hints, 1)
	require.Equal(t, "first.invalid:1", exchange.hints[1].PeerAddress)
}

func TestAddressHintFromTheFutureIsCorrectedAtAHolderThatItsSignerCannotReach(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	moved, holder := c.validators[1], c.validators[2]
	c.crashValidators(c.validators[3:]...)
	c.blockPackets(func(packet hosttest.Packet) bool {
		return packet.From != 0 && packet.To != 0 || packet.To == holder.id && packet.Kind == kindHintQuery
	})
	require.NoError(t, holder.node.hints.importHint(c.signAddressHint(moved.id, "wrong.invalid:1", c.world.Now().Add(time.Hour))))
	c.moveValidators([]protocol.ValidatorID{moved.id})
	c.startValidators(moved)
	c.waitUntil("the holder has the right address", 30*time.Second, func() bool { return holder.node.hints.hints[moved.id].PeerAddress == moved.peerAddress })
}
