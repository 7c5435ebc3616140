package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestExitWaitNamesEachLimit(t *testing.T) {
	d := newMembershipDriver(t, 8, 2)
	d.runEpochs(2)
	require.NoError(t, rootchain.ExplainExitWait(d.State, 0))

	d.State.Parameters.CommitteeSize = 100
	require.ErrorContains(t, rootchain.ExplainExitWait(d.State, 0), "unsafe")
	d.State.Parameters.CommitteeSize = 0

	committee := d.State.Assignment.Shards[0]
	member := committee.Members[0]
	for id := range protocol.ValidatorID(len(d.State.Validators)) {
		d.State.Validators[id].Cohort = 1
	}
	d.State.Validators[member].Cohort, committee.Members = 0, committee.Members[:1]
	require.ErrorContains(t, rootchain.ExplainExitWait(d.State, member), "no member")

	d.State.Validators[6].Membership.Status, d.State.Validators[7].Membership.Status = rootchain.Exited, rootchain.Exited
	require.ErrorContains(t, rootchain.ExplainExitWait(d.State, 0), "keeps at least 6")
}
