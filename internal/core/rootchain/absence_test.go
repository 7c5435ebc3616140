package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// The number of absentees limits the exclusions from the root, and so changes its sample.
func TestS12ReturnAfterTheFreezeDoesNotChangeTheRoot(t *testing.T) {
	const returner = 1
	d := newMembershipDriver(t, 21, 1)
	d.State.Parameters.RootSize = 10
	d.IsDown[returner] = true
	d.closeEpochsUntil(func() bool { return !d.hasSeat(returner) })
	d.runEpochs(protocol.Epoch(d.State.Parameters.WindowEpochs))
	d.IsDown[2], d.IsDown[3] = true, true
	d.runEpochs(3)
	opening := d.State
	d.isSeedWithheld = true
	d.commitAction(d.newHeartbeat(returner))
	d.isSeedWithheld = false
	d.closeEpoch()
	require.NoError(t, opening.VerifyNextAssignment(d.State.Assignment))
}

func TestS13JoinersThatStopInTheQueueTakeNoRootQuorum(t *testing.T) {
	d := newMembershipDriver(t, 4, 1)
	d.runEpochs(3)
	d.isSeedWithheld = true
	for range 3 {
		id := d.joinValidator()
		d.commitAction(d.newHeartbeat(id))
		d.IsDown[id] = true
	}
	d.isSeedWithheld = false
	d.requireRootQuorum(6)
	const last = 6
	d.IsDown[last] = false
	d.commitAction(d.newHeartbeat(last))
	d.closeEpochsUntil(func() bool { return d.hasSeat(last) })
}

func TestS13ExitWaitsAfterFailuresLateInTheEpoch(t *testing.T) {
	for name, shardCount := range map[string]int{"missed samples": 1, "stalled committee": 2} {
		t.Run(name, func(t *testing.T) {
			const leaver = 1 // Its cohort changes when epoch 4 opens.
			d := newMembershipDriver(t, 7, shardCount)
			d.runEpochs(3)
			d.isSeedWithheld = true
			d.commitRequest(leaver, setExit)
			d.runFor(20 * time.Second)
			smallest := slices.MinFunc(d.State.Assignment.Shards, func(a, b *protocol.Committee) int { return a.Size() - b.Size() })
			for _, id := range slices.DeleteFunc(slices.Clone(smallest.Members), func(id protocol.ValidatorID) bool { return id == leaver })[:2] {
				d.IsDown[id] = true
			}
			d.runFor(20 * time.Second)
			d.isSeedWithheld = false
			d.requireRootQuorum(3)
			clear(d.IsDown)
			d.closeEpochsUntil(func() bool { return !d.hasSeat(leaver) })
		})
	}
}
