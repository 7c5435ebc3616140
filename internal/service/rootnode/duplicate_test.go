package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

func TestSecondProcessSignsNothingAndExits(t *testing.T) {
	t.Parallel()
	c, v, first := startSecondProcess(t, 1, 0)
	require.Zero(t, v.last.SyncedHeight)
	require.Contains(t, v.wait, "another process")

	first.ObservedID = v.node.guard.GetLease().ProcessID
	c.world.RunFor(2 * restart.LeaseInterval)
	require.ErrorIs(t, v.process.Err(), restart.ErrDuplicateProcess)
}

func TestProcessOnAClonedMachineAwaitsAnAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	v := c.findValidator(false)
	startClone := takeSnapshots([]*testValidator{v})
	c.world.RunFor(2 * restart.LeaseInterval)
	startClone()
	c.startValidators(v)
	c.world.RunFor(2500 * time.Millisecond)
	require.Zero(t, v.last.SyncedHeight)
	require.Contains(t, v.wait, "another process")
}

// The first process answers once, 2.5 s after the start of the second.
func TestSecondProcessAwaitsAnAnswerWhateverTheClockOrTheLeaseAge(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ clockOffset, leaseAge time.Duration }{
		"clock behind": {-5 * time.Second, 0},
		"clock ahead":  {5 * time.Second, 0},
		"slow renewal": {0, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			v := c.findValidator(false)
			v.process.SetClockOffset(test.clockOffset)
			c.world.RunFor(6 * time.Second)
			first, signer := v.node.guard.GetLease(), v.node.signer
			v.process.Crash()
			c.world.RunFor(test.leaseAge)
			v.lockID++
			c.startValidators(v)
			c.world.RunFor(2500 * time.Millisecond)
			require.Zero(t, v.last.SyncedHeight)

			first.ObservedID = v.node.guard.GetLease().ProcessID
			signer.SignLease(&first)
			v.process.NewLoop().Send(&restart.LeaseRenewal{Lease: first}, listConnectedRelays(c.head.Assignment, v.id)...)
			c.world.RunFor(testRound)
			require.ErrorIs(t, v.process.Err(), restart.ErrDuplicateProcess)
		})
	}
}

func TestRestartUnderTheSameLockDoesNotWait(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	v := c.findValidator(true)
	c.world.RunFor(32 * restart.LeaseInterval) // The lease log starts again.
	c.startValidators(v)
	require.False(t, c.world.RunUntil(v.node.guard.HasDuplicate, 3*restart.LeaseInterval))
}

// startSecondProcess restarts a validator, and renews the lease of its first process for two epochs.
func startSecondProcess(t *testing.T, lockID uint64, clockOffset time.Duration) (*cluster, *testValidator, *protocol.Lease) {
	c := startCluster(t, 1)
	v := c.findValidator(true)
	first, signer := v.node.guard.GetLease(), v.node.signer
	v.lockID = lockID
	c.startValidators(v)
	v.process.SetClockOffset(clockOffset)
	loop := v.process.NewLoop()
	host.Repeat(loop, restart.LeaseInterval, func() {
		first.Timestamp = c.world.Now()
		signer.SignLease(&first)
		loop.Send(&restart.LeaseRenewal{Lease: first}, listConnectedRelays(c.head.Assignment, v.id)...)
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
		var renewal restart.LeaseRenewal
		if packet.From == v.id && packet.Kind == restart.KindLeaseRenewal && codec.Decode(packet.Payload, &renewal) == nil {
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
		forged.Timestamp, forged.ObservedID = loop.Now(), v.node.guard.GetLease().ProcessID
		loop.Send(&restart.LeaseReport{Leases: []protocol.Lease{leases[0], forged}}, v.id)
		leases = leases[1:]
	})
	c.waitUntilSynced(5 * time.Second)
	require.ErrorIs(t, c.world.GetHandlerErrors()[0].Err, protocol.ErrInvalidSignature)
}

// The witnesses have yet to apply the block that replaces the validator's keys, and get a lease of each key.
func TestWitnessReportsNoLeaseOfAReplacedKey(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, 7, protocol.DefaultParameters(7, 1, time.Hour)))
	v, identity, votingKey := c.validators[0], crypto.NewSigningKey([32]byte{1}), crypto.NewBLSSecretKey([32]byte{1})
	approval := protocol.OwnerApproval{Identity: c.head.Validators[v.id].Identity, NewIdentity: identity.Public(), ValidUntil: c.head.Timestamp.Add(time.Hour)}
	approval.Sign(c.head.Network, c.IdentityKeys[v.id])
	require.NoError(t, v.node.SubmitAction(&rootchain.OwnerAction{OwnerRequest: *protocol.NewKeyReplacement(c.head.Network, approval, identity, votingKey)}))
	c.world.RunFor(2 * restart.LeaseInterval)
	lease := v.node.guard.GetLease()
	lease.ProcessID, lease.LockID = lease.ProcessID+1, lease.LockID+1
	voting.NewSigner(c.BLS, c.head.Network, v.id, identity, votingKey).SignLease(&lease)
	for _, witness := range listWitnesses(c.head, v.id) {
		c.world.SendMessage(v.id, witness, &restart.LeaseRenewal{Lease: lease})
	}
	c.world.RunFor(3 * restart.LeaseInterval)
	require.Empty(t, c.world.GetHandlerErrors())
}

// One witness reports an old lease, because it is faulty or a second process itself. The first process gets the others' reports.
func TestOneWitnessCannotShowThatTheFirstProcessHasStopped(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, 20, protocol.DefaultParameters(20, 1, time.Hour)))
	v := c.validators[0]
	c.world.RunFor(2 * restart.LeaseInterval)
	witness := listWitnesses(c.head, v.id)[0]
	c.blockPackets(func(packet hosttest.Packet) bool {
		return packet.Kind == restart.KindLeaseReport && packet.From != witness
	})
	v.lockID, v.fs, v.isRestored = 1, storagetest.NewMemoryFS(), true
	c.startValidators(v)
	c.world.RunFor(12 * time.Second)
	require.Zero(t, v.last.SyncedHeight)
	c.world.SetLinkHook(nil)
	c.waitUntilSynced(5 * time.Second)
}

// A witness sends its reports on one connection, which the first process can take back at any time.
func TestSecondProcessSignsNothingWhileItsReportsAreLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	v := c.findValidator(false) // A member could be its own witness.
	v.lockID++
	c.startValidators(v)
	c.waitUntil("the first report", restart.LeaseInterval, v.node.guard.HasDuplicate)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.Kind == restart.KindLeaseReport })
	c.world.RunFor(6 * time.Second)
	require.Zero(t, v.last.SyncedHeight)
}

// reportSecondProcess reports the lease of a new process to v, as a witness does.
func (c *cluster) reportSecondProcess(v *testValidator, processID uint64, clockOffset time.Duration) {
	now := c.world.Now().Add(clockOffset)
	lease := protocol.Lease{ProcessID: processID, LockID: processID, ObservedID: v.node.guard.GetLease().ProcessID, StartTime: now, Timestamp: now}
	v.node.signer.SignLease(&lease)
	c.world.SendMessage(c.listOthers(v)[0].id, v.id, &restart.LeaseReport{Leases: []protocol.Lease{lease}})
	c.world.RunFor(testRound)
}

func TestFirstProcessAnswersEverySecondProcessWhateverItsClock(t *testing.T) {
	t.Parallel()
	for _, clockOffsets := range [][]time.Duration{{time.Hour, 0}, {-time.Hour}} {
		c := startCluster(t, 1)
		v := c.findValidator(true)
		for index, clockOffset := range clockOffsets {
			c.reportSecondProcess(v, uint64(index+1), clockOffset)
			require.NoError(t, v.process.Err())
			require.EqualValues(t, index+1, v.node.guard.GetLease().ObservedID)
		}
	}
}

// The second process holds the connections that carry the reports, so the first never signs its ID.
func TestSecondProcessWithAWrongClockWaitsWhileTheFirstRenews(t *testing.T) {
	t.Parallel()
	for _, clockOffset := range []time.Duration{5 * time.Second, -time.Hour} {
		_, v, _ := startSecondProcess(t, 1, clockOffset)
		require.Zero(t, v.last.SyncedHeight, "clock offset %s", clockOffset)
	}
}

// The second machine's lease log holds timestamps that are later than every renewal of the first process.
func TestRestartedSecondProcessWaitsWhateverTheClocks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstOffset, secondOffset time.Duration
		hasRunAlone               bool
	}{
		"second clock ahead":                  {0, time.Hour, false},
		"first clock behind":                  {-time.Hour, 0, false},
		"replaced machine with a clock ahead": {0, time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			v := c.findValidator(false)
			first := protocol.Lease{ProcessID: 1, LockID: 1, HasCaughtUp: true}
			v.fs, v.isRestored = storagetest.NewMemoryFS(), true
			for startIndex := range 3 {
				c.startValidators(v)
				v.process.SetClockOffset(test.secondOffset)
				if startIndex == 0 && test.hasRunAlone {
					c.runEpochs(2)
					require.NotZero(t, v.last.SyncedHeight)
					continue
				}
				loop := v.process.NewLoop()
				renewLease := func() {
					first.Timestamp = c.world.Now().Add(test.firstOffset)
					v.node.signer.SignLease(&first)
					loop.Send(&restart.LeaseRenewal{Lease: first}, listConnectedRelays(c.head.Assignment, v.id)...)
				}
				renewLease()
				host.Repeat(loop, restart.LeaseInterval, renewLease)
				c.runEpochs(2)
				require.Zero(t, v.last.SyncedHeight, "start %d", startIndex)
			}
		})
	}
}
