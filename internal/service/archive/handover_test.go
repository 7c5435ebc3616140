package archive

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// requestExits returns the first holders of the shard of query, whose uploads it exhausts for about 5 minutes.
func (f *fixture) requestExits(query protocol.SegmentQuery) []protocol.ValidatorID {
	holders := f.nodes[0].service.env.directory.sets[query.Shard][0].holders
	for _, id := range holders {
		f.chain.State.Validators[id].Membership.IsExitRequested = true
		f.nodes[id].service.server.reserveUpload(protocol.MaxValidators, protocol.MaxValidators, 300<<20)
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

func (h *handover) isAwaitingConfirmations() bool {
	return len(h.requests) > 0 && !h.isWriting && !h.isComplete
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
				require.False(f.t, node.service.handover.isAwaitingConfirmations())
				node.Crash()
			}
			return isComplete
		})
	}
}

func TestHandoverOutlastsExhaustedUploads(t *testing.T) {
	longtest.SkipIfShort(t)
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
	require.True(t, f.nodes[holders[0]].service.handover.isAwaitingConfirmations())
	f.stopAfterHandover(holders...)
	f.hasOtherCallers = true // A handover ends with a majority, so validator 0 may still be copying.
	f.requireHistory()
	require.Empty(t, f.nodes[0].service.refiller.listGaps())
	require.Empty(t, f.nodes[0].service.fetcher.attempts)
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
			require.False(t, f.nodes[2].service.handover.isAwaitingConfirmations(), "a restart must not repeat the handover")
		})
	}
}

func TestFalseConfirmationsOfOneHolderAndRelayDoNotEndAHandover(t *testing.T) {
	longtest.SkipIfShort(t)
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
			for key, request := range handover.requests {
				if !slices.Contains(handover.listFirstHops(key.holder), 0) {
					continue
				}
				sendConfirmation := func(signer protocol.ValidatorID, signed Request) {
					signature := f.nodes[signer].signer.SignArchiveConfirmation(codec.Encode(&signed))
					handover.handleConfirmation(&Response{Envelope: request.Envelope, Result: ResultArchived, Signature: signature})
				}
				sendConfirmation(0, request.Request)
				// A relay can obtain the holder's signature of another range, or keep that of an earlier request.
				otherRange, otherID := request.Request, request.Request
				otherRange.Query.Height++
				otherID.Envelope.ID++
				sendConfirmation(key.holder, otherRange)
				sendConfirmation(key.holder, otherID)
			}
		}
	}
	require.True(t, f.nodes[holders[0]].service.handover.isAwaitingConfirmations())
}

func TestHoldersAtTheirByteLimitDoNotConfirmAHandover(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 10)
	f.allowsDirectResponses = true
	query := f.findRemoteQuery()
	f.runRounds(200)
	leavers := f.nodes[0].service.env.directory.listSeatedHolders(query)
	setOtherLimits := func(maxBytes uint64) {
		for id, node := range f.nodes {
			if !slices.Contains(leavers, protocol.ValidatorID(id)) {
				node.maxBytes = maxBytes
				f.cutPower(id)
			}
		}
	}
	setOtherLimits(4 << 10)
	f.runRounds(1500)
	f.endSeats(leavers...)
	f.runRounds(600)
	require.Empty(t, f.listValidatorsWithFile(query))
	for _, id := range leavers {
		require.False(t, f.nodes[id].service.handover.confirmedHeights[query.Shard].hasHeight(query.Height))
		require.False(t, IsHandedOver(f.nodes[id].fs, f.chain.State.Validators[id].Identity))
	}
	setOtherLimits(0)
	f.stopAfterHandover(leavers...)
	require.Greater(t, len(f.listValidatorsWithFile(query)), len(leavers)/2)
}

func TestStoppedRelaysDoNotProlongAHandover(t *testing.T) {
	f := newFixture(t, 10)
	f.allowsDirectResponses = true
	f.runRounds(300)
	f.endSeats(0, 1) // Validator 1 is outbound-only. 4 relays remain.
	f.nodes[2].Crash()
	f.nodes[4].Crash()
	f.stopAfterHandover(0, 1)
}

// floodRelays makes cheater request the segment of query from an outbound-only holder, through all of its relays.
func (f *fixture) floodRelays(cheater, holder protocol.ValidatorID, query protocol.SegmentQuery) {
	loop := f.nodes[cheater].loop
	request := &Request{Envelope: Envelope{Requester: cheater, Holder: holder}, Query: query}
	host.Repeat(loop, time.Millisecond, func() { loop.Send(request, selectRelays(f.chain.State, holder)...) })
	f.world.RunFor(2 * time.Second)
}

// countRelayedResults sends 5 requests through the flooded relays of an outbound-only holder, each on all paths.
// It returns the number that get expected. lastHeight is Request.LastHeight.
func countRelayedResults(t *testing.T, lastHeight protocol.Height, expected Result) int {
	f := newFixture(t, 20)
	f.transferCount = 100
	query := f.findRemoteQuery()
	f.transferCount = 0
	f.runRounds(200)
	holders := f.listValidatorsWithFile(query)
	holder := holders[slices.IndexFunc(holders, func(id protocol.ValidatorID) bool { return !isReachable(f.chain.State, id) })]
	requester, cheater := (holder+2)%20, (holder+4)%20
	isAnswered := make(map[uint64]bool)
	f.nodes[holder].editMessage = func(message host.Message) {
		if response, isResponse := message.(*Response); isResponse && response.Envelope.Requester == requester && response.Result == expected {
			isAnswered[response.Envelope.ID] = true
		}
	}
	f.floodRelays(cheater, holder, query)
	for id := range uint64(5) {
		loop := f.nodes[requester].loop
		loop.Post(func() {
			loop.Send(&Request{Envelope{id, requester, holder}, query, lastHeight}, selectRelays(f.chain.State, holder)...)
		})
		f.world.RunFor(hedgeDelay)
	}
	return len(isAnswered)
}

func TestRelayedSegmentRequestsDoNotStarveConfirmations(t *testing.T) {
	require.Equal(t, 5, countRelayedResults(t, 1, ResultArchived))
}

func TestRelayedSegmentRequestsDoNotStarveOtherRequesters(t *testing.T) {
	longtest.SkipIfShort(t)
	require.Positive(t, countRelayedResults(t, 0, ResultSegment))
}

func TestFetchPassesRelaysThatAFifthFloods(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 20)
	f.transferCount = 100
	query := f.findRemoteQuery()
	f.transferCount = 0
	f.runRounds(200)
	holders := f.listValidatorsWithFile(query)
	holder := holders[slices.IndexFunc(holders, func(id protocol.ValidatorID) bool { return !isReachable(f.chain.State, id) })]
	// The other holders lack the height, so they deny it without charging an upload to the requester.
	f.nodes[0].editMessage = func(message host.Message) {
		if request, isRequest := message.(*Request); isRequest && request.Envelope.Holder != holder {
			request.Query.Height = 1 << 30
		}
	}
	for _, cheater := range []protocol.ValidatorID{4, 8, 12, 16} {
		f.floodRelays(cheater, holder, query)
	}
	for range 5 {
		_, err := f.fetchOnce(query)
		require.NoError(t, err)
	}
}

func TestRelayThatAFifthFloodsKeepsAShareForItsOwnRequests(t *testing.T) {
	const relay, segmentSize = 0, 400_000
	f := newFixture(t, 10)
	f.runRounds(1)
	holder := f.nodes[1].service.server
	for _, cheater := range []protocol.ValidatorID{2, 4} {
		require.True(t, holder.reserveUpload(relay, cheater, segmentSize))
	}
	require.True(t, holder.reserveUpload(relay, relay, segmentSize))
}
