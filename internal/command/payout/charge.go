package payout

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// maxPayeeReads bounds the concurrent lookups of payees.
const maxPayeeReads = 64

// schedule orders the open rows so that a new payee costs one account price at most.
type schedule struct {
	// charges is by the largest row of each payee that is new and has a row below the account price. Any other row costs the fee.
	charges map[int]protocol.Amount
	// first holds those of them whose payee has more rows, and the paid rows of new payees. They settle before the rest is signed.
	first, rest []int
}

func (r *run) newSchedule(ctx context.Context) (*schedule, error) {
	rowsByPayee := make(map[protocol.Address][]int)
	var payees []protocol.Address
	for _, index := range r.plan.openRows {
		if payee := r.plan.rows[index].Payee; r.Parameters.AccountPrice > 0 {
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
	isNew, charges := make([]bool, len(payees)), make([]protocol.Amount, len(payees))
	for index, payee := range payees {
		reads.Go(func() (err error) {
			ctx, cancel := r.applyTimeout(ctx)
			defer cancel()
			charges[index], err = r.Ledger.GetRequiredCharge(ctx, r.plan.rows[slices.MinFunc(rowsByPayee[payee], compareAmounts)].Payment)
			if isNew[index] = charges[index] > r.Parameters.Fee; isNew[index] && len(rowsByPayee[payee]) > 1 {
				charges[index], err = r.Ledger.GetRequiredCharge(ctx, r.plan.rows[slices.MaxFunc(rowsByPayee[payee], compareAmounts)].Payment)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, fmt.Errorf("look up the payees: %w", err)
	}
	s := &schedule{charges: make(map[int]protocol.Amount)}
	paidRows := make(map[protocol.Address]int)
	for row, paid := range r.plan.payments {
		if paid != nil && paid.recorded == nil {
			paidRows[paid.Payee] = row
		}
	}
	for index, payee := range payees {
		if row, isPaid := paidRows[payee]; isNew[index] && isPaid { // Its credit creates the account, and has yet to settle.
			s.first = append(s.first, row)
		} else if isNew[index] {
			row := slices.MaxFunc(rowsByPayee[payee], compareAmounts)
			if s.charges[row] = charges[index]; len(rowsByPayee[payee]) > 1 {
				s.first = append(s.first, row)
			}
		}
	}
	s.rest = slices.DeleteFunc(slices.Clone(r.plan.openRows), func(row int) bool {
		_, isLargest := s.charges[row]
		return isLargest && len(rowsByPayee[r.plan.rows[row].Payee]) > 1
	})
	return s, nil
}

// checkCost fails unless the limit covers the charges, and balance also covers the amounts.
func (r *run) checkCost(s *schedule, balance client.Balance) error {
	convertAmount := func(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }
	cost, required, fees := new(big.Int), r.plan.earlierCharge, r.plan.earlierCharge
	for _, index := range r.plan.openRows {
		charge := max(s.charges[index], r.Parameters.Fee)
		cost.Add(cost, convertAmount(r.plan.rows[index].Amount)).Add(cost, convertAmount(charge))
		required, fees = addSaturating(required, charge), addSaturating(fees, r.Parameters.Fee)
	}
	if limit := *cmp.Or(r.MaxCharge, &fees); required > limit {
		return fmt.Errorf("this run sent nothing: %w", &client.ChargeError{Required: required, Limit: limit})
	}
	if spendable := r.Parameters.GetSpendableAmount(balance.Amount); cost.Cmp(convertAmount(spendable)) > 0 {
		return fmt.Errorf("insufficient funds: %d unpaid rows cost %d with fees, and the payer can spend %d", len(r.plan.openRows), cost, spendable)
	}
	return nil
}
