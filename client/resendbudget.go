package client

import (
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxResendBurst is the number of resends that one group may make at once.
	maxResendBurst = 4096
	// resendsPerScan is the number of resends that a group gains in each scanInterval without any progress.
	resendsPerScan = 32
)

// resendKind selects the limits of a resendGroup.
type resendKind uint8

const (
	resendOrdinary resendKind = iota // Limited by the budget and the congestion window.
	resendQueued                     // Unsent, or refused by an overloaded committee. Limited by the window.
	resendProbe                      // Limited by the budget.
	resendLapsed                     // Limited by the budget.
)

// resendGroup separates the budgets, so that neither a stalled shard nor the transfers that are busy or
// unsettled because of it delay the resending of others.
type resendGroup struct {
	shard  protocol.ShardID
	status Status
	kind   resendKind
	payer  protocol.Address // Zero unless that payer is over its share.
}

// resendBudget limits resends to a low fixed rate plus the rate of proven progress. Otherwise the resends
// of a backlog grow with it, and overload the nodes that should drain it. It holds each group's resends
// that are not yet refunded.
type resendBudget map[resendGroup]int

func (s *submission) getResendGroup() resendGroup {
	group := resendGroup{shard: s.receipt.Shard, status: s.receipt.Status}
	if s.receipt.Reason == mempool.ReasonPayerOverShare.String() && !s.isLapsed {
		group.payer = s.Payer
	}
	switch {
	case s.isLapsed:
		group.kind = resendLapsed
	case s.isProbe:
		group.kind = resendProbe
	case s.attemptCount == 0 || s.isQueued:
		group.kind, group.status = resendQueued, StatusUnknown
	}
	return group
}

// reserveResends returns how many of count transfers group may resend now.
func (b resendBudget) reserveResends(group resendGroup, count int) int {
	count = min(count, maxResendBurst-b[group])
	b[group] += count
	return count
}

// recordProof refunds one resend of group. A proof for a transfer that was never refused also refunds a busy
// one, so that the backlog of a stall drains as soon as the shard admits transfers again.
func (b resendBudget) recordProof(group resendGroup) {
	b.refundResends(group, 1)
	if group.status == StatusUnknown {
		b.refundResends(resendGroup{shard: group.shard, status: StatusBusy}, 1)
	}
}

func (b resendBudget) refundResends(group resendGroup, count int) {
	if b[group] > count {
		b[group] -= count
	} else {
		delete(b, group)
	}
}
