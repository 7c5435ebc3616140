package proposer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

const baseLatency = 150 * time.Millisecond

// quorumModel is a leader with an unlimited backlog, and a quorum that processes one block at a time.
type quorumModel struct {
	parameters protocol.Parameters
	history    proposer.History
	controller *proposer.Controller

	now, busyUntil time.Duration
	term           protocol.TermNumber
	height         protocol.Height
	estimatedRate  int
	uncertified    []modelBlock
}

type modelBlock struct {
	*protocol.ShardBlock
	certificateTime time.Duration
}

func newQuorumModel() *quorumModel {
	m := &quorumModel{parameters: protocol.DefaultParameters(100, 4, time.Minute)}
	m.startTerm(0)
	return m
}

func (m *quorumModel) startTerm(failedTermCount int) {
	m.term++
	m.controller, m.uncertified, m.busyUntil = proposer.NewController(&m.parameters, &m.history, failedTermCount, m.estimatedRate), nil, m.now
}

// measureRate returns the processed payments per second, at a quorum that can process capacity.
func (m *quorumModel) measureRate(duration time.Duration, capacity int) int {
	var busyTime time.Duration
	for endTime := m.now + duration; m.now < endTime; m.now += time.Millisecond {
		for ; len(m.uncertified) > 0 && m.uncertified[0].certificateTime <= m.now; m.uncertified = m.uncertified[1:] {
			block := m.uncertified[0].ShardBlock
			m.controller.ObserveCertificate(block.Header.Height, m.now)
			m.history.AddBlock(block, m.now)
		}
		if m.controller.CanPropose() && m.controller.IsBlockDue(m.now, true, protocol.MaxBlockPayments, 0) {
			size, _ := m.controller.GetBlockLimits(m.now, 0)
			m.height++
			block := &protocol.ShardBlock{Header: protocol.ShardHeader{Term: m.term, Height: m.height, Timestamp: protocol.Timestamp(0).Add(m.now)}}
			block.Body.Transfers = slices.Repeat([]*protocol.Transfer{{Payments: make([]protocol.Payment, 1)}}, size)
			m.controller.ObserveProposal(block, m.now)
			m.busyUntil = max(m.busyUntil, m.now) + time.Duration(size)*time.Second/time.Duration(capacity)
			m.uncertified = append(m.uncertified, modelBlock{block, m.busyUntil + baseLatency})
		}
		busyTime += min(max(m.busyUntil-m.now, 0), time.Millisecond)
	}
	return int(time.Duration(capacity) * busyTime / duration)
}

func TestLimitFollowsTheCapacityOfTheQuorum(t *testing.T) {
	m := newQuorumModel()
	var maxLatency time.Duration
	for _, capacity := range []int{20_000, 6000, 2000, 40_000} {
		m.measureRate(10*time.Second, capacity)
		require.InEpsilon(t, capacity, m.measureRate(10*time.Second, capacity), 0.05)
		maxLatency = max(maxLatency, m.controller.GetLatency())
	}
	knownbug.Expect(t, "K29", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, maxLatency, 750*time.Millisecond) },
		Bound: func(t testing.TB) { require.Less(t, maxLatency, time.Second, "the target latency plus one block") },
	})
}

func TestL6StallsDoNotLowerTheRate(t *testing.T) {
	m := newQuorumModel()
	m.measureRate(5*time.Second, 20_000)
	for range 4 {
		m.busyUntil += 21 * time.Second
		m.measureRate(m.busyUntil-m.now+baseLatency, 20_000)
		require.Greater(t, m.measureRate(time.Second, 20_000), 18_000)
	}
}

func TestL6ShortPauseDoesNotLowerTheLimit(t *testing.T) {
	m := newQuorumModel()
	m.measureRate(5*time.Second, 20_000)
	m.busyUntil += time.Second
	for range 300 {
		m.measureRate(10*time.Millisecond, 20_000)
		require.Greater(t, m.controller.GetSizeLimit(), 20_000/8/2, "half of the capacity in a short interval")
	}
}

func TestSuddenlySlowQuorumIsNotTakenForAStall(t *testing.T) {
	m := newQuorumModel()
	m.measureRate(5*time.Second, 20_000)
	for m.controller.GetLatency() < 1200*time.Millisecond {
		m.measureRate(time.Millisecond, 2500)
	}
	limit := m.controller.GetSizeLimit()
	for m.controller.GetLatency() < 3*time.Second {
		m.measureRate(time.Millisecond, 2500)
	}
	require.Less(t, m.controller.GetSizeLimit(), limit)
}

func TestL6NewLeaderResumesAtTheProvenRate(t *testing.T) {
	for failedTermCount := range 3 {
		m := newQuorumModel()
		m.measureRate(10*time.Second, 20_000)
		m.now += 21 * time.Second
		m.startTerm(failedTermCount)
		require.Greater(t, m.measureRate(time.Second, 20_000), 18_000)
	}
}

// The predecessor carried only the load, and its successor must also drain a backlog.
func TestL6SuccessorStartsAboveTheLoadAndWithinTheEstimate(t *testing.T) {
	const load = 5000
	for _, test := range []struct{ estimatedRate, expectedRate int }{{40_000, 2 * load}, {8000, 8000}, {1000, load}} {
		m := newQuorumModel()
		m.measureRate(20*time.Second, load)
		m.estimatedRate = proposer.LimitTakeoverRate(&m.parameters, &m.history, test.estimatedRate)
		m.startTerm(0)
		rate := time.Duration(m.controller.GetSizeLimit()) * time.Second / proposer.GetShortInterval(&m.parameters)
		require.InEpsilon(t, test.expectedRate, int(rate), 0.1, "%+v", test)
	}
	m := newQuorumModel()
	require.Zero(t, proposer.LimitTakeoverRate(&m.parameters, &m.history, 40_000), "an estimate alone proves nothing")
}

func TestTermsOfAMuchSlowerQuorumMakeProgressAndForgetTheRate(t *testing.T) {
	m := newQuorumModel()
	m.measureRate(10*time.Second, 40_000)
	for range 2 {
		m.startTerm(1)
		require.Positive(t, m.measureRate(time.Second, 500))
	}
	m.startTerm(0)
	require.Equal(t, 2*proposer.FullBlockPayments, m.controller.GetSizeLimit())
}

func TestFirstTermUnderLoadStartsAtTheEstimatedRate(t *testing.T) {
	m := newQuorumModel()
	m.estimatedRate, m.now = 20_000, time.Minute
	m.startTerm(0)
	require.Greater(t, m.measureRate(time.Second, 20_000), 18_000)

	m.history = proposer.History{}
	m.startTerm(1)
	require.Equal(t, 2*proposer.FullBlockPayments, m.controller.GetSizeLimit(), "the estimate may have caused the failed term")
}

func TestOnlyAHighRateShortensTheBlockInterval(t *testing.T) {
	m := newQuorumModel()
	round := m.parameters.RootInterval
	m.parameters.BlockInterval = round
	m.controller.ObserveProposal(&protocol.ShardBlock{}, round)
	for _, test := range []struct {
		elapsed      time.Duration
		paymentCount int
		isDue        bool
	}{{round / 4, 8000, false}, {round / 2, 600, true}, {round / 2, 400, false}, {round * 3 / 4, 600, false}, {round, 1, true}} {
		require.Equal(t, test.isDue, m.controller.IsBlockDue(round+test.elapsed, true, test.paymentCount, 0), "%+v", test)
	}
	require.False(t, m.controller.IsBlockDue(round+round/2, true, 600, protocol.MaxPipelineDepth/2+1), "the root is slow")
	for elapsed, factor := range map[time.Duration]int{round / 2: 1, round: 2, time.Minute: 2} {
		paymentLimit, _ := m.controller.GetBlockLimits(round+elapsed, 0)
		require.Equal(t, factor*m.controller.GetSizeLimit(), paymentLimit)
	}
}

func TestL6LateCertificatesKeepTheQueueCapacity(t *testing.T) {
	m := newQuorumModel()
	m.measureRate(5*time.Second, 20_000)
	limit := m.controller.GetSizeLimit()
	for m.controller.GetSizeLimit() > limit/2 {
		require.Less(t, m.now, 10*time.Second, "the limit did not fall")
		m.measureRate(time.Millisecond, 8000)
	}
	require.Greater(t, m.controller.EstimateCapacity(m.now+time.Second), 16_000)
}

func TestCreditsLeaveCapacityForPayments(t *testing.T) {
	m := newQuorumModel()
	m.measureRate(5*time.Second, 20_000)
	paymentLimit, creditLimit := m.controller.GetBlockLimits(0, 1<<20)
	require.InDelta(t, m.controller.GetSizeLimit()/4, paymentLimit, 1)
	require.Equal(t, 3*m.controller.GetSizeLimit(), creditLimit)
}

func TestStagedAndDeliveredCreditsWeighAQuarterOfAPayment(t *testing.T) {
	delivery := protocol.Delivery{Batches: [][]protocol.Payment{make([]protocol.Payment, 400)}}
	m := newQuorumModel()
	m.controller.ObserveProposal(&protocol.ShardBlock{Body: protocol.ShardBody{
		Deliveries: []*protocol.Delivery{&delivery}, Staged: []*protocol.StagedDelivery{{Delivery: delivery}},
	}}, 0)
	m.controller.ObserveCertificate(0, time.Millisecond)
	require.Equal(t, 800, m.controller.GetSizeLimit(), "a fast certificate allows four times the block's size")
}

func TestFastQuorumGetsSeveralOfTheLargestBlocksInAnInterval(t *testing.T) {
	const capacity = 120_000
	m := newQuorumModel()
	m.measureRate(3*time.Second, capacity)
	require.InEpsilon(t, capacity, m.measureRate(5*time.Second, capacity), 0.05)
}
