package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

func TestS13JoinNeedsABondAndSpaceInTheRegistry(t *testing.T) {
	type request = protocol.MembershipRequest
	d, waiting := newMembershipDriver(t, 8, 1), rootchain.Validator{Membership: rootchain.Membership{Status: rootchain.Waiting}}
	waiting.PeerAddress = "peer.invalid:7000"
	for expected, alter := range map[string]func(*rootchain.State, *request){
		"no validator has identity": func(_ *rootchain.State, r *request) { r.Sequence++ },
		"the network has no bond":   func(s *rootchain.State, _ *request) { s.Parameters.Bond, s.Parameters.Development = 0, false },
		"the registry has reached": func(s *rootchain.State, _ *request) {
			s.Validators = make([]rootchain.Validator, protocol.MaxValidators)
		},
		"the committees have reached": func(s *rootchain.State, _ *request) {
			s.Validators = make([]rootchain.Validator, protocol.MaxCommitteeSize)
		},
		"that wait for a seat": func(s *rootchain.State, _ *request) {
			s.Validators = slices.Repeat([]rootchain.Validator{waiting}, 256)
		},
	} {
		state, join := *d.State, d.newRequest(8, nil)
		alter(&state, &join)
		require.ErrorContains(t, state.CheckMembershipRequest(&join), expected)
	}
}

func TestS13ShortEpochsDoNotShortenTheBondLock(t *testing.T) {
	for exitAge, expected := range map[time.Duration]protocol.Amount{0: testBond, time.Hour: 0} {
		d := newMembershipDriver(t, 8, 1)
		d.commitRequest(0, func(r *protocol.MembershipRequest) { r.IsExit = true })
		d.runUntil(func() bool {
			m := d.getMembership(0)
			return m.Status == rootchain.Exited && d.State.Epoch+1 == m.GetUnlockEpoch(&d.State.Parameters)
		})
		d.State.Validators[0].Membership.ExitTime = d.State.Timestamp.Add(-exitAge)
		d.runEpochs(1)
		require.Equal(t, expected, d.getMembership(0).Bond)
	}
}

func TestS14KeyGenerationRefusesInvalidActions(t *testing.T) {
	c := newOffenderChain()
	c.State = schedule.NewGenesisState(c.Genesis)
	started := c.Commit(&protocol.RootBody{}).State
	holders, context := started.NextBeacon.Holders, started.Network.DealingMessage(0, 0)
	newDealing := func(context []byte, threshold int, keys []crypto.BLSPublicKey) *rootchain.KeyDealing {
		dealing, err := crypto.NewDealing([32]byte{1}, context, threshold, keys)
		require.NoError(t, err)
		return &rootchain.KeyDealing{HoldersHash: holders.Hash(), Dealing: dealing}
	}
	threshold := started.NextBeacon.GetThreshold()
	valid := newDealing(context, threshold, holders.Keys)
	require.NoError(t, c.submitAction(valid))
	c.Advance(time.Second)
	recorded := c.State
	alterKey := func(s rootchain.State, alter func(*rootchain.BeaconKey)) *rootchain.State {
		s.NextBeacon = new(*s.NextBeacon)
		alter(s.NextBeacon)
		return &s
	}
	lostHolders := protocol.Committee{Members: holders.Members, Keys: slices.Concat(holders.Keys[1:], holders.Keys[:1])}
	markDealt := func(key *rootchain.BeaconKey) { key.IsDealt = true }
	dealt := alterKey(*recorded, markDealt)
	_, evidence := c.NewSigner(0).OpenShare(valid.Dealing, context, 0)
	for _, test := range []struct {
		state    *rootchain.State
		action   rootchain.Action
		expected string
	}{
		{alterKey(*started, markDealt), valid, "takes no dealing"},
		{alterKey(*started, func(key *rootchain.BeaconKey) { key.Holders = new(protocol.Committee) }), valid, "takes no dealing"},
		{recorded, valid, "takes no dealing"},
		{started, newDealing(context, threshold-1, holders.Keys), "commitments"},
		{started, newDealing(context, threshold, holders.Keys[1:]), "shares"},
		{started, newDealing(nil, threshold, holders.Keys), ""},
		{alterKey(*started, func(key *rootchain.BeaconKey) { key.Holders = &lostHolders }), valid, "is for holders"},
		{recorded, &rootchain.KeyComplaint{Dealer: 1, Evidence: evidence}, "has no share"},
		{recorded, &rootchain.KeyComplaint{Evidence: evidence}, ""},
		{recorded, &rootchain.KeyConfirmation{DealingCount: 1}, "still takes dealings"},
		{dealt, &rootchain.KeyConfirmation{DealingCount: 2}, "covers 2 dealings"},
		{dealt, &rootchain.KeyConfirmation{DealingCount: 1, Signature: *c.SignSeed(1)}, "signature"},
	} {
		c.State = test.state
		require.ErrorContains(t, c.submitAction(test.action), test.expected)
	}
	ban := signOperation(started, c.newForgery(9, true), 0, c.IdentityKeys[0])
	dealing := signOperation(started, valid, offenderID, c.IdentityKeys[offenderID])
	isValid := func(*protocol.Operation) bool { return true }
	require.Len(t, started.SelectOperations(slices.Values([]*protocol.Operation{dealing, ban}), isValid), 2)
	require.Len(t, started.SelectOperations(slices.Values([]*protocol.Operation{ban, dealing}), isValid), 1)
}
