package payout

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// maxPayeeReads bounds the concurrent lookups of one shard's payees.
const maxPayeeReads = 64

// schedule has a queue for each shard of the open rows' payees, so that a stalled committee delays only its own rows.
type schedule struct {
	queues []*queue
	// prices are those that each transfer may cost.
	prices protocol.RuleSet
}

// queue orders rows so that a new payee costs one account price at most.
type queue struct {
	// isCreating is by the largest row of each payee that is new and has a row below the account price. Any other row costs the fee.
	isCreating map[int]bool
	// first holds those of them whose payee has more rows, and the paid rows of new payees. They settle before the rest is signed.
	first, rest []int
	// rows holds the open ones. It is empty after a failed lookup, which is lookupErr.
	rows      []int
	lookupErr error
}

func (q *queue) getCharge(index int, row Row, prices protocol.RuleSet) protocol.Amount {
	if q.isCreating[index] && row.Amount < prices.AccountPrice {
		return prices.Fee + prices.AccountPrice
	}
	return prices.Fee
}

// prepareSchedule also checks the cost, with that of next and of any marker that must follow it. next may be nil.
func (r *run) prepareSchedule(ctx context.Context, next *marker) error {
	if r.schedule == nil {
		r.schedule = r.newSchedule(ctx)
	}
	if len(r.plan.openRows) > 0 && !slices.ContainsFunc(r.schedule.queues, func(q *queue) bool { return q.lookupErr == nil }) {
		return r.schedule.queues[0].lookupErr
	}
	markerCount := 0
	if next != nil {
		if markerCount = 1; next.paidCount == 0 {
			markerCount = 2
		}
	}
	// A transfer that allows the prices of a scheduled upgrade stays valid across it. The limit need cover only the current ones.
	if r.schedule.prices = r.Ledger.GetPriceLimits(); r.checkCharge(r.schedule.prices, markerCount) != nil {
		r.schedule.prices = r.Ledger.GetRules()
	}
	if err := r.checkCharge(r.schedule.prices, markerCount); err != nil {
		return err
	}
	return r.checkBalance(r.Ledger.GetRules(), markerCount)
}

func (r *run) newSchedule(ctx context.Context) *schedule {
	rowsByShard := make(map[protocol.ShardID][]int)
	for _, index := range r.plan.openRows {
		shard := r.Ledger.GetShard(r.plan.rows[index].Payee)
		rowsByShard[shard] = append(rowsByShard[shard], index)
	}
	paidRows := make(map[protocol.Address]int)
	for row, paid := range r.plan.payments {
		if paid != nil && paid.recorded == nil {
			paidRows[paid.Payee] = row
		}
	}
	s := &schedule{queues: make([]*queue, len(rowsByShard))}
	var lookups sync.WaitGroup
	for index, shard := range slices.Sorted(maps.Keys(rowsByShard)) {
		lookups.Go(func() { s.queues[index] = r.newQueue(ctx, rowsByShard[shard], paidRows) })
	}
	lookups.Wait()
	return s
}

func (r *run) newQueue(ctx context.Context, rows []int, paidRows map[protocol.Address]int) *queue {
	prices, rowsByPayee := r.Ledger.GetPriceLimits(), make(map[protocol.Address][]int)
	var payees []protocol.Address
	for _, index := range rows {
		if payee := r.plan.rows[index].Payee; prices.AccountPrice > 0 {
			if rowsByPayee[payee] == nil {
				payees = append(payees, payee)
			}
			rowsByPayee[payee] = append(rowsByPayee[payee], index)
		}
	}
	compareAmounts := func(a, b int) int { // All runs must select the same row, in whichever order they have the lines.
		return cmp.Or(cmp.Compare(r.plan.rows[a].Amount, r.plan.rows[b].Amount), bytes.Compare(r.plan.ids[a].row[:], r.plan.ids[b].row[:]))
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxPayeeReads)
	isNew := make([]bool, len(payees))
	for index, payee := range payees {
		reads.Go(func() error {
			ctx, cancel := r.applyTimeout(ctx)
			defer cancel()
			charge, err := r.Ledger.GetRequiredCharge(ctx, r.plan.rows[slices.MinFunc(rowsByPayee[payee], compareAmounts)].Payment)
			isNew[index] = charge > prices.Fee
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return &queue{lookupErr: fmt.Errorf("look up the payees: %w", err)}
	}
	q := &queue{isCreating: make(map[int]bool), rows: rows}
	for index, payee := range payees {
		if row, isPaid := paidRows[payee]; isNew[index] && isPaid { // Its credit creates the account, and has yet to settle.
			q.first = append(q.first, row)
		} else if isNew[index] {
			row := slices.MaxFunc(rowsByPayee[payee], compareAmounts)
			if q.isCreating[row] = true; len(rowsByPayee[payee]) > 1 {
				q.first = append(q.first, row)
			}
		}
	}
	q.rest = slices.DeleteFunc(slices.Clone(rows), func(row int) bool { return q.isCreating[row] && len(rowsByPayee[r.plan.rows[row].Payee]) > 1 })
	return q
}

// sumCharges returns what the open rows and markerCount markers cost at prices, and the part of it that is fees.
func (r *run) sumCharges(prices protocol.RuleSet, markerCount int) (charge, fees protocol.Amount) {
	for range len(r.plan.openRows) + markerCount {
		fees = addSaturating(fees, prices.Fee)
	}
	charge = fees
	for _, q := range r.schedule.queues {
		for index := range q.isCreating {
			charge = addSaturating(charge, q.getCharge(index, r.plan.rows[index], prices)-prices.Fee)
		}
	}
	return charge, fees
}

// sumEarlierCharges bounds what the lineage's debits have cost, with those of other lineages for the file's rows.
func (r *run) sumEarlierCharges() protocol.Amount {
	charge, rowTags := r.lineage.charge, make(map[rowTag]bool, len(r.plan.ids))
	for _, id := range r.plan.ids {
		rowTags[id.row] = true
	}
	for _, debit := range r.history.rowDebits {
		if rowTags[decodeRowID(debit.Transfer.ID).row] && r.history.getOwner(debit.Index).id != r.lineage.id {
			charge = addSaturating(charge, debit.Transfer.MaxCharge)
		}
	}
	return charge
}

func (r *run) checkCharge(prices protocol.RuleSet, markerCount int) error {
	charge, fees := r.sumCharges(prices, markerCount)
	earlier := r.sumEarlierCharges()
	if required, limit := addSaturating(earlier, charge), *cmp.Or(r.MaxCharge, new(addSaturating(earlier, fees))); required > limit {
		return fmt.Errorf("this run sent nothing: %w", &client.ChargeError{Required: required, Limit: limit})
	}
	return nil
}

func (r *run) checkBalance(prices protocol.RuleSet, markerCount int) error {
	convertAmount := func(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }
	charge, _ := r.sumCharges(prices, markerCount)
	cost := convertAmount(charge)
	for _, index := range r.plan.openRows {
		cost.Add(cost, convertAmount(r.plan.rows[index].Amount))
	}
	parameters := protocol.Parameters{AccountPrice: prices.AccountPrice}
	if spendable := parameters.GetSpendableAmount(r.balance.Amount); cost.Cmp(convertAmount(spendable)) > 0 {
		return fmt.Errorf("insufficient funds: %d unpaid rows cost %d with fees, and the payer can spend %d", len(r.plan.openRows), cost, spendable)
	}
	return nil
}
