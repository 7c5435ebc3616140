package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

const (
	// ownedID is the validator of newOwnerDriver that has an owner. It never sends the driver's operations.
	ownedID = 7
	// The indices of newOperatorKeys for its owner and its next keys.
	ownerIndex, nextKeysIndex = 100, 101
)

func newOwnerDriver(t *testing.T) membershipDriver {
	d := newMembershipDriver(t, 8, 2)
	d.State.Validators[ownedID].Owner = newOperatorKeys(ownerIndex).identity.Public()
	return d
}

// newOwnerAction approves an exit if keysIndex is 0.
func (d membershipDriver) newOwnerAction(signerIndex, keysIndex int) *rootchain.OwnerAction {
	keys := newOperatorKeys(keysIndex)
	approval := protocol.OwnerApproval{Identity: d.State.Validators[ownedID].Identity, ValidUntil: d.State.Timestamp.Add(time.Minute)}
	if keysIndex > 0 {
		approval.NewIdentity = keys.identity.Public()
	}
	approval.Sign(d.State.Network, newOperatorKeys(signerIndex).identity)
	if keysIndex == 0 {
		return &rootchain.OwnerAction{OwnerRequest: protocol.OwnerRequest{OwnerApproval: approval}}
	}
	return &rootchain.OwnerAction{OwnerRequest: *protocol.NewKeyReplacement(d.State.Network, approval, keys.identity, keys.voting)}
}

// replaceKeys returns once the terms of the old keys have ended.
func (d membershipDriver) replaceKeys() {
	d.commitAction(d.newOwnerAction(ownerIndex, nextKeysIndex))
	d.closeEpoch()
	d.IsDown[ownedID] = true // The driver has one key for each validator.
	d.closeEpoch()
}

func TestS28OnlyTheOwnerApprovesAnExitOrNewKeys(t *testing.T) {
	d := newOwnerDriver(t)
	d.requireRefused(d.newActionBody(d.newOwnerAction(ownedID, 0)), "the owner of validator 7")
	d.requireRefused(d.newActionBody(d.newOwnerAction(ownedID, nextKeysIndex)), "the owner of validator 7")
	d.requireRefused(d.newActionBody(d.newOwnerAction(ownerIndex, 3)), "validator 3 has the same voting key")
	for _, edit := range []func(*protocol.MembershipRequest){
		func(r *protocol.MembershipRequest) { r.Info.Owner, r.IsExit = d.State.Validators[ownedID].Owner, true },
		func(r *protocol.MembershipRequest) { r.Info.Owner = r.Info.Identity },
		setExit,
	} {
		d.requireRefused(d.newActionBody(&rootchain.MembershipAction{MembershipRequest: d.newRequest(ownedID, edit)}), "owner")
	}

	forged := d.newOwnerAction(ownedID, 0)
	forged.Owner = d.State.Validators[ownedID].Owner
	require.ErrorContains(t, d.State.VerifySignatures(d.BLS, d.newActionBody(forged)), "not signed by")
	expired := d.newOwnerAction(ownerIndex, 0)
	d.Advance(time.Minute + time.Second)
	d.requireRefused(d.newActionBody(expired), "was valid until")
}

func TestS28NewKeysKeepTheSeatAndTheOwnerGetsTheBond(t *testing.T) {
	d := newOwnerDriver(t)
	d.runEpochs(2)
	previous, replayed := d.State.Validators[ownedID], d.newOwnerAction(ownerIndex, nextKeysIndex)
	d.replaceKeys()
	current := d.State.Validators[ownedID]
	require.Equal(t, newOperatorKeys(nextKeysIndex).voting.Public(), current.VotingKey)
	require.EqualValues(t, newOperatorKeys(nextKeysIndex).identity.Public(), current.Identity)
	require.Equal(t, []any{previous.Trust, previous.Cohort, true}, []any{current.Trust, current.Cohort, d.hasSeat(ownedID)})
	d.requireRefused(d.newActionBody(replayed), "no validator has identity")

	d.commitAction(d.newOwnerAction(ownerIndex, 0))
	var payouts map[protocol.Address]protocol.Amount
	for d.getMembership(ownedID).Bond > 0 {
		payouts = d.closeEpoch()
	}
	require.Equal(t, map[protocol.Address]protocol.Amount{previous.Owner: testBond}, payouts)
}

func TestS28NewKeysDoNotVoidAProofAgainstTheOldOnes(t *testing.T) {
	d := newOwnerDriver(t)
	proof := d.newEquivocation(ownedID)
	d.replaceKeys()
	require.Error(t, d.State.VerifySignatures(d.BLS, d.newActionBody(d.newEquivocation(ownedID))), "the old keys sign nothing for a later epoch")
	d.commitAction(proof)
	require.True(t, d.State.Validators[ownedID].Penalty.IsActive())
}

func TestS28NewKeysNeedAnActiveValidatorWithoutOthersAndAnUnusedIdentity(t *testing.T) {
	nextIdentity := newOperatorKeys(nextKeysIndex).identity.Public()
	for expected, edit := range map[string]func([]rootchain.Validator){
		"7 is banned":   func(v []rootchain.Validator) { v[ownedID].Penalty.IsBanned = true },
		"or has exited": func(v []rootchain.Validator) { v[ownedID].Membership.Status = rootchain.Exited },
		"already awaits": func(v []rootchain.Validator) {
			v[ownedID].NextKeys = &rootchain.OnlineKeys{Identity: protocol.Address{1}}
		},
		"3 has or had identity": func(v []rootchain.Validator) { v[3].RetiredKeys = &rootchain.OnlineKeys{Identity: nextIdentity} },
	} {
		d := newOwnerDriver(t)
		request := &d.newOwnerAction(ownerIndex, nextKeysIndex).OwnerRequest
		require.NoError(t, d.State.CheckOwnerRequest(request))
		edit(d.State.Validators)
		require.ErrorContains(t, d.State.CheckOwnerRequest(request), expected)
	}
}

func TestS28UsedApprovalStaysInvalidAfterAReturnToTheOldKeys(t *testing.T) {
	d := newOwnerDriver(t)
	replaceKeys := func(keysIndex int) *protocol.OwnerRequest {
		keys := newOperatorKeys(keysIndex)
		approval := protocol.OwnerApproval{Identity: d.State.Validators[ownedID].Identity, NewIdentity: keys.identity.Public(), ValidUntil: d.State.Timestamp.Add(time.Hour)}
		approval.Sign(d.State.Network, newOperatorKeys(ownerIndex).identity)
		request := protocol.NewKeyReplacement(d.State.Network, approval, keys.identity, keys.voting)
		d.commitAction(&rootchain.OwnerAction{OwnerRequest: *request})
		d.closeEpoch()
		d.IsDown[ownedID] = true // The driver has one key for each validator.
		d.closeEpochsUntil(func() bool { return d.State.Validators[ownedID].RetiredKeys == nil })
		return request
	}
	used := replaceKeys(nextKeysIndex)
	withOtherKeys := d.State
	replaceKeys(ownedID)
	knownbug.Expect(t, "operator5-4", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Error(t, d.State.CheckOwnerRequest(used)) },
		Bound: func(t testing.TB) { require.Error(t, withOtherKeys.CheckOwnerRequest(used)) },
	})
}
