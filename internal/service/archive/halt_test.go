package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

const haltDuration = 3 * protocol.HistoryDuration

// skipTime lets duration pass without a root block.
func (f *fixture) skipTime(duration time.Duration) {
	f.world.RunFor(duration)
	f.runRound(duration)
}

func TestS16BlocksBeforeALongHaltStayForADayAfterIt(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 10)
	f.runRounds(200)
	last := protocol.SegmentQuery{Height: f.chain.State.GetHead(0).Height}
	f.skipTime(haltDuration)
	f.runRounds(200)
	f.cutPower(0)
	f.runRounds(200)
	f.requireHistory()
	for range 23 {
		f.skipTime(time.Hour)
	}
	require.NotNil(t, f.fetchSegment(last))
	for range 2 {
		f.skipTime(time.Hour)
	}
	require.Nil(t, f.fetchSegment(last))
}

func TestS16LeaversHandOverTheOnlyCopiesAfterALongHalt(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 10)
	f.allowsDirectResponses = true
	query := f.findRemoteQuery()
	f.runRounds(200)
	holders := f.requestExits(query)
	f.runRounds(200)
	f.endSeats(holders...)
	for _, id := range holders {
		f.nodes[id].Pause()
	}
	f.skipTime(haltDuration)
	for _, id := range holders {
		f.cutPower(int(id))
		m := &f.chain.State.Validators[id].Membership
		m.ExitTime = f.chain.State.Timestamp.Add(protocol.HistoryDuration)
	}
	f.stopAfterHandover(holders...)
	f.hasOtherCallers = true
	f.runRounds(200)
	f.requireHistory()
}
