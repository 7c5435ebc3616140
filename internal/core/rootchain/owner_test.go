package rootchain_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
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

// newKeyReplacement returns an approval of newOperatorKeys(keysIndex) for the current keys of ownedID.
func (d membershipDriver) newKeyReplacement(keysIndex int, validUntil protocol.Timestamp) *protocol.OwnerRequest {
	keys := newOperatorKeys(keysIndex)
	approval := protocol.OwnerApproval{Identity: d.State.Validators[ownedID].Identity, NewIdentity: keys.identity.Public(), ValidUntil: validUntil}
	approval.Sign(d.State.Network, newOperatorKeys(ownerIndex).identity)
	return protocol.NewKeyReplacement(d.State.Network, approval, keys.identity, keys.voting)
}

// cycleKeys installs the keys of each index in turn, and returns the first request once the registry has forgotten all retired keys.
func (d membershipDriver) cycleKeys(keysIndices ...int) (first *protocol.OwnerRequest) {
	for _, keysIndex := range keysIndices {
		request := d.newKeyReplacement(keysIndex, d.State.Timestamp.Add(7*24*time.Hour))
		first = cmp.Or(first, request)
		d.commitAction(&rootchain.OwnerAction{OwnerRequest: *request})
		d.closeEpoch()
		d.IsDown[ownedID] = true // The driver has one key for each validator.
		d.closeEpochsUntil(func() bool { return d.State.Validators[ownedID].RetiredKeys == nil })
	}
	return first
}

func TestS28UsedApprovalStaysInvalidAfterAReturnToTheOldKeys(t *testing.T) {
	for _, cycle := range [][]int{{nextKeysIndex, ownedID}, {nextKeysIndex, nextKeysIndex + 1, ownedID}} {
		d := newOwnerDriver(t)
		used := d.cycleKeys(cycle...)
		d.requireRefused(d.newActionBody(&rootchain.OwnerAction{OwnerRequest: *used}), "used or superseded")
		d.cycleKeys(nextKeysIndex)
	}
}

func TestS28UsedApprovalIsInvalidForAnotherSeatWithTheOldKeys(t *testing.T) {
	d := newOwnerDriver(t)
	used := d.cycleKeys(nextKeysIndex, nextKeysIndex+1)
	d.commitDeposit(used.Identity)
	d.commitRequest(ownedID, func(request *protocol.MembershipRequest) { request.Info.Owner = used.Owner })
	require.ErrorContains(t, d.State.CheckOwnerRequest(used), "used or superseded")
}

func TestS28OnlineKeysVoidNoApproval(t *testing.T) {
	d := newOwnerDriver(t)
	d.cycleKeys(nextKeysIndex)
	validUntil := d.State.Timestamp.Add(7 * 24 * time.Hour)
	d.cycleKeys(ownedID)
	require.Error(t, d.State.CheckOwnerRequest(d.newKeyReplacement(nextKeysIndex, validUntil)))
	next := d.newKeyReplacement(nextKeysIndex, validUntil+1)
	for range 3 {
		d.commitRequest(ownedID, func(request *protocol.MembershipRequest) { request.Info.Owner = next.Owner })
		d.runFor(d.State.Parameters.EpochDuration)
	}
	require.NoError(t, d.State.CheckOwnerRequest(next))
	require.ErrorContains(t, d.State.CheckOwnerRequest(d.newKeyReplacement(nextKeysIndex, 1<<44)), "expected at most")
}

func TestS28ApprovalOfVersion4IsInvalidAfterAReturnInVersion5(t *testing.T) {
	newDriver := func() membershipDriver {
		d := newMembershipDriver(t, 8, 2, func(p *protocol.Parameters) { p.UpgradeNotice = 10 * time.Second }).withVersion4()
		d.State.Validators[ownedID].Owner = newOperatorKeys(ownerIndex).identity.Public()
		return d
	}
	d := newDriver()
	require.NoError(t, d.State.CheckOwnerRequest(d.newKeyReplacement(nextKeysIndex, 1<<44)))
	used := d.cycleKeys(nextKeysIndex, ownedID)
	require.NoError(t, d.State.CheckOwnerRequest(used))
	require.Zero(t, d.getMembership(ownedID).RequestCount)

	d = newDriver()
	used = d.cycleKeys(nextKeysIndex)
	d.activateNextVersion()
	d.cycleKeys(ownedID)
	require.ErrorContains(t, d.State.CheckOwnerRequest(used), "used or superseded")
}
