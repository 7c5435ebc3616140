package rootchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

func TestLostAtTheBoundaryReshuffleDropsNoBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, shape := range [][2]int{{1, 1}, {3, 3}, {4, 1}, {8, 2}, {8, 4}, {23, 5}, {100, 4}} {
		validatorCount, shardCount := shape[0], shape[1]
		t.Run(fmt.Sprintf("%d validators in %d committees", validatorCount, shardCount), func(t *testing.T) {
			d := newDriver(t, newNetwork(validatorCount, shardCount))
			for range 4 {
				d.runEpochs(1)
				for shard, record := range d.State.Shards {
					require.EqualValues(t, d.State.Height, record.Head.Height, "one header in each root block")
					require.Equal(t, d.State.Epoch-1, record.Checkpoints[len(record.Checkpoints)-1].Epoch)
					require.Same(t, d.State.Assignment.Shards[shard], record.Successors[0].Committee)
					require.Contains(t, record.Successors[0].Committee.Members, record.Successors[0].Leader)
					if record.Term.Committee.Size() > 1 {
						require.Contains(t, record.Term.Committee.Members, record.Successors[0].Leader)
					}
				}
			}
			require.Empty(t, d.listUnderperformers())
		})
	}
}

func TestS12OnlyOneCohortMovesAndSizesStayEqual(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, shape := range [][2]int{{2, 2}, {5, 3}, {8, 2}, {23, 5}, {100, 4}, {1000, 40}} {
		validatorCount, shardCount := shape[0], shape[1]
		// No shard produces a block, so the root also rotates committees without their consent.
		d := newDriver(t, newNetwork(validatorCount, shardCount))
		moverCount := 0
		for range 5 {
			previous := d.State.Assignment
			d.CloseEpoch()
			seatCount := 0
			for shard, committee := range d.State.Assignment.Shards {
				require.Equal(t, previous.Epoch, d.State.Shards[shard].Term.Epoch)
				require.Contains(t, []int{validatorCount / shardCount, (validatorCount + shardCount - 1) / shardCount}, committee.Size())
				seatCount += committee.Size()
				for _, id := range committee.Members {
					if oldShard, _ := previous.FindShard(id); int(oldShard) != shard {
						require.EqualValues(t, d.State.Epoch%4, d.State.Validators[id].Cohort)
						moverCount++
					}
				}
			}
			require.Equal(t, validatorCount, seatCount)
		}
		require.True(t, moverCount > 0 || validatorCount < 8, "shape %v", shape)
	}
}

func TestS12EventsAfterTheFreezeDoNotChangeTheAssignment(t *testing.T) {
	longtest.SkipIfShort(t)
	network := newNetwork(40, 4)
	network.Genesis.Parameters.RootSize = 20
	control, perturbed := newDriver(t, network), newDriver(t, network)
	control.runEpochs(3)
	perturbed.runEpochs(2)
	perturbed.isSeedWithheld, perturbed.IsDown[3], perturbed.isDisconnected[1] = true, true, true
	perturbed.getDelay = func(_, voter protocol.ValidatorID) uint16 { return 500 - uint16(voter) }
	perturbed.runFor(2 * epochDuration)
	perturbed.isSeedWithheld = false
	perturbed.runEpochs(1)
	require.NotEqual(t, control.State.Validators, perturbed.State.Validators)
	require.Equal(t, control.State.GetAssignmentHashes(), perturbed.State.GetAssignmentHashes())
}

// Attackers who see the assignments of epochs 5 to 7 must not be able to change their strata for epoch 8.
func TestS12StrataAreFixedBeforeTheStayersAreKnown(t *testing.T) {
	longtest.SkipIfShort(t)
	network := newNetwork(32, 2)
	control, perturbed := newDriver(t, network), newDriver(t, network)
	control.runEpochs(9)
	perturbed.runEpochs(4)                                                                        // The seed of epoch 5 is released during epoch 4.
	perturbed.getDelay = func(_, voter protocol.ValidatorID) uint16 { return 39 - uint16(voter) } // Too close to shorten an epoch.
	perturbed.IsDown[28], perturbed.IsDown[29] = true, true
	perturbed.runEpochs(5)
	listAssignments := func(d *driver) map[protocol.Epoch][]*protocol.Committee {
		assignments := map[protocol.Epoch][]*protocol.Committee{}
		for _, update := range d.Updates {
			assignments[update.State.Epoch] = update.State.Assignment.Shards
		}
		delete(assignments, 9)
		return assignments
	}
	require.Equal(t, listAssignments(control), listAssignments(perturbed))
	require.NotEqual(t, control.State.Assignment.Shards, perturbed.State.Assignment.Shards)
}

func TestS14NoSeedNoRotation(t *testing.T) {
	longtest.SkipIfShort(t)
	d := newDriver(t, newNetwork(8, 2))
	genesis := d.State
	d.isSeedWithheld = true
	d.runFor(16 * epochDuration) // Fills the bounded lists.
	size := len(d.State.Encode())
	d.runFor(10 * epochDuration)
	require.InEpsilon(t, size, len(d.State.Encode()), 0.02, "the state must stop growing")
	require.Same(t, genesis.Assignment, d.State.Assignment)
	require.Same(t, &genesis.Validators[0], &d.State.Validators[0], "the scores must stay frozen")
	require.EqualValues(t, d.State.Height, d.State.GetHead(0).Height)
	require.Less(t, d.State.Timestamp.Sub(d.State.Shards[0].Samples[0].FinalTime), epochDuration, "samples must keep closing")

	d.isSeedWithheld = false
	d.runFor(time.Second)
	require.Equal(t, protocol.Epoch(1), d.State.Epoch)
}

func TestS14OnlyTheBeaconSignatureIsASeed(t *testing.T) {
	d := newDriver(t, newNetwork(4, 1))
	share := d.VotingKeys[1].Sign(d.State.Network.BeaconMessage(1))
	for _, seed := range []*crypto.BLSSignature{d.SignSeed(0), d.SignSeed(2), &share, {}} {
		require.ErrorIs(t, d.State.VerifySignatures(d.BLS, &protocol.RootBody{Seed: seed}), crypto.ErrInvalidBLSSignature)
	}
	body := &protocol.RootBody{Seed: d.SignSeed(1)}
	require.Equal(t, body, d.State.Filter(body))
	d.commit(body)
	d.requireRefused(body, "repeated seed")
	d.runEpochs(1)
	d.requireRefused(body, "repeated seed")
	require.Empty(t, d.State.Filter(body))
}

func TestEpochWaitsForMoversUntilTheDeadline(t *testing.T) {
	longtest.SkipIfShort(t)
	for readyAfter, expected := range map[time.Duration]time.Duration{
		0:                     epochDuration,
		epochDuration * 5 / 4: epochDuration*5/4 + 250*time.Millisecond,
		time.Hour:             epochDuration * 3 / 2,
	} {
		d := newDriver(t, newNetwork(64, 4))
		for d.State.Epoch == 0 {
			candidates := d.collectCandidates()
			if d.State.Timestamp.Sub(d.Genesis.Timestamp) < readyAfter {
				candidates.Ready = nil
			}
			d.commit(candidates)
		}
		require.Equal(t, expected, d.State.EpochStart.Sub(d.Genesis.Timestamp))
	}
}

func TestS14LateSeedStillGivesMoversTime(t *testing.T) {
	d := newDriver(t, newNetwork(64, 4))
	d.Advance(2 * epochDuration)
	updates := d.CloseEpoch()
	require.Equal(t, epochDuration/2, d.State.EpochStart.Sub(updates[0].State.Timestamp))
}

func TestAssignmentDivergesNotAfterReplayOrCheckpoint(t *testing.T) {
	longtest.SkipIfShort(t)
	network := newNetwork(30, 3)
	network.Genesis.Parameters.RootSize, network.Genesis.ProtocolVersion = 20, 0 // The hashes are of the first version.
	d := newDriver(t, network)
	d.getDelay = func(leader, voter protocol.ValidatorID) uint16 { return uint16(1 + (7*voter+leader)%50) }
	d.IsDown[d.State.Shards[0].Term.Leader] = true
	d.runEpochs(2)
	d.isDisconnected[2] = true
	d.runEpochs(3)

	replayed := d.NewGenesisState()
	restored := replayed
	for _, update := range d.Updates[1:] {
		var err error
		replayed, err = replayed.Apply(update.Block)
		require.NoError(t, err)
		restored, err = restored.Apply(update.Block)
		require.NoError(t, err)
		if header := &update.Block.Header; header.Kind == protocol.RootClosing {
			restored, err = schedule.DecodeState(restored.Encode(), header)
			require.NoError(t, err)
			require.EqualExportedValues(t, update.State, restored)
		}
	}
	require.Len(t, d.State.GetAssignmentHashes(), 6)
	require.Equal(t, d.State.GetAssignmentHashes(), replayed.GetAssignmentHashes())
	require.Equal(t, d.State.GetAssignmentHashes(), restored.GetAssignmentHashes())
	require.Equal(t, "a6ccf7c438980d3f0a2e41e784d0b6ad979f09f64eca02b507516858c801bf9b", d.State.GetAssignmentHashes()[0].Hash.String())
	require.Equal(t, "eb7e080e514481a25caabda9df0c741db4f926dbd7b340484619838652f009b6", d.State.Assignment.Hash().String())
}

func TestDecodeStateRefusesOtherData(t *testing.T) {
	d := newDriver(t, newNetwork(4, 1))
	d.runEpochs(1)
	data, closing := d.State.Encode(), &d.Updates[d.State.Height].Block.Header
	_, err := schedule.DecodeState(data, &d.Updates[1].Block.Header)
	require.ErrorContains(t, err, "has hash")
	upgraded := *closing
	upgraded.ProtocolVersion++
	_, err = schedule.DecodeState(data, &upgraded)
	require.NoError(t, err, "an older wallet reads the state of newer rules")
	data[len(data)/2]++
	_, err = schedule.DecodeState(data, closing)
	require.ErrorContains(t, err, "has hash")
}

func FuzzDecodeState(f *testing.F) {
	d := newDriver(f, newNetwork(4, 2))
	d.runFor(epochDuration + time.Second)
	data := d.State.Encode()
	f.Add(data)
	f.Add(data[:len(data)*3/4])
	f.Fuzz(func(t *testing.T, data []byte) {
		closing := &protocol.RootHeader{ProtocolVersion: protocol.FirstProtocolVersion, Kind: protocol.RootClosing, StateHash: crypto.Sum(crypto.DomainRootState, data)}
		if state, err := schedule.DecodeState(data, closing); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		} else {
			require.Equal(t, data, state.Encode())
		}
	})
}
