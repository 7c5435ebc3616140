package beacon_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/protocol"
)

// commitFaultyDealing completes the first key with an invalid share for seat 0, and returns that seat's complaint.
func (f *fixture) commitFaultyDealing() (holder protocol.ValidatorID, complaint *rootchain.KeyComplaint) {
	dealer, dealing := f.commitAllButLastDealing()
	dealing.MaskedShares[0][31] ^= 1
	require.NoError(f.t, f.commitAction(dealer, &rootchain.KeyDealing{HoldersHash: f.State.NextBeacon.Holders.Hash(), Dealing: dealing}))
	holder = f.State.NextBeacon.Holders.Members[0]
	_, evidence := dealing.OpenShare(f.State.Network.DealingMessage(0, dealer), 0, f.VotingKeys[holder])
	return holder, &rootchain.KeyComplaint{Dealer: dealer, Evidence: evidence}
}

func (f *fixture) requireKeyWithout(dealer protocol.ValidatorID) {
	require.True(f.t, f.runUntil(f.hasSeed, epochDuration))
	require.Zero(f.t, f.State.Beacon.Number)
	require.NotContains(f.t, f.State.Beacon.Dealers, dealer)
	require.True(f.t, f.State.Validators[dealer].Penalty.IsBanned)
}

func TestS14OmittedComplaintBlocksTheConfirmation(t *testing.T) {
	f := newFixture(t)
	_, complaint := f.commitFaultyDealing()
	f.omitsComplaints = true
	require.False(t, f.runUntil(func() bool { return f.State.Beacon != nil }, protocol.RootRunLength*f.State.Parameters.RootInterval*3/2))
	f.omitsComplaints = false
	f.requireKeyWithout(complaint.Dealer)
}

func TestS14FastRootClockLeavesTimeForComplaints(t *testing.T) {
	f := newFixture(t)
	holder, _ := f.commitFaultyDealing()
	f.CommitAt(f.State.Timestamp.Add(f.State.Parameters.RootTimeout), &protocol.RootBody{})
	require.True(t, rootchain.IsKeyConfirmationDue(f.State))
	for range 4 {
		for id, b := range f.beacons {
			if protocol.ValidatorID(id) != holder {
				b.ObserveFinal(f.State, []protocol.ValidatorID{leaderID})
			}
		}
		f.world.RunFor(rootchain.GetComplaintDuration(f.State) / 8)
	}
	f.world.RunFor(time.Second)
	require.Zero(t, f.world.GetTraffic(leaderID).ReceivedMessages)
}

func TestS14ComplaintThatItsSignerNeverSubmitsBansTheDealer(t *testing.T) {
	f := newFixture(t)
	holder, complaint := f.commitFaultyDealing()
	f.beacons[holder] = nil
	f.commitBlock()
	f.world.SendMessage(holder, f.State.NextBeacon.Holders.Members[1], &beacon.Complaints{Operations: f.signAction(holder, complaint).Operations})
	f.requireKeyWithout(complaint.Dealer)
}

// A colluder's complaint displaces the victim's in every pool, and becomes invalid when the colluder is banned.
func TestS14InvalidatedComplaintLeavesTimeForAnother(t *testing.T) {
	for name, hasVictim := range map[string]bool{"the victim complains": true, "no other complaint exists": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Commit(&protocol.RootBody{})
			key := f.State.NextBeacon
			const victimSeat, colluderSeat = 2, 3
			colluder, dealer := key.Holders.Members[colluderSeat], key.Holders.Members[1]
			complaints := map[protocol.ValidatorID]*rootchain.KeyComplaint{}
			for seat, id := range key.Holders.Members[:key.GetThreshold()] {
				context := f.State.Network.DealingMessage(0, id)
				dealing, err := crypto.NewDealing([32]byte{byte(seat)}, context, key.GetThreshold(), key.Holders.Keys)
				require.NoError(t, err)
				if id == colluder || id == dealer {
					dealing.MaskedShares[colluderSeat][31] ^= 1
				}
				if id == dealer && hasVictim {
					dealing.MaskedShares[victimSeat][31] ^= 1
				}
				_, evidence := dealing.OpenShare(context, colluderSeat, f.VotingKeys[colluder])
				complaints[id] = &rootchain.KeyComplaint{Dealer: id, Evidence: evidence}
				require.NoError(t, f.commitAction(id, &rootchain.KeyDealing{HoldersHash: f.State.NextBeacon.Holders.Hash(), Dealing: dealing}))
			}
			f.omitsComplaints, f.beacons[colluder] = true, nil
			victim := key.Holders.Members[victimSeat]
			victimBeacon := f.beacons[victim]
			f.beacons[victim] = nil
			f.commitBlock()
			f.world.SendMessage(colluder, leaderID, &beacon.Complaints{Operations: f.signAction(colluder, complaints[dealer]).Operations})
			f.world.RunFor(50 * time.Millisecond)
			f.beacons[victim] = victimBeacon
			hasKey := func() bool { return f.State.Beacon != nil }
			require.False(t, f.runUntil(hasKey, time.Second))
			require.NoError(t, f.commitAction(colluder, complaints[colluder]))
			require.Equal(t, !hasVictim, f.runUntil(hasKey, 2*time.Second))
			if f.omitsComplaints = false; hasVictim {
				f.requireKeyWithout(dealer)
			}
		})
	}
}

func TestS14FalseComplaintsCostOneCheckAndBlockNoKey(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.runUntil(func() bool { return f.State.NextBeacon != nil && f.State.NextBeacon.IsDealt }, epochDuration))
	f.commitBlock()
	key := f.State.NextBeacon
	sender := key.Holders.Members[0]
	body := f.signAction(sender, &rootchain.KeyComplaint{Dealer: key.Dealers[0], Evidence: key.Holders.Keys[0]})
	for range 3 {
		f.world.SendMessage(sender, leaderID, &beacon.Complaints{Operations: body.Operations})
	}
	require.True(t, f.runUntil(f.hasSeed, epochDuration))
	require.Equal(t, key.Dealers, f.State.Beacon.Dealers)
	require.Len(t, f.world.GetHandlerErrors(), 1)
	require.ErrorContains(t, f.world.GetHandlerErrors()[0], "is not the point")
}

func FuzzComplaints(f *testing.F) {
	codectest.Fuzz(f, &beacon.Complaints{Operations: []*protocol.Operation{{Epoch: 3, Payload: []byte{1}}}})
}
