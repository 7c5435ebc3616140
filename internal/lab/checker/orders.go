package checker

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
)

// order holds the calls of all clients for one payer and idempotency key. Those clients choose the anchors, so the
// history has no send record for its transfers.
type order struct {
	key   transferKey
	calls []*Record
}

// computeOrderID repeats docs/protocol.md.
func computeOrderID(name string) string {
	hash := sha256.Sum256([]byte("salvora order:" + name))
	return hex.EncodeToString(hash[:16])
}

func (m *model) addOrderCall(call *Record) {
	m.convertPayments(call.To, call.Amount, call.MorePayments) // The replay needs the payees' accounts.
	key := transferKey{m.loadAccount(call.From).address, computeOrderID(call.Name)}
	if m.orderByKey[key] == nil {
		m.orderByKey[key] = &order{key: key}
		m.orders = append(m.orders, m.orderByKey[key])
	}
	m.orderByKey[key].calls = append(m.orderByKey[key].calls, call)
}

// hasPayments reports whether transfer pays exactly what call has ordered.
func (m *model) hasPayments(transfer *Transfer, call *Record) bool {
	return transfer.Hold == nil && slices.Equal(transfer.Payments, m.convertPayments(call.To, call.Amount, call.MorePayments))
}

// findFirstCall returns the earliest call that may have signed transfer, or nil.
func (m *model) findFirstCall(transfer *Transfer) (first *Record) {
	if ordered := m.orderByKey[transferKey{transfer.Payer, transfer.ID}]; ordered != nil {
		for _, call := range ordered.calls {
			if m.hasPayments(transfer, call) && (first == nil || call.StartMicros < first.StartMicros) {
				first = call
			}
		}
	}
	return first
}

// checkOrders requires that each call with an outcome returns the first execution of its key; the replay reports a second
// one. It adds each executed order to h.submissions, as a transfer that its first call has sent, for the checks of those.
func checkOrders(h *history, m *model, report *Report) {
	for _, ordered := range m.orders {
		executed, statuses := m.executionByKey[ordered.key], []provenStatus(nil)
		for _, call := range ordered.calls {
			if !isOutcome(call.Status) {
				continue
			}
			report.OrderOutcomeCount++
			if contradiction := compareOrderOutcome(m, call, executed); contradiction != "" {
				report.addViolation(Idempotency, "order %q of account %d was %s at client %d, but %s", call.Name, call.From, call.Status, call.Client, contradiction)
			} else if call.Status != statusConflict {
				statuses = append(statuses, provenStatus{call.Status, call.TimeMicros, executed.block.Shard, executed.block.Height, call.SettledRootHeight})
			}
		}
		if executed == nil {
			continue
		}
		if first := m.findFirstCall(executed.Transfer); first != nil {
			report.OrderCount++
			slices.SortFunc(statuses, func(a, b provenStatus) int { return cmp.Compare(a.TimeMicros, b.TimeMicros) })
			h.submissions = append(h.submissions, &submission{
				Row: first.Row, TimeMicros: first.StartMicros, ID: executed.ID, ValidUntilMillis: executed.ValidUntilMillis,
				From: first.From, To: first.To, Amount: first.Amount, MorePayments: first.MorePayments, statuses: statuses,
			})
		}
	}
}

func compareOrderOutcome(m *model, call *Record, executed *execution) (contradiction string) {
	switch {
	case call.Status == statusExpired:
		return "an order does not expire: another call can still pay it"
	case executed == nil:
		return "no final block holds its key"
	case call.Status == statusConflict && m.hasPayments(executed.Transfer, call):
		return fmt.Sprintf("%v holds the same payments", executed.block)
	case call.Status != statusConflict && !m.hasPayments(executed.Transfer, call):
		return fmt.Sprintf("%v holds other payments with its key", executed.block)
	case call.Status != statusConflict && executed.IsCommitted == (call.Status == statusRejected):
		return fmt.Sprintf("%v records the opposite result", executed.block)
	case call.DebitIndex != executed.DebitIndex || call.ValidUntilMillis != executed.ValidUntilMillis:
		return fmt.Sprintf("the call returned debit %d, valid until %d, and the first execution is debit %d, valid until %d",
			call.DebitIndex, call.ValidUntilMillis, executed.DebitIndex, executed.ValidUntilMillis)
	}
	return ""
}
