package simplex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// restartVoter drops unsynced writes, and returns the recovered voter without its S6 horizon.
func (v *testValidator) restartVoter() *voter {
	v.fs.Crash(nil)
	v.start()
	v.engine.instance.voter.horizon = 0
	return v.engine.instance.voter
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
			v := newCluster(t, clusterOptions{memberCount: 4}).validators[0]
			first := v.restartVoter()
			require.NotNil(t, first.signVote(Statement{Kind: test.firstKind, View: test.firstView}))
			require.Equal(t, test.isPermitted, first.permitsVote(test.secondKind, test.secondView))
			require.Equal(t, test.isPermitted, v.restartVoter().signVote(Statement{Kind: test.secondKind, View: test.secondView}) != nil)
		})
	}
}

func TestS5NoSignatureAfterDiskFailure(t *testing.T) {
	// The first vote creates a segment, syncs the directory, writes and syncs.
	for operation := 1; operation <= 4; operation++ {
		v := newCluster(t, clusterOptions{memberCount: 4}).validators[0]
		failing := v.restartVoter()
		v.fs.FailOperation(operation)
		require.Nil(t, failing.signVote(Statement{Kind: protocol.RootNullify, View: 1}))
		require.Nil(t, failing.signVote(Statement{Kind: protocol.RootNullify, View: 2}))
		require.ErrorIs(t, v.node.Err(), storagetest.ErrInjected)
	}
}

func TestS6HorizonCoversEveryLostVote(t *testing.T) {
	abstaining := newCluster(t, clusterOptions{memberCount: 4}).validators[0].restartVoter()
	for reportedView, horizon := range map[protocol.View]protocol.View{0: 8, 3: 8, 4: 12, 7: 12} {
		abstaining.setHorizon(reportedView)
		for _, kind := range []protocol.RootVoteKind{protocol.RootPropose, protocol.RootNotarize, protocol.RootNullify, protocol.RootFinalize} {
			abstaining.isResumed = false
			require.False(t, abstaining.permitsVote(kind, horizon))
			require.True(t, abstaining.permitsVote(kind, horizon+1))
			abstaining.isResumed = true
			require.Equal(t, kind == protocol.RootNullify, abstaining.permitsVote(kind, horizon))
		}
	}
}
