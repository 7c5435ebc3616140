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
)

// ProposedBlock is a valid block that this node has executed.
type ProposedBlock struct {
	State *ledger.State
	// Block and View, the root state at its RootHeight, are nil if the node has only the state.
	Block       *protocol.ShardBlock
	View        *rootchain.State
	ArrivalTime time.Duration // Before the execution, so that a slow member does not blame the leader.
}

// inclusionMonitor decides whether blocks serve a member's forwards late (L3). It believes only blocks, so a refusal
// is no excuse. An overloaded shard is late under every leader, so the limit doubles with each consecutive late term
// after the first, and falls again while service is faster.
type inclusionMonitor struct {
	*environment
	shard  protocol.ShardID
	recent []*checkedBlock // Oldest first.

	termStart  time.Duration
	minPayload int // The payments in a block by which the leader keeps up two thirds of the rate before its term.
	lateCount  int // Of consecutive terms.
	// peakDelay is the longest wait since periodStart, and lastPeakDelay that in the period before.
	peakDelay, lastPeakDelay, periodStart time.Duration
}

type checkedBlock struct {
	ProposedBlock
	paymentCount int
	payers       map[protocol.Address]bool // Nil until needed.
}

func (b *checkedBlock) hasPayer(payer protocol.Address) bool {
	if b.payers == nil {
		b.payers = make(map[protocol.Address]bool)
		for _, transfer := range b.Block.Body.Transfers {
			b.payers[transfer.Payer] = true
		}
	}
	return b.payers[payer]
}

// getBaseLimit returns the time from a forward to the arrival of the last block that may lack it.
func (m *inclusionMonitor) getBaseLimit() time.Duration {
	return m.Parameters.BlockInterval + m.Parameters.LeaderTimeout/4
}

func (m *inclusionMonitor) startTerm(isTakeover bool) {
	if isTakeover && max(m.peakDelay, m.lastPeakDelay) > 0 {
		m.lateCount = min(m.lateCount+1, maxLateTerms)
	}
	provenCount := time.Duration(m.getRoot().GetShardRate(m.shard)/rootchain.RateScale) * proposer.GetShortInterval(&m.Parameters) / time.Second
	m.minPayload = max(int(provenCount)*2/3, proposer.FullBlockPayments/2)
	m.termStart, m.periodStart, m.peakDelay, m.lastPeakDelay = m.Loop.Elapsed(), m.Loop.Elapsed(), 0, 0
}

func (m *inclusionMonitor) addBlock(block ProposedBlock) {
	m.recent = bounded.Append(m.recent, &checkedBlock{ProposedBlock: block, paymentCount: proposer.CountPayments(block.Block.Body.Transfers)}, maxRecentBlocks)
	if m.Loop.Elapsed()-m.periodStart < m.Parameters.LeaderTimeout {
		return
	}
	if m.peakDelay == 0 {
		m.lateCount = 0
	} else if m.lateCount > 1 && 4*m.peakDelay < m.getBaseLimit()<<(m.lateCount-1) {
		m.lateCount--
	}
	m.periodStart, m.peakDelay, m.lastPeakDelay = m.Loop.Elapsed(), 0, m.peakDelay
}

// isLate takes a delay of at least the base limit, after which the latest block has passed over a transfer.
func (m *inclusionMonitor) isLate(delay time.Duration) bool {
	m.peakDelay = max(m.peakDelay, delay)
	factor := 1 << max(m.lateCount-1, 0)
	if m.recent[len(m.recent)-1].paymentCount < proposer.FullBlockPayments {
		factor = min(factor, maxSpareFactor)
	} else if m.Loop.Elapsed()-m.termStart < m.Parameters.LeaderTimeout { // The leader drains the backlog of its predecessor.
		factor = max(factor, 2)
	}
	return delay >= time.Duration(factor)*m.getBaseLimit()
}

// isPassedOver reports whether each recent block could have held transfer. A payer's backlog is excused while large
// blocks serve that payer, because the leader's queue limits its share.
func (m *inclusionMonitor) isPassedOver(transfer *protocol.Transfer) bool {
	if transfer.IsDeposit() { // A block holds only MaxBlockDeposits.
		return false
	}
	servesPayer := func(b *checkedBlock) bool { return b.paymentCount >= m.minPayload && b.hasPayer(transfer.Payer) }
	excludesTransfer := func(b *checkedBlock) bool { return !m.isAdmissible(b.View, b.State, transfer) }
	return !slices.ContainsFunc(m.recent[max(len(m.recent)-servedBlockCount, 0):], servesPayer) && !m.getRoot().IsThrottled(m.shard) &&
		m.isAdmissible(m.getRoot(), m.recent[len(m.recent)-1].State, transfer) && !slices.ContainsFunc(m.recent, excludesTransfer)
}

// isAdmissible is false for a transfer that awaits undecided credits (S23), the replay table, a credit window or a slot move.
func (m *inclusionMonitor) isAdmissible(view *rootchain.State, state *ledger.State, transfer *protocol.Transfer) bool {
	if view.Slots.GetOwner(transfer.Payer) != m.shard || ledger.CheckFrozen(&view.Slots, transfer) != nil || state.GetTransferLimit(view.Timestamp) <= 0 {
		return false
	}
	// Each resend has a newer witness, which must not excuse the blocks before it.
	err := state.CheckAdmission(view, transfer)
	return err == nil || errors.Is(err, ledger.ErrWitnessAhead) && view != m.getRoot()
}
