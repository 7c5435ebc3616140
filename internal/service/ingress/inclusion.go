package ingress

import (
	"errors"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxRecentBlocks spans the blocks from the state by which a leader refuses or holds a transfer to the one against
	// which a member checks that.
	maxRecentBlocks = 6
	// servedBlockCount is the number of latest blocks in which a payer counts as served.
	servedBlockCount = 3
	// maxLateTerms lets the limit grow to 32 times its base, and maxSpareFactor bounds that for blocks that are not full.
	maxLateTerms, maxSpareFactor = 6, 4
	// stallRounds is the least gap between two blocks that counts as a wait for the root.
	stallRounds = 2
	// saturationFactor exceeds the wait of a payer's first transfer in a full queue.
	saturationFactor = 6
	// slowBlockFactor lets a forward, and then its block, each wait behind a block of proposer.SlowBlockPayments.
	slowBlockFactor = 3
)

// ProposedBlock is a valid block that this node has executed.
type ProposedBlock struct {
	State *ledger.State
	// Block and View, the root state at its RootHeight, are nil if the node has only the state.
	Block       *protocol.ShardBlock
	View        *rootchain.State
	ArrivalTime time.Duration // Before the execution, so that a slow member does not blame the leader.
	// BlockedTime is when the leader may last have waited for the root. No wait before that is its fault.
	BlockedTime time.Duration
	// IsSaturated is true while blocks arrive faster than this node executes them.
	IsSaturated bool
}

// inclusionMonitor decides whether blocks serve a member's forwards late (L3). It believes only blocks, so a refusal
// is no exemption. An overloaded shard is late under every leader. So blocks that saturate this member, or are near the
// committee's measured capacity, raise the limit and exempt refusals. The limit also doubles with each consecutive late term
// after the first, and falls again while service is faster.
type inclusionMonitor struct {
	*environment
	shard  protocol.ShardID
	recent []*checkedBlock // Oldest first.

	termStart time.Duration
	// Both rates are in payments per second. The first is the highest since the start of the term.
	peakRate, capacity int
	// saturationEnd is in the future while blocks are near capacity or drain the backlog of a root stall or a failed term, and for the start of the next term.
	saturationEnd         time.Duration
	lateCount             int           // Of consecutive terms.
	blockedTime, drainEnd time.Duration // Of the latest wait for the root or a predecessor; see ProposedBlock.
	// emptyTime is the arrival of the latest block that reported no queue, and could therefore release holds.
	emptyTime time.Duration
	// peakDelay is the longest wait since periodStart, and lastPeakDelay that in the period before.
	peakDelay, lastPeakDelay, periodStart time.Duration
}

type checkedBlock struct {
	ProposedBlock
	paymentCount, size int                       // See proposer.MeasureSize.
	heavyWeight        int                       // Of the transfers for which proposer.IsHeavy is true.
	payers             map[protocol.Address]bool // Nil until needed.
}

func (b *checkedBlock) hasPayer(payer protocol.Address) bool {
	if b.payers == nil {
		b.payers = make(map[protocol.Address]bool)
		for _, transfer := range b.Block.Body.Transfers {
			b.payers[transfer.GetSigner()] = true
		}
	}
	return b.payers[payer]
}

// getBaseLimit returns the time from a forward to the arrival of the last block that may lack it.
func (m *inclusionMonitor) getBaseLimit() time.Duration {
	return m.Parameters.BlockInterval + m.Parameters.LeaderTimeout/4
}

func (m *inclusionMonitor) startTerm(committee *protocol.Committee, isTakeover bool) {
	if isTakeover && max(m.peakDelay, m.lastPeakDelay) > 0 {
		m.lateCount = min(m.lateCount+1, maxLateTerms)
	}
	if m.isSaturated() {
		m.saturationEnd = m.Loop.Elapsed() + 2*m.Parameters.LeaderTimeout
	}
	m.peakRate, m.capacity = m.getShardRate(), proposer.EstimateQuorumRate(m.getRoot(), committee)
	m.termStart, m.periodStart, m.peakDelay, m.lastPeakDelay = m.Loop.Elapsed(), m.Loop.Elapsed(), 0, 0
}

func (m *inclusionMonitor) getShardRate() int {
	return int(m.getRoot().GetShardRate(m.shard) / rootchain.RateScale)
}

// observePredecessor takes the arrival of a predecessor's block. No wait before that is the leader's fault.
func (m *inclusionMonitor) observePredecessor(arrivalTime time.Duration) {
	m.blockedTime = max(m.blockedTime, arrivalTime)
}

// observeTakeover lets the successor drain the backlog of the failed term, like that of a root stall.
func (m *inclusionMonitor) observeTakeover() {
	m.blockedTime, m.drainEnd = m.Loop.Elapsed(), max(m.drainEnd, m.Loop.Elapsed()+2*m.Parameters.LeaderTimeout)
}

func (m *inclusionMonitor) addBlock(block ProposedBlock) {
	checked := &checkedBlock{ProposedBlock: block, paymentCount: proposer.CountPayments(block.Block.Body.Transfers), size: proposer.MeasureSize(block.Block)}
	for _, transfer := range block.Block.Body.Transfers {
		if proposer.IsHeavy(transfer) {
			checked.heavyWeight += transfer.GetWeight()
		}
	}
	m.recent = bounded.Append(m.recent, checked, maxRecentBlocks)
	if !block.Block.Header.Load.HasQueue(&m.Parameters) {
		m.emptyTime = block.ArrivalTime
	}
	// A pipeline that is nearly full is normal on slow hosts. Only a gap between blocks leaves a backlog, which takes up to three
	// times as long to drain.
	previousTime := m.recent[max(len(m.recent)-2, 0)].ArrivalTime
	if gap := block.ArrivalTime - previousTime; block.BlockedTime > previousTime && gap >= stallRounds*m.Parameters.RootInterval {
		m.blockedTime, m.drainEnd = block.BlockedTime, max(m.drainEnd, m.Loop.Elapsed()+3*gap)
	}
	isDraining := m.Loop.Elapsed() < m.drainEnd
	if block.IsSaturated || m.isNearCapacity() || isDraining && m.recent[len(m.recent)-1].paymentCount >= proposer.FullBlockPayments {
		m.saturationEnd = max(m.saturationEnd, m.Loop.Elapsed()+m.Parameters.LeaderTimeout/2)
	}
	if m.Loop.Elapsed()-m.periodStart < m.Parameters.LeaderTimeout {
		return
	}
	if m.peakDelay == 0 {
		m.lateCount = 0
	} else if m.lateCount > 1 && 4*m.peakDelay < m.getBaseLimit()<<(m.lateCount-1) {
		m.lateCount--
	}
	m.periodStart, m.peakDelay, m.lastPeakDelay, m.peakRate = m.Loop.Elapsed(), 0, m.peakDelay, max(m.peakRate, m.getShardRate())
}

// isLate takes the delay after which the latest block has passed over a transfer.
func (m *inclusionMonitor) isLate(delay time.Duration) bool {
	if m.blockedTime > 0 {
		delay = min(delay, m.recent[len(m.recent)-1].ArrivalTime-m.blockedTime)
	}
	if delay < m.getBaseLimit() {
		return false
	}
	m.peakDelay = max(m.peakDelay, delay)
	factor := 1 << max(m.lateCount-1, 0)
	if m.recent[len(m.recent)-1].paymentCount < proposer.FullBlockPayments {
		factor = min(factor, maxSpareFactor)
	} else if m.Loop.Elapsed()-m.termStart < m.Parameters.LeaderTimeout { // The leader drains the backlog of its predecessor.
		factor = max(factor, 2)
	}
	if slices.ContainsFunc(m.recent, func(b *checkedBlock) bool { return b.paymentCount >= proposer.SlowBlockPayments }) {
		factor = max(factor, slowBlockFactor)
	}
	if m.isSaturated() {
		factor = max(factor, saturationFactor)
	}
	return delay >= time.Duration(factor)*m.getBaseLimit()
}

func (m *inclusionMonitor) isSaturated() bool { return m.Loop.Elapsed() < m.saturationEnd }

// isNearCapacity cannot be faked without filling two thirds of the capacity.
func (m *inclusionMonitor) isNearCapacity() bool {
	size := 0
	for _, b := range m.recent[1:] {
		size += b.size
	}
	span := max(m.recent[len(m.recent)-1].ArrivalTime-m.recent[0].ArrivalTime, time.Duration(len(m.recent)-1)*proposer.GetShortInterval(&m.Parameters))
	return size >= maxRecentBlocks*proposer.FullBlockPayments/2 && 3*time.Duration(size)*time.Second >= 2*time.Duration(m.capacity)*span
}

// isServed reports whether a recent block has a transfer of payer, and keeps up two thirds of peakRate. The
// leader's queue limits the share of such a payer.
func (m *inclusionMonitor) isServed(payer protocol.Address) bool {
	minCount := max(int(time.Duration(m.peakRate)*proposer.GetShortInterval(&m.Parameters)/time.Second)*2/3, proposer.FullBlockPayments/2)
	return slices.ContainsFunc(m.recent[max(len(m.recent)-servedBlockCount, 0):], func(b *checkedBlock) bool { return b.paymentCount >= minCount && b.hasPayer(payer) })
}

// isBehindHeavy reports whether transfer is heavy, and the recent blocks have half of its weight in other heavy ones. A leader
// has those in only one uncertified block.
func (m *inclusionMonitor) isBehindHeavy(transfer *protocol.Transfer) bool {
	weight := 0
	for _, b := range m.recent {
		weight += b.heavyWeight
	}
	return proposer.IsHeavy(transfer) && 2*weight >= transfer.GetWeight()
}

// isQueued reports whether an honest leader's Queue can hold transfer behind others for longer than the limit of isLate.
// firstSendTime is 0 if transfer is unsent. Such a leader reports a queue in each block until it takes transfer, and that
// report delays the release of holds (S30). So one block without it ends the exemption, whatever later blocks claim.
func (m *inclusionMonitor) isQueued(transfer *protocol.Transfer, firstSendTime time.Duration) bool {
	if firstSendTime > 0 && m.emptyTime > firstSendTime+m.Parameters.LeaderTimeout { // That covers a hedge through a relay.
		return false
	}
	return m.isServed(transfer.GetSigner()) || m.isBehindHeavy(transfer) || m.getRoot().IsThrottled(m.shard)
}

// isPassedOver reports whether the state of each recent block admits transfer.
func (m *inclusionMonitor) isPassedOver(transfer *protocol.Transfer) bool {
	if transfer.IsDeposit() { // A block holds only MaxBlockDeposits.
		return false
	}
	excludesTransfer := func(b *checkedBlock) bool { return !m.isAdmissible(b.View, b.State, transfer) }
	return m.isAdmissible(m.getRoot(), m.recent[len(m.recent)-1].State, transfer) && !slices.ContainsFunc(m.recent, excludesTransfer)
}

// isAdmissible is false for a transfer that awaits undecided credits (S23), the replay table, a credit window or a slot move.
func (m *inclusionMonitor) isAdmissible(view *rootchain.State, state *ledger.State, transfer *protocol.Transfer) bool {
	if view.Slots.GetOwner(transfer.Payer) != m.shard || ledger.CheckFrozen(&view.Slots, transfer) != nil || state.GetTransferLimit(view.Timestamp) <= 0 {
		return false
	}
	// Each resend has a newer witness, which must not exempt the blocks before it.
	err := state.CheckAdmission(view, transfer)
	return err == nil || errors.Is(err, ledger.ErrWitnessAhead) && view != m.getRoot()
}
