package simplex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// testMember is the only member of a committee, so its vote is a certificate.
type testMember struct {
	t   *testing.T
	fs  *storagetest.MemoryFS
	err error
}

func newTestMember(t *testing.T) *testMember { return &testMember{t: t, fs: storagetest.NewMemoryFS()} }

// restartVoter drops unsynced writes, and returns the recovered voter without an S6 horizon.
func (m *testMember) restartVoter() *Voter {
	m.fs.Crash(nil)
	log, err := OpenVoteLog(m.fs, func(err error) { m.err = err })
	require.NoError(m.t, err)
	key := crypto.NewBLSSecretKey([32]byte{})
	signer := voting.NewSigner(cryptotest.NewFastBLS(), protocol.NetworkID{}, 0, crypto.NewSigningKey([32]byte{}), key)
	committee := &protocol.Committee{Members: []protocol.ValidatorID{0}, Keys: []crypto.BLSPublicKey{key.Public()}}
	_, voter := NewInstance(&Config{Signer: signer, Log: log, Application: new(chainFixture)}, &EpochConfig{Committee: committee, Leaders: committee.Members})
	return voter
}

func signPollResult(voter *Voter, view protocol.View, nonce protocol.Hash, isBlocked bool) *PollResult {
	tree := merkle.NewTree([]protocol.Hash{nonce})
	votes, _ := voting.NewSingleCertificate(voter.chain.Committee, 0, voter.signer.SignRootPoll(0, view, tree.Root(), isBlocked))
	return &PollResult{Subject: PollSubject{View: view, NonceRoot: tree.Root()}, IsBlocked: isBlocked, Votes: votes, Path: tree.Prove(0)}
}

func TestS5VotingRulesSurvivePowerLoss(t *testing.T) {
	const propose, notarize, nullify, finalize = protocol.RootPropose, protocol.RootNotarize, protocol.RootNullify, protocol.RootFinalize
	for name, test := range map[string]struct {
		firstKind   protocol.RootVoteKind
		firstView   protocol.View
		secondKind  protocol.RootVoteKind
		secondView  protocol.View
		isPermitted bool
	}{
		"second proposal":                {propose, 2, propose, 2, false},
		"second notarize":                {notarize, 2, notarize, 2, false},
		"second finalize":                {finalize, 2, finalize, 2, false},
		"finalize a nullified view":      {nullify, 2, finalize, 2, false},
		"finalize later in that run":     {nullify, 2, finalize, protocol.RootRunLength, false},
		"finalize in the next run":       {nullify, 2, finalize, protocol.RootRunLength + 1, true},
		"nullify a finalized view":       {finalize, 2, nullify, 2, false},
		"nullify below a finalized view": {finalize, 2, nullify, 1, false},
		"nullify above a finalized view": {finalize, 2, nullify, 3, true},
		"notarize after nullify":         {nullify, 2, notarize, 2, true},
		"nullify after notarize":         {notarize, 2, nullify, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			v := newTestMember(t)
			first := v.restartVoter()
			require.NotNil(t, first.castVote(Statement{Kind: test.firstKind, View: test.firstView}))
			require.Equal(t, test.isPermitted, first.PermitsVote(test.secondKind, test.secondView))
			require.Equal(t, test.isPermitted, v.restartVoter().castVote(Statement{Kind: test.secondKind, View: test.secondView}) != nil)
		})
	}
}

func TestS5NoSignatureAfterDiskFailure(t *testing.T) {
	// The first vote creates a segment, syncs the directory, writes and syncs.
	for operation := 1; operation <= 4; operation++ {
		v := newTestMember(t)
		failing := v.restartVoter()
		v.fs.FailOperation(operation)
		require.Nil(t, failing.castVote(Statement{Kind: protocol.RootNullify, View: 1}))
		require.Nil(t, failing.castVote(Statement{Kind: protocol.RootNullify, View: 2}))
		require.ErrorIs(t, v.err, storagetest.ErrInjected)
	}
}

func TestS5FinalizeVoteIsSignedOnlyOnceDurable(t *testing.T) {
	member := newTestMember(t)
	voter := member.restartVoter()
	voter.chain.addCertificate(&Certificate{Statement: Statement{Kind: protocol.RootNotarize, View: 1}})
	voter.LogFinalize(false)
	require.Empty(t, voter.TakeFinalizeVotes())
	require.NotNil(t, voter.Nullify())
	require.Len(t, voter.TakeFinalizeVotes(), 1)
	require.False(t, member.restartVoter().PermitsVote(protocol.RootNullify, 1))
}

func TestS6HorizonCoversEveryLostVote(t *testing.T) {
	abstaining, nonce := newTestMember(t).restartVoter(), protocol.Hash{1}
	for polledView, horizon := range map[protocol.View]protocol.View{0: 32, 15: 32, 16: 48, 31: 48} {
		restart := NewRestart(abstaining, nonce)
		for _, isBlocked := range []bool{false, true} {
			restart.ApplyResult(signPollResult(abstaining, polledView, nonce, isBlocked))
			for kind := range protocol.RootFinalize + 1 {
				require.Equal(t, isBlocked && kind == protocol.RootNullify, abstaining.PermitsVote(kind, horizon))
				require.True(t, abstaining.PermitsVote(kind, horizon+1))
			}
		}
	}
}

func TestS6OnlyAFinalizationInThePolledRunLowersTheHorizon(t *testing.T) {
	for _, test := range []struct{ polledView, finalizedView, horizon protocol.View }{
		{3, 3, 32}, {3, 4, 16}, {3, 12, 16}, {3, 17, 32}, {15, 16, 32}, {16, 16, 48}, {16, 17, 32},
	} {
		voter, nonce := newTestMember(t).restartVoter(), protocol.Hash{1}
		restart := NewRestart(voter, nonce)
		voter.chain.addCertificate(&Certificate{Statement: Statement{Kind: protocol.RootFinalize, View: test.finalizedView}})
		restart.LowerHorizon()
		require.Equal(t, unknownView, voter.horizon)
		restart.ApplyResult(signPollResult(voter, test.polledView, nonce, false))
		restart.LowerHorizon()
		require.Equal(t, test.horizon, voter.horizon, "%+v", test)
	}
}

func TestS6PollResultMustBeFreshAndSigned(t *testing.T) {
	voter, nonce := newTestMember(t).restartVoter(), protocol.Hash{1}
	restart := NewRestart(voter, nonce)
	isValid, err := restart.VerifyResult(signPollResult(voter, 2, protocol.Hash{2}, true))
	require.NoError(t, err)
	require.False(t, isValid)
	for _, alter := range []func(*PollResult){func(r *PollResult) { r.Subject.View-- }, func(r *PollResult) { r.IsBlocked = true }} {
		result := signPollResult(voter, 2, nonce, false)
		alter(result)
		isValid, err = restart.VerifyResult(result)
		require.Error(t, err)
		require.False(t, isValid)
	}
	isValid, _ = restart.VerifyResult(signPollResult(voter, 2, nonce, false))
	require.True(t, isValid)
}

func TestS6PollViewMustBeNearTheHighestCertificate(t *testing.T) {
	voter := newTestMember(t).restartVoter()
	voter.chain.addCertificate(&Certificate{Statement: Statement{Kind: protocol.RootNotarize, View: 5}})
	for view, isSigned := range map[protocol.View]bool{4: false, 5: true, 5 + PollViews: true, 6 + PollViews: false} {
		require.Equal(t, isSigned, voter.SignPoll(PollSubject{View: view}, false) != nil, "view %d", view)
	}
}

// The earlier process holds any one certificate that can exist together with the poll and the finalization.
func TestS6LoweredHorizonCoversEveryEarlierProcess(t *testing.T) {
	const lastView = 3 * protocol.RootRunLength
	for finalizedView := protocol.View(1); finalizedView <= lastView; finalizedView++ {
		voter, nonce := newTestMember(t).restartVoter(), protocol.Hash{1}
		voter.chain.addCertificate(&Certificate{Statement: Statement{Kind: protocol.RootFinalize, View: finalizedView}})
		for polledView := range protocol.View(lastView) {
			restart := NewRestart(voter, nonce)
			restart.ApplyResult(signPollResult(voter, polledView, nonce, false))
			restart.LowerHorizon()
			for view := protocol.View(1); view <= polledView+1; view++ {
				for _, kind := range []protocol.RootVoteKind{protocol.RootNotarize, protocol.RootNullify} {
					if kind == protocol.RootNullify && view <= finalizedView && finalizedView <= GetRunEnd(view) {
						continue
					}
					earlier := SummarizeCertificates([]*Certificate{{Statement: Statement{Kind: kind, View: view}}})
					require.True(t, voter.IsAbstaining(GetRunEnd(earlier.GetView())),
						"poll of view %d, finalization of view %d, certificate of kind %d for view %d", polledView, finalizedView, kind, view)
				}
			}
		}
	}
}
