package audit

import (
	"fmt"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// accumulator builds a Report from the chunks of the states at heads, in the order of client.DownloadState.
type accumulator struct {
	heads         *client.Heads
	accounts      *AccountIndex // May be nil.
	balances      client.ChunkReader
	owners        *protocol.SlotTable
	report        Report
	hasOverflowed bool
}

func newAccumulator(heads *client.Heads, genesis *protocol.Genesis, accounts *AccountIndex) *accumulator {
	a := &accumulator{heads: heads, accounts: accounts, report: Report{RootHeight: heads.RootHeight, Epoch: heads.Epoch, Supply: genesis.Supply}}
	a.owners, a.report.MovedSlots = protocol.NewSlotTable(len(heads.Headers)), map[protocol.Slot]protocol.ShardID{}
	if accounts != nil {
		a.report.Balances = make([]protocol.Amount, len(accounts.addresses))
	}
	for _, header := range heads.Headers {
		a.report.Heights = append(a.report.Heights, header.Height)
		a.report.FeeSum += header.Fees
	}
	a.report.Treasury = genesis.ComputeTreasury(heads.Headers)
	a.addToSum(a.report.Treasury)
	return a
}

func (a *accumulator) addChunk(shard protocol.ShardID, chunk *client.StateChunk) error {
	if shard == a.heads.GetSlotAuthority() {
		for slot, owner := range a.balances.ReadOwners(chunk) {
			if owner != a.owners[slot] {
				a.owners[slot], a.report.MovedSlots[slot] = owner, owner
			}
		}
	}
	for hash, balance := range a.balances.ReadAccounts(chunk) {
		if a.owners[protocol.GetHashSlot(hash)] != shard {
			a.report.CopiedAccountCount++
			continue
		}
		a.report.AccountCount++
		a.addBalance(hash, balance)
	}
	for credit := range chunk.Credits() {
		// An outbox also holds applied credits, until the source learns the destination's cursor.
		if credit.Position >= a.heads.Headers[credit.Destination].Cursors[shard] {
			a.report.PendingCreditSum += credit.Amount
			a.addBalance(credit.Payee.Hash(), credit.Amount)
		}
	}
	return nil
}

func (a *accumulator) addBalance(addressHash protocol.Hash, amount protocol.Amount) {
	a.addToSum(amount)
	if a.accounts == nil {
		return
	}
	if index, found := a.accounts.findIndex(addressHash); found {
		a.report.Balances[index] += amount
	}
}

// addToSum detects overflow, because a balance that wrapped below zero would wrap the sum back to the supply.
func (a *accumulator) addToSum(amount protocol.Amount) {
	a.hasOverflowed = a.hasOverflowed || amount > protocol.MaxAmount-a.report.BalanceSum
	a.report.BalanceSum += amount
}

func (a *accumulator) finishReport() (*Report, error) {
	if a.hasOverflowed {
		return nil, fmt.Errorf("sum of the balances at root height %d: %w", a.report.RootHeight, protocol.ErrAmountOverflow)
	}
	return &a.report, nil
}
