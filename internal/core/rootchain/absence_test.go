package rootchain_test

import (
	"testing"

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
