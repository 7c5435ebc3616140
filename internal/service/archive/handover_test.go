package archive

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// requestExits returns the first holders of the shard of query, whose uploads it exhausts for about 5 minutes.
func (f *fixture) requestExits(query protocol.SegmentQuery) []protocol.ValidatorID {
	holders := f.nodes[0].service.env.directory.sets[query.Shard][0].holders
	for _, id := range holders {
		f.chain.State.Validators[id].Membership.IsExitRequested = true
		f.nodes[id].service.server.reserveUpload(protocol.MaxValidators, 300<<20)
	}
	return holders
}

// endSeats bypasses the root's limits on exits.
func (f *fixture) endSeats(ids ...protocol.ValidatorID) {
	for _, id := range ids {
		m := &f.chain.State.Validators[id].Membership
		m.IsExitRequested, m.Status, m.SeatEpoch, m.ExitTime = true, rootchain.Exited, f.chain.State.Epoch, f.chain.State.Timestamp.Add(protocol.HistoryDuration)
	}
}

// stopAfterHandover stops each of ids as soon as its handover is complete.
func (f *fixture) stopAfterHandover(ids ...protocol.ValidatorID) {
	for roundCount := 0; len(ids) > 0; roundCount++ {
		require.Less(f.t, roundCount, 4000, "validators %v have not handed over", ids)
		f.runRounds(1)
		ids = slices.DeleteFunc(slices.Clone(ids), func(id protocol.ValidatorID) bool {
			node := f.nodes[id]
			isComplete := hasHandoverFile(node.fs, f.chain.State.Validators[id].Identity)
			if isComplete {
				require.False(f.t, node.service.IsHandoverPending())
				node.Crash()
			}
			return isComplete
		})
	}
}

func TestHandoverOutlastsExhaustedUploads(t *testing.T) {
	f := newFixture(t, 10)
	f.allowsDirectResponses = true
	query := f.findRemoteQuery()
	f.runRounds(200)
	holders := f.requestExits(query)
	f.runRounds(200)
	f.endSeats(holders...)
	f.runRounds(200)
	for _, id := range holders {
		f.cutPower(int(id))
	}
	f.runRounds(2)
	require.True(t, f.nodes[holders[0]].service.IsHandoverPending())
	f.stopAfterHandover(holders...)
	f.requireHistory()
}

func TestFaultyFifthDoesNotProlongAHandover(t *testing.T) {
	for _, validatorCount := range []int{20, 60} {
		t.Run(strconv.Itoa(validatorCount), func(t *testing.T) {
			f := newFixture(t, validatorCount)
			f.allowsDirectResponses = true
			f.runRounds(300)
			for _, node := range f.nodes[3:][:validatorCount/5] {
				node.Crash()
			}
			f.endSeats(1, 2)
			f.stopAfterHandover(1, 2)
			f.cutPower(2)
			f.runRounds(1)
			require.False(t, f.nodes[2].service.IsHandoverPending(), "a restart must not delay the bond")
		})
	}
}

func TestFalseConfirmationsOfOneHolderAndRelayDoNotEndAHandover(t *testing.T) {
	f := newFixture(t, 10)
	f.allowsDirectResponses = true
	query := f.findRemoteQuery()
	f.runRounds(1500)
	holders := f.requestExits(query)
	f.endSeats(holders...)
	for range 400 {
		f.runRounds(1)
		for _, id := range holders {
			handover := f.nodes[id].service.handover
			require.False(t, handover.isComplete)
			for key, envelope := range handover.envelopes {
				if key.path.firstHop == 0 {
					handover.handleConfirmation(envelope)
				}
			}
		}
	}
	require.True(t, f.nodes[holders[0]].service.IsHandoverPending())
}
