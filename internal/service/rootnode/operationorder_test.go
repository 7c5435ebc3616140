package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

const movedAddress = "moved.invalid:1"

func (f *poolFixture) signAction(sender protocol.ValidatorID, action rootchain.Action) *protocol.Operation {
	return f.NewSigner(sender).SignOperation(f.State.NewOperation(action))
}

func (f *poolFixture) submitAction(sender protocol.ValidatorID, action rootchain.Action) {
	f.pool.addItems(sender, wrapOperation(f.signAction(sender, action)))
}

func (f *poolFixture) newConflict(offender protocol.ValidatorID, isForged bool) *rootchain.RootConflict {
	conflict := &rootchain.RootConflict{Offender: offender}
	for index := range conflict.Statements {
		conflict.Statements[index] = protocol.RootStatement{Kind: protocol.RootNotarize, Hash: protocol.Hash{byte(index)}}
		conflict.Signatures[index] = new(f.NewSigner(offender).SignRootVote(0, conflict.Statements[index]))[:]
		if isForged {
			conflict.Statements[index].View++
		}
	}
	return conflict
}

// replaceLeader gives f the pool of a leader that has blocked no sender.
func (f *poolFixture) replaceLeader() {
	f.pool = newPool(f.counter, f.NewSigner(1), f.State, newHeaderCache(f.counter))
}

func TestS13EachForgerDelaysOperationsOnlyOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	const honestSender = 301
	for name, hasOneOffender := range map[string]bool{"many offenders": false, "one offender": true} {
		t.Run(name, func(t *testing.T) {
			f, forgers := newForgeryFixture()
			submitForgeries := func(offender protocol.ValidatorID) {
				f.replaceLeader()
				for _, id := range forgers {
					if !hasOneOffender {
						offender = id + 1
					}
					f.submitAction(id, f.newConflict(offender, true))
				}
			}
			for range len(forgers) / protocol.MaxBlockOperations {
				submitForgeries(1)
				f.commitWithFewChecks(t)
			}
			f.CloseEpoch()
			for _, offender := range forgers[:4] {
				submitForgeries(offender)
				f.submitAction(honestSender, f.newConflict(offender, false))
				require.Len(t, f.commitWithFewChecks(t).Operations, 1)
				require.NotZero(t, f.State.Validators[offender].Penalty)
			}
		})
	}
}

func TestS13OperationsThatNoLeaderCanReportDelayNoProof(t *testing.T) {
	longtest.SkipIfShort(t)
	const honestSender = 301
	for name, newOperation := range map[string]func(*poolFixture, protocol.ValidatorID) *protocol.Operation{
		"unsigned": func(f *poolFixture, id protocol.ValidatorID) *protocol.Operation {
			operation := f.signAction(id, f.newConflict(id+1, true))
			operation.Signature[0]++
			return operation
		},
		"false report": func(f *poolFixture, id protocol.ValidatorID) *protocol.Operation {
			return f.signAction(id, &rootchain.InvalidOperation{Operation: *f.signAction(id, f.newConflict(id+1, false))})
		},
		"valid address change": func(f *poolFixture, id protocol.ValidatorID) *protocol.Operation {
			return f.signAction(id, f.newAddressChange(id, false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, forgers := newForgeryFixture()
			for _, id := range forgers {
				f.pool.addItems(id, wrapOperation(newOperation(f, id)))
			}
			for _, offender := range forgers[:4] {
				f.submitAction(honestSender, f.newConflict(offender, false))
				f.commitWithFewChecks(t)
				require.NotZero(t, f.State.Validators[offender].Penalty)
			}
		})
	}
}

func (f *poolFixture) newAddressChange(id protocol.ValidatorID, isForged bool) rootchain.Action {
	request := protocol.MembershipRequest{Info: f.State.Validators[id].ValidatorInfo}
	request.Info.PeerAddress, request.Info.Possession = movedAddress, f.VotingKeys[id].ProvePossession()
	if !isForged {
		f.NewSigner(id).SignMembershipRequest(&request)
	}
	return &rootchain.MembershipAction{MembershipRequest: request}
}

func TestS13ForgeriesDelayNoAddressChange(t *testing.T) {
	longtest.SkipIfShort(t)
	const sender = 302
	for name, forge := range map[string]func(*poolFixture, protocol.ValidatorID) rootchain.Action{
		"proofs":          func(f *poolFixture, id protocol.ValidatorID) rootchain.Action { return f.newConflict(id+1, true) },
		"address changes": func(f *poolFixture, id protocol.ValidatorID) rootchain.Action { return f.newAddressChange(id, true) },
	} {
		t.Run(name, func(t *testing.T) {
			f, forgers := newForgeryFixture()
			for _, id := range forgers {
				f.submitAction(id, forge(f, id))
			}
			f.submitAction(sender, f.newAddressChange(sender, false))
			f.leadBlocks(t, 2)
			require.Equal(t, movedAddress, f.State.Validators[sender].PeerAddress)
		})
	}
}

func TestS13ValidRequestsKeepNoForgerUnrecorded(t *testing.T) {
	longtest.SkipIfShort(t)
	f, forgers := newForgeryFixture()
	for _, id := range forgers {
		f.submitAction(id, f.newConflict(id+1, true))
		f.submitAction(id+1, f.newAddressChange(id+1, false))
	}
	f.leadBlocks(t, 2*len(forgers)/protocol.MaxBlockOperations+len(forgers)/protocol.MaxBlockOperations/2)
	for _, id := range forgers {
		require.True(t, f.State.Validators[id].HasSentInvalidOperation, "validator %d", id)
	}
}

func TestS13LeaderCannotReportAnHonestSender(t *testing.T) {
	const leader, sender, offender = 0, 1, 2
	f, _ := newForgeryFixture()
	newReport := func(operation *protocol.Operation) *protocol.Operation {
		return f.signAction(leader, &rootchain.InvalidOperation{Operation: *operation})
	}
	valid, misattributed := f.signAction(sender, f.newConflict(offender, false)), f.signAction(leader, f.newConflict(offender, true))
	misattributed.Sender = sender
	for cause, operation := range map[string]*protocol.Operation{
		"is valid": valid, "signature": misattributed, "itself a report": newReport(valid), "not in the registry": {Sender: 1 << 15},
	} {
		require.ErrorContains(t, f.State.VerifySignatures(f.BLS, wrapOperation(newReport(operation))), cause)
	}
	f.Commit(wrapOperation(valid))
	require.ErrorContains(t, f.State.VerifySignatures(f.BLS, wrapOperation(newReport(valid))), "already penalized")
}

func TestS13ForgerIsReportedOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	const leader, sender = 0, 1
	f, _ := newForgeryFixture()
	report := wrapOperation(f.signAction(leader, &rootchain.InvalidOperation{Operation: *f.signAction(sender, f.newConflict(2, true))}))
	require.Len(t, f.Commit(report).Block.Body.Operations, 1)
	require.ErrorContains(t, f.State.VerifySignatures(f.BLS, report), "already recorded")
}
