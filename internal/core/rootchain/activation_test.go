package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// The release of format 4 computed the expected hash, which covers every earlier block and the state after the activation.
func TestS26PreviousReleaseComputesTheSameBlocksUpToTheActivation(t *testing.T) {
	d := upgradeDriver{membershipDriver: newMembershipDriver(t, 20, 2, func(p *protocol.Parameters) {
		p.EpochDuration, p.ShortEpochDuration, p.UpgradeNotice = 8*time.Second, 8*time.Second, 30*time.Second
	}).withVersion4()}
	d.next = d.State.GetRuleSet()
	d.next.Version++
	d.commitSignals(d.next, listIDs(0, 20)...)
	d.runEpochs(2)
	d.IsDown[d.State.Shards[0].Successors[1].Leader] = true
	d.takeOver()
	d.runUntil(func() bool { return d.State.GetRuleSet() == d.next })
	require.Equal(t, "56a2b760e2f76763cd305f5c4e16dc7b6abcf4a0b55efddc7fb206c2f2a3920a", d.State.BlockHash.String())
}
