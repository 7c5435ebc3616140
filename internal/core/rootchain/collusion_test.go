package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// commitFastRun finalizes the empty blocks of one root leader that advances the root's clock as fast as it can.
func (d *driver) commitFastRun() { d.finishRun(d.State.Parameters.RootTimeout) }

func TestL4OneRootLeaderCannotSkipANominee(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runUntil(func() bool { return d.State.Shards[0].Nominee != nil })
	nominee := d.State.Shards[0].Nominee
	d.commitFastRun()
	require.Equal(t, nominee, d.State.Shards[0].Nominee)
}

func TestL4OneRootLeaderCannotFailAHandover(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	successor := d.runUntilSuccessor()
	d.commitFastRun()
	require.Equal(t, successor, d.State.Shards[0].Successor)
}

// Members report the votes that their leader has omitted after half of a sample's lifetime.
func TestS15OneRootLeaderCannotCloseASampleBeforeOmittedVotesArrive(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	d.runUntil(func() bool { return len(d.State.Shards[0].Samples) > 0 })
	block := d.State.Shards[0].Samples[0].Block
	d.runFor(d.State.Parameters.LeaderTimeout * 3 / 2)
	d.commitFastRun()
	_, isOpen := d.State.Shards[0].FindSample(block)
	require.True(t, isOpen)
}

func TestL4ResigningLeaderCannotChooseItsReplacement(t *testing.T) {
	d := newDriver(t, newNetwork(20, 1))
	replacements := map[protocol.ValidatorID]bool{}
	for _, colluder := range d.listFollowers() {
		_, next := d.State.Build(1, 0, 0, newTimeoutBody(d.SignTimeout(0, d.State.Shards[0].Term.Leader, colluder)))
		replacements[next.Shards[0].Term.Leader] = true
	}
	require.Len(t, replacements, 1)
}
