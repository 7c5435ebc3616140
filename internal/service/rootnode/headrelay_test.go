package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

func FuzzRelayRequest(f *testing.F) { codectest.Fuzz(f, &relayRequest{Target: 3, Nonce: 5}) }

func FuzzForwardedQuery(f *testing.F) { codectest.Fuzz(f, &forwardedQuery{Poller: 3, Nonce: 5}) }

func FuzzForwardedReport(f *testing.F) {
	codectest.Fuzz(f, &forwardedReport{Reporter: 2, Signed: signedReport{Poller: 3, Report: headReport{Nonce: 5}}})
}

// restoreWithoutNonMember wipes every validator but one member and absent, a non-member that stays stopped.
func (c *cluster) restoreWithoutNonMember() (restored []*testValidator, absent *testValidator) {
	c.runEpochs(1)
	c.world.RunFor(2 * time.Second) // The markers record the epoch.
	survivor, absent := c.findValidator(true), c.findValidator(false)
	c.stopAtHead(survivor)
	restored = c.listOthers(survivor, absent)
	for _, v := range restored {
		v.fs, v.isRestored = storagetest.NewMemoryFS(), true
	}
	c.startValidators(c.listOthers(absent)...)
	c.requireHalt(restored)
	return restored, absent
}

func TestS6RelayCannotForgeOrReplayAReport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	restored, absent := c.restoreWithoutNonMember()
	member := restored[slices.IndexFunc(restored, func(v *testValidator) bool { return c.head.Assignment.Root.HasMember(v.id) })]
	poller, relay := member.node.headPoller, c.listOthers(member, absent)[0]
	signReport := func(signer, pollerID protocol.ValidatorID, nonce uint64, position simplex.Position) signedReport {
		return signedReport{pollerID, headReport{nonce, position}, c.NewSigner(signer).SignHeadReport(pollerID, nonce, position.Epoch, position.View)}
	}
	lowered := signReport(absent.id, member.id, poller.nonce, simplex.Position{Epoch: poller.position.Epoch + 1})
	lowered.Report.Position = poller.position
	renewed := signReport(absent.id, member.id, poller.nonce+2, poller.position)
	renewed.Report.Nonce = poller.nonce
	for name, signed := range map[string]signedReport{
		"other signer":     signReport(relay.id, member.id, poller.nonce, poller.position),
		"other poller":     signReport(absent.id, relay.id, poller.nonce, poller.position),
		"other nonce":      signReport(absent.id, member.id, poller.nonce+2, poller.position),
		"altered position": lowered,
		"altered nonce":    renewed,
	} {
		require.NoError(t, poller.handleForwardedReport(relay.id, &forwardedReport{absent.id, signed}))
		require.Equal(t, 1, poller.roundCount, name)
	}
	valid := signReport(absent.id, member.id, poller.nonce, poller.position)
	require.NoError(t, poller.handleForwardedReport(relay.id, &forwardedReport{testValidatorCount, valid}))
	for range 2 { // The second round has another nonce.
		require.NoError(t, poller.handleForwardedReport(relay.id, &forwardedReport{absent.id, valid}))
		c.world.RunFor(3 * time.Second)
		require.Equal(t, 2, poller.roundCount)
		require.True(t, member.node.HasLostVotes())
	}
}

// An inbox is fair by sender, so a flood that honest validators forward delays their own votes.
func TestL7RelaysForwardNoFlood(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	members := c.head.Assignment.Root.Members
	faulty, target, follower := members[0], members[1], c.findValidator(false).id
	for _, id := range members[4:] {
		c.crashValidators(c.validators[id])
	}
	c.world.RunFor(4 * time.Second)
	var relays []protocol.ValidatorID
	for _, v := range c.listOthers(c.validators[faulty], c.validators[target]) {
		if v.process.IsRunning() {
			relays = append(relays, v.id)
		}
	}
	sendFlood := func(from protocol.ValidatorID, message host.Message) {
		for range 100 {
			for _, relay := range relays {
				c.world.SendMessage(from, relay, message)
			}
		}
		c.world.RunFor(testRound)
	}
	sendFlood(faulty, &signedReport{Poller: target})
	require.Zero(t, c.world.GetTraffic(target, kindForwardedReport).ReceivedMessages, "unsolicited reports")
	sendFlood(follower, &relayRequest{Target: target})
	require.Zero(t, c.world.GetTraffic(target, kindForwardedQuery).ReceivedMessages, "only members poll")
	sendFlood(faulty, &relayRequest{Target: target})
	require.Equal(t, len(relays), c.world.GetTraffic(target, kindForwardedQuery).ReceivedMessages)
	for poller := range protocol.ValidatorID(100) {
		c.world.SendMessage(relays[0], target, &forwardedQuery{Poller: poller})
	}
	c.world.RunFor(testRound)
	require.LessOrEqual(t, c.world.GetTraffic(target, kindSignedReport).SentMessages, len(relays)+len(members))
}

func TestL8RestoredOutboundOnlyMembersReachEachOther(t *testing.T) {
	t.Parallel()
	const validatorCount = 48
	parameters := protocol.DefaultParameters(validatorCount, 2, 10*time.Minute)
	parameters.RootSize = 34
	network := rootchaintest.NewNetwork(1, validatorCount, parameters)
	for id := range validatorCount / 2 {
		network.Genesis.Validators[id].PeerAddress = ""
	}
	c := startClusterOf(t, 1, network)
	c.world.RunFor(2 * time.Second)
	restored := c.validators[validatorCount/8 : validatorCount*3/4]
	for _, v := range restored {
		v.fs, v.isRestored = storagetest.NewMemoryFS(), true
	}
	c.startValidators(restored...)
	c.waitUntilSynced(20 * time.Second)
}

// The absent validator's marker stands for that of a joiner which has run before.
func TestS6JoinerReportsOnlyWithoutRootDataAndCountsItsMarker(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"direct", "relayed", "later epoch"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			restored, absent := c.restoreWithoutNonMember()
			key := c.IdentityKeys[absent.id]
			reporter, err := NewJoinerReporter(c.head.Network, key, absent.fs, absent.keyFS)
			require.NoError(t, err)
			require.Nil(t, reporter)
			reporter, err = NewJoinerReporter(c.head.Network, key, storagetest.NewMemoryFS(), absent.keyFS)
			require.NoError(t, err)
			require.Equal(t, c.head.Epoch, reporter.position.Epoch)

			loop := c.world.StartNode(absent.id).NewLoop()
			reporter.RegisterHandlers(loop)
			switch mode {
			case "relayed":
				c.world.SetOutboundOnly([]protocol.ValidatorID{absent.id})
				loop.KeepConnected("relay", []protocol.ValidatorID{c.findValidator(true).id})
			case "later epoch":
				reporter.ObserveEpoch(c.head.Epoch + 1)
				c.requireHalt(restored)
				return
			}
			c.waitUntilSynced(30 * time.Second)
		})
	}
}
