package retry

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// overloadDuration exceeds the validity of the transfers of newOverloadFixture.
const overloadDuration = 35 * time.Second

// newOverloadFixture returns a committee of 1,000 transfers/s that gets 2,000/s for overloadDuration.
func newOverloadFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.blockLimit, f.validity, f.finalityDelay = 250, 30*time.Second, 2*round
	f.limitQueue(12*f.blockLimit, salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED)
	f.addLoad("overload", 2000, 0, overloadDuration)
	return f
}

// The excess waits in the members' processors, so the leader reports no queue.
func TestBacklogThatExpiresDelaysNoRecentTransfer(t *testing.T) {
	f := newOverloadFixture(t)
	f.isQueueHidden = true
	f.addLoad("later", 500, overloadDuration+5*time.Second, 10*time.Second)
	f.RunFor(overloadDuration + 5*time.Second)
	finalCount := len(f.isFinal)
	f.RunFor(12 * time.Second)
	require.Positive(t, f.shards[0].flows[0].backlog.Len())
	require.Greater(t, len(f.isFinal)-finalCount, 12*1000*95/100)
	require.Positive(t, f.maxLatencies["later"])
	require.Less(t, f.maxLatencies["later"], 2*time.Second)
}

func TestS30CapturesWaitBehindNoBacklogOfTheirClient(t *testing.T) {
	const graceDuration = 15 * time.Second
	f := newOverloadFixture(t)
	f.holdAction = &protocol.HoldAction{Kind: protocol.KindCapture}
	f.addLoad("captures", 4, 10*time.Second, overloadDuration-10*time.Second)
	f.runUntilDone()
	require.Greater(t, f.maxLatencies["overload"], graceDuration)
	require.Less(t, f.maxLatencies["captures"], graceDuration/3)
}

func TestPauseDoesNotPutRecentTransfersBehindTheBacklog(t *testing.T) {
	const pauseStart, pauseDuration = overloadDuration + 6*time.Second, 4 * time.Second
	f := newOverloadFixture(t)
	f.addLoad("later", 300, overloadDuration+5*time.Second, 8*time.Second)
	f.After(pauseStart, func() { f.blockLimit = 0 })
	f.After(pauseStart+pauseDuration, func() { f.blockLimit = 250 })
	f.runUntilDone()
	require.Less(t, f.maxLatencies["later"], pauseDuration+3*time.Second)
}

// The refusals close the window, so most of the backlog waits in the client.
func TestL6OldestTransfersOfAStallGoFirst(t *testing.T) {
	const stallDuration = 15 * time.Second
	f := newFixture(t)
	f.blockLimit, f.validity = 750, 30*time.Second
	f.limitQueue(3000, salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED)
	f.After(3*time.Second, func() { f.blockLimit = 0 })
	f.After(3*time.Second+stallDuration, func() { f.blockLimit = 750 })
	f.addLoad("payer", 2000, 0, 40*time.Second)
	f.runUntilDone()
	require.Less(t, f.maxLatencies["payer"], stallDuration+5*time.Second)
}

// Another client's payer saturates the committee. The leader refuses half of all attempts for 8 s, and then serves payers in turn.
func TestPayersDoNotYieldToTheFloodOfAnotherClient(t *testing.T) {
	const payerCount, payerRate = 140, 10
	f := newFixture(t)
	f.validity, f.finalityDelay, f.certifyMillis = 30*time.Second, time.Second, 300
	f.After(3*time.Second, func() { f.blockLimit, f.finalityDelay, f.certifyMillis = 200, 2500*time.Millisecond, 1200 })
	f.After(11*time.Second, func() { f.blockLimit = 550 })
	f.getBusyReason = func(*Transfer) salvorav1.BusyReason {
		if f.blockLimit == 200 && f.Random().IntN(2) == 0 {
			return salvorav1.BusyReason_BUSY_REASON_COMMITTEE_OVERLOADED
		}
		return 0
	}
	for payer := range payerCount {
		offset := time.Duration(payer) * time.Millisecond
		f.addLoad("early "+strconv.Itoa(payer), payerRate, offset, 30*time.Second)
		f.addLoad("late "+strconv.Itoa(payer), payerRate, 30*time.Second+offset, 10*time.Second)
	}
	f.runUntilDone()
	for payer := range payerCount {
		require.Less(t, f.maxLatencies["late "+strconv.Itoa(payer)], 4*time.Second)
	}
}

// The refusals close the window of those transfers, which must grow from its least size at once.
func TestL6BacklogForAStalledDestinationDrainsWithinTenSeconds(t *testing.T) {
	const payerCount, payerRate, loadDuration, stallDuration = 100, 25, 20 * time.Second, 22 * time.Second
	f := newFixture(t)
	f.blockLimit, f.validity, f.finalityDelay = 3000, 30*time.Second, 3*round
	f.getBusyReason = func(*Transfer) salvorav1.BusyReason {
		if f.Elapsed() < stallDuration {
			return salvorav1.BusyReason_BUSY_REASON_DESTINATION
		}
		return 0
	}
	for payer := range payerCount {
		f.addLoad(strconv.Itoa(payer), payerRate, time.Duration(payer)*time.Millisecond, loadDuration)
	}
	f.RunFor(stallDuration + 10*time.Second)
	require.Equal(t, payerCount*payerRate*int(loadDuration/time.Second), len(f.isFinal))
}

func TestStalledDestinationDelaysNoBacklogOfOneThatHasRecovered(t *testing.T) {
	const stallDuration = 9 * time.Second
	f := newFixture(t)
	endTimes := []time.Duration{40 * time.Second, 5*time.Second + stallDuration}
	f.getBusyReason = func(transfer *Transfer) salvorav1.BusyReason {
		if f.Elapsed() < endTimes[transfer.PayeeShard] {
			return salvorav1.BusyReason_BUSY_REASON_DESTINATION
		}
		return 0
	}
	f.addLoad("stalled", 1000, 0, 20*time.Second)
	f.payeeShard = 1
	f.addLoad("recovered", 100, 5*time.Second, 15*time.Second)
	f.runUntilDone()
	require.Less(t, f.maxLatencies["recovered"], stallDuration+3*time.Second)
}
