package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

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
			request := protocol.MembershipRequest{Info: f.State.Validators[id].ValidatorInfo}
			request.Info.PeerAddress, request.Info.Possession = "moved.invalid:1", f.VotingKeys[id].ProvePossession()
			f.NewSigner(id).SignMembershipRequest(&request)
			return f.signAction(id, &rootchain.MembershipAction{MembershipRequest: request})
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

func TestS13ForgedProofsDelayNoAddressChange(t *testing.T) {
	const sender, address = 302, "moved.invalid:1"
	f, forgers := newForgeryFixture()
	for _, id := range forgers {
		f.submitAction(id, f.newConflict(id+1, true))
	}
	request := protocol.MembershipRequest{Info: f.State.Validators[sender].ValidatorInfo}
	request.Info.PeerAddress, request.Info.Possession = address, f.VotingKeys[sender].ProvePossession()
	f.NewSigner(sender).SignMembershipRequest(&request)
	f.submitAction(sender, &rootchain.MembershipAction{MembershipRequest: request})
	blockCount := 0
	for ; f.State.Validators[sender].PeerAddress != address; blockCount++ {
		require.LessOrEqual(t, blockCount, len(forgers)/protocol.MaxBlockOperations)
		f.commitWithFewChecks(t)
	}
	knownbug.Expect(t, "K26", func(t testing.TB) { require.LessOrEqual(t, blockCount, 2) })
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
