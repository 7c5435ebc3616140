package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestSecondProcessSignsNothingAndExits(t *testing.T) {
	t.Parallel()
	c, v, first := startSecondProcess(t, 1, 0)
	require.Zero(t, v.last.SyncedHeight)
	require.Contains(t, v.wait, "another process")

	first.ObservedID = v.node.application.own.ProcessID
	c.world.RunFor(2 * leaseInterval)
	require.ErrorIs(t, v.process.Err(), ErrDuplicateProcess)
}

func TestSecondProcessSignsNothingWithAnotherClockOrAClonedLock(t *testing.T) {
	t.Parallel()
	for lockID, clockOffset := range []time.Duration{0, -5 * time.Second} {
		_, v, _ := startSecondProcess(t, uint64(lockID), clockOffset)
		knownbug.Expect(t, "K23", func(t testing.TB) { require.Zero(t, v.last.SyncedHeight) })
	}
}

// startSecondProcess restarts a validator, and renews the lease of its first process for two epochs.
func startSecondProcess(t *testing.T, lockID uint64, clockOffset time.Duration) (*cluster, *testValidator, *protocol.Lease) {
	c := startCluster(t, 1)
	v := c.findValidator(true)
	first, signer := v.node.application.own, v.node.application.signer
	v.lockID = lockID
	c.startValidators(v)
	loop := v.process.NewLoop()
	host.Repeat(loop, leaseInterval, func() {
		first.Timestamp = loop.Now().Add(clockOffset)
		signer.SignLease(&first)
		loop.Send(&leaseRenewal{first}, listConnectedRelays(c.head.Assignment, v.id)...)
	})
	c.runEpochs(2)
	return c, v, &first
}

func TestReplayedAndForgedLeasesDoNotStopARestartedValidator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	v, faultyPeer := c.findValidator(true), c.findValidator(false)
	var leases []protocol.Lease
	c.blockPackets(func(packet hosttest.Packet) bool {
		var renewal leaseRenewal
		if packet.From == v.id && packet.Kind == KindLeaseRenewal && codec.Decode(packet.Payload, &renewal) == nil {
			leases = append(leases, renewal.Lease)
		}
		return false
	})
	c.world.RunFor(10 * time.Second)
	c.crashValidators(v)
	v.lockID++
	c.startValidators(v)
	loop := faultyPeer.process.NewLoop()
	host.Repeat(loop, testRound, func() {
		forged := leases[0]
		forged.Timestamp, forged.ObservedID = loop.Now(), v.node.application.own.ProcessID
		loop.Send(&leaseReport{[]protocol.Lease{leases[0], forged}}, v.id)
		leases = leases[1:]
	})
	c.waitUntilSynced(5 * time.Second)
	require.ErrorIs(t, c.world.GetHandlerErrors()[0].Err, protocol.ErrInvalidSignature)
}
