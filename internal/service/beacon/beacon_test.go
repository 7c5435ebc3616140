package beacon_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/protocol"
)

const (
	validatorCount                      = 8
	holderCount                         = 7 // The threshold is 4.
	leaderID       protocol.ValidatorID = validatorCount
	epochDuration                       = 4 * time.Second
)

// fixture runs beacons on a root chain whose blocks are final at once. The leader holds no share.
type fixture struct {
	*rootchaintest.Chain
	t               *testing.T
	world           *hosttest.World
	beacons         []*beacon.Beacon // Nil for a stopped validator.
	operations      []*protocol.Operation
	alterAction     func(protocol.ValidatorID, rootchain.Action)
	omitsComplaints bool
	omitsSeed       bool
}

func newFixture(t *testing.T) *fixture {
	parameters := protocol.DefaultParameters(validatorCount, 1, epochDuration)
	parameters.BeaconSize = holderCount
	f := &fixture{
		Chain: rootchaintest.NewChain(rootchaintest.NewNetwork(1, validatorCount, parameters)), t: t,
		world: hosttest.NewWorld(1), beacons: make([]*beacon.Beacon, validatorCount+1),
		alterAction: func(protocol.ValidatorID, rootchain.Action) {},
	}
	f.State = schedule.NewGenesisState(f.Genesis)
	f.restartAll()
	return f
}

func (f *fixture) restartAll() {
	f.operations = nil
	for id := range leaderID + 1 {
		sender := id % validatorCount
		f.beacons[id] = beacon.New(beacon.Config{
			Loop: f.world.StartNode(id).NewLoop(), Network: f.State.Network, Signer: voting.NewSigner(f.BLS, f.State.Network, id, f.IdentityKeys[sender], f.VotingKeys[sender]),
			SubmitAction: func(action rootchain.Action) error {
				f.alterAction(sender, action)
				f.operations = append(f.operations, f.NewSigner(sender).SignOperation(f.State.NewOperation(action)))
				return nil
			},
			ListRelays: func() []protocol.ValidatorID { return []protocol.ValidatorID{leaderID} },
		})
	}
}

func (f *fixture) commitBlock() {
	for _, b := range f.beacons {
		if b != nil {
			b.ObserveFinal(f.State, []protocol.ValidatorID{leaderID})
		}
	}
	f.world.RunFor(f.State.Parameters.RootInterval)
	parent := f.State
	body := &protocol.RootBody{Seed: f.beacons[leaderID].PollSeed(parent), Operations: f.operations}
	if f.omitsSeed {
		body.Seed = nil
	}
	if !f.omitsComplaints {
		body.Operations = append(f.beacons[leaderID].ListComplaints(), body.Operations...)
	}
	if parent.Shards[0].Term.Epoch != parent.Epoch { // The epoch waits for the end of this term, and no shard runs here.
		body.Headers = append(body.Headers, f.Certify(f.NewTakeoverHeader(0)))
	}
	update := f.Commit(body)
	require.NoError(f.t, parent.VerifySignatures(f.BLS, update.State.SelectSignedItems(update.Block.Body)))
	f.operations = f.State.Filter(&protocol.RootBody{Operations: f.operations}).Operations
}

func (f *fixture) runUntil(condition func() bool, timeout time.Duration) bool {
	for deadline := f.world.Elapsed() + timeout; !condition() && f.world.Elapsed() < deadline; {
		f.commitBlock()
	}
	return condition()
}

func (f *fixture) hasSeed() bool { return f.State.NextAssignment != nil }

func (f *fixture) sendShare(from protocol.ValidatorID, signature crypto.BLSSignature) {
	key := f.State.Beacon
	f.beacons[leaderID].ObserveFinal(f.State, nil)
	share := &beacon.Share{Subject: beacon.Subject{Key: key.Number, DealingCount: len(key.Dealings), Epoch: f.State.Epoch + 1}, Signature: signature}
	f.world.SendMessage(from, leaderID, share)
	f.world.RunFor(time.Second)
}

func TestS14KeyIsRenewedWithinFiveEpochsAndOnlyAtAFreeze(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	keyByEpoch := map[protocol.Epoch]crypto.BLSPublicKey{}
	epochCounts := map[crypto.BLSPublicKey]int{}
	require.True(t, f.runUntil(func() bool {
		if key, isKnown := keyByEpoch[f.State.Epoch]; isKnown {
			require.Equal(t, key, f.State.Beacon.GroupKey)
		} else if f.State.Beacon != nil {
			keyByEpoch[f.State.Epoch] = f.State.Beacon.GroupKey
			epochCounts[f.State.Beacon.GroupKey]++
		}
		return f.State.Epoch == 12
	}, 20*epochDuration))
	for _, epochCount := range epochCounts {
		require.LessOrEqual(t, epochCount, 5)
	}
	require.Empty(t, f.world.GetHandlerErrors())
}

func TestS14SharesAreReleasedOnlyWhileASeedIsOutstanding(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.runUntil(f.hasSeed, epochDuration))
	receivedCount := f.world.GetTraffic(leaderID).ReceivedMessages
	require.True(t, f.runUntil(func() bool { return f.State.Epoch == 1 }, 2*epochDuration))
	require.Equal(t, receivedCount, f.world.GetTraffic(leaderID).ReceivedMessages)
}

func TestS14OverdueSeedStartsANewKey(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.runUntil(func() bool { return f.State.Epoch == 1 }, 3*epochDuration))
	old := f.State.Beacon
	for _, id := range old.Holders.Members[old.GetThreshold()-1:] {
		f.beacons[id] = nil
	}
	hasRotated := func() bool { return f.State.Epoch > 1 }
	require.False(t, f.runUntil(func() bool { return f.hasSeed() || hasRotated() }, 2*epochDuration), "a seed exists below the threshold")
	require.True(t, f.runUntil(hasRotated, 30*epochDuration))
	require.NotEqual(t, old.GroupKey, f.State.Beacon.GroupKey)
}

func TestS14HonestLeaderRecordsAWithheldSeed(t *testing.T) {
	longtest.SkipIfShort(t)
	const faultyRunCount = 7
	f := newFixture(t)
	require.True(t, f.runUntil(func() bool { return f.State.Epoch == 1 }, 3*epochDuration))
	expectedKey := f.State.Beacon.GroupKey
	f.omitsSeed = true
	for range faultyRunCount * protocol.RootRunLength {
		f.commitBlock()
	}
	require.Equal(t, expectedKey, f.State.Beacon.GroupKey)
	require.True(t, f.State.NextBeacon.IsConfirmed)
	f.commitBlock() // An honest leader recovers the seed in the background, after its first block.
	f.omitsSeed = false
	honest := newFixture(t)
	require.True(t, honest.runUntil(func() bool { return honest.State.Epoch == 2 }, 6*epochDuration))
	require.True(t, f.runUntil(func() bool { return f.State.Epoch == 2 }, 3*epochDuration))
	require.Equal(t, honest.State.Assignment.Seed, f.State.Assignment.Seed)
}

func TestHoldersRecoverSharesFromTheRootState(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.runUntil(func() bool { return f.State.Epoch == 1 }, 3*epochDuration))
	restored, err := schedule.DecodeState(f.State.Encode(), &f.Updates[len(f.Updates)-1].Block.Header)
	require.NoError(t, err)
	f.State = restored
	f.restartAll()
	require.True(t, f.runUntil(f.hasSeed, epochDuration))
	require.Zero(t, f.State.Beacon.Number)
}

func TestCheatingDealerIsRemovedAndBanned(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, alterDealing := range map[string]func(*crypto.Dealing){
		"one share":  func(d *crypto.Dealing) { d.MaskedShares[2][31] ^= 1 },
		"commitment": func(d *crypto.Dealing) { d.Commitments[1] = crypto.BLSPublicKey{} },
		"ephemeral":  func(d *crypto.Dealing) { d.Ephemeral = d.Commitments[0] },
	} {
		t.Run(name, func(t *testing.T) {
			f, faultyDealer := newFixture(t), leaderID
			f.alterAction = func(sender protocol.ValidatorID, action rootchain.Action) {
				if faultyDealer == leaderID {
					faultyDealer = sender
					alterDealing(action.(*rootchain.KeyDealing).Dealing)
				}
			}
			require.True(t, f.runUntil(f.hasSeed, epochDuration))
			require.NotContains(t, f.State.Beacon.Dealers, faultyDealer)
			for id, validator := range f.State.Validators {
				require.Equal(t, protocol.ValidatorID(id) == faultyDealer, validator.Penalty.IsBanned)
			}
		})
	}
}

func TestFalseComplaintAndConfirmationAreRefused(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.runUntil(func() bool { return rootchain.IsKeyConfirmationDue(f.State) }, epochDuration))
	key := f.State.NextBeacon
	sender := key.Holders.Members[0]
	for expected, action := range map[string]rootchain.Action{
		"is not the point":       &rootchain.KeyComplaint{Dealer: key.Dealers[0], Evidence: key.Holders.Keys[0]},
		"is not being generated": &rootchain.KeyComplaint{Number: 1},
		"takes no dealing":       &rootchain.KeyDealing{Dealing: key.Dealings[0]},
		"invalid BLS signature": &rootchain.KeyConfirmation{
			DealingCount: len(key.Dealings), Signature: f.VotingKeys[0].Sign(f.State.Network.KeyConfirmationMessage(0)),
		},
	} {
		body := &protocol.RootBody{Operations: []*protocol.Operation{f.NewSigner(sender).SignOperation(f.State.NewOperation(action))}}
		require.ErrorContains(t, f.State.VerifySignatures(f.BLS, body), expected)
	}
}

func TestInvalidSharesDoNotChangeOrBlockTheSeed(t *testing.T) {
	honest, f := newFixture(t), newFixture(t)
	require.True(t, honest.runUntil(honest.hasSeed, epochDuration))
	require.True(t, f.runUntil(func() bool { return f.State.Beacon != nil }, epochDuration))
	holders := f.State.Beacon.Holders.Members
	f.sendShare(holders[0], crypto.BLSSignature{1, 2, 3})
	f.sendShare(holders[1], *f.SignSeed(1))
	f.sendShare(holders[2], *f.SignSeed(2))
	for id := range protocol.ValidatorID(validatorCount) {
		if !slices.Contains(holders, id) {
			f.sendShare(id, *f.SignSeed(1))
		}
	}
	require.True(t, f.runUntil(f.hasSeed, epochDuration))
	require.Equal(t, honest.State.NextAssignment.Seed, f.State.NextAssignment.Seed)
	require.Len(t, f.world.GetHandlerErrors(), 1)
	require.ErrorContains(t, f.world.GetHandlerErrors()[0], "holds no share of beacon key 0")
}

func FuzzShare(f *testing.F) { codectest.Fuzz(f, &beacon.Share{Subject: beacon.Subject{Epoch: 3}}) }
