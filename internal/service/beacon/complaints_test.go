package beacon_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/protocol"
)

// commitFaultyDealing completes the first key with an invalid share for seat 0, and returns that seat's complaint.
func (f *fixture) commitFaultyDealing() (holder protocol.ValidatorID, complaint *rootchain.KeyComplaint) {
	dealer, dealing := f.commitAllButLastDealing()
	dealing.MaskedShares[0][31] ^= 1
	require.NoError(f.t, f.commitAction(dealer, &rootchain.KeyDealing{Dealing: dealing}))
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
