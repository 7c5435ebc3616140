package audit

import (
	"fmt"
	"sync/atomic"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// accumulator builds a Report from the chunks of the states at heads, in the order of client.DownloadState.
type accumulator struct {
	heads    *client.Heads
	accounts *AccountIndex // May be nil.
	owners   *protocol.SlotTable
	shards   []shardSums
	report   Report
}

// shardSums is the part of an accumulator that only one shard's chunks write.
type shardSums struct {
	reader                           client.ChunkReader
	accountCount, copiedAccountCount uint64
	pendingCredits                   protocol.Amount
	balances                         amountSum
	holdCount                        uint64
	heldFunds, heldSums              protocol.Amount // By the records of the holds, and by those of their payers' sums.
}

// amountSum detects overflow, because a balance that wrapped below zero would wrap the sum back to the supply.
type amountSum struct {
	total         protocol.Amount
	hasOverflowed bool
}

func (s *amountSum) addAmount(amount protocol.Amount) {
	s.hasOverflowed = s.hasOverflowed || amount > protocol.MaxAmount-s.total
	s.total += amount
}

func newAccumulator(heads *client.Heads, genesis *protocol.Genesis, accounts *AccountIndex) *accumulator {
	a := &accumulator{heads: heads, accounts: accounts, report: Report{
		RootHeight: heads.RootHeight, AsOf: heads.Timestamp.Time(), Epoch: heads.Epoch, Supply: genesis.Supply,
	}}
	a.owners, a.report.MovedSlots = genesis.Parameters.NewGenesisSlotTable(), map[protocol.Slot]protocol.ShardID{}
	if accounts != nil {
		a.report.Balances = make([]protocol.Amount, len(accounts.addresses))
	}
	for _, header := range heads.Headers {
		a.report.Heights = append(a.report.Heights, header.Height)
		a.report.FeeSum += header.Fees
	}
	a.report.Treasury = genesis.ComputeTreasury(heads.Headers)
	a.shards = make([]shardSums, len(heads.Headers))
	return a
}

// addChunk may run concurrently for different shards.
func (a *accumulator) addChunk(shard protocol.ShardID, chunk *client.StateChunk) error {
	sums := a.shards[shard] // A copy, because adjacent elements share cache lines.
	if shard == a.heads.GetSlotAuthority() {
		for slot, owner := range sums.reader.ReadOwners(chunk) {
			if owner != a.owners[slot] {
				a.owners[slot], a.report.MovedSlots[slot] = owner, owner
			}
		}
	}
	for key, balance := range sums.reader.ReadAccounts(chunk) {
		if a.owners[key.Slot()] != shard {
			sums.copiedAccountCount++
			continue
		}
		sums.accountCount++
		a.addBalance(&sums, key, balance)
	}
	for record := range sums.reader.ReadRecords(chunk, protocol.TableHolds) {
		if a.owners[protocol.GetRecordSlot(record)] == shard {
			sums.addHold(protocol.GetHoldKey(record), protocol.ParseHoldRecord(record))
		}
	}
	for credit := range chunk.Credits() {
		// An outbox also holds applied credits, until the source learns the destination's cursor.
		if credit.Position >= a.heads.Headers[credit.Destination].Cursors[shard] {
			sums.pendingCredits += credit.Amount
			a.addBalance(&sums, credit.Payee.AccountKey(), credit.Amount)
		}
	}
	a.shards[shard] = sums
	return nil
}

func (s *shardSums) addHold(key protocol.HoldKey, record protocol.HoldRecord) {
	if key.IsSum() {
		s.heldSums += record.Remaining
	} else if record.IsOpen() {
		s.holdCount, s.heldFunds = s.holdCount+1, s.heldFunds+record.GetHeldAmount()
	}
}

func (a *accumulator) addBalance(sums *shardSums, key protocol.AccountKey, amount protocol.Amount) {
	sums.balances.addAmount(amount)
	if a.accounts == nil {
		return
	}
	if index, found := a.accounts.findIndex(key); found {
		atomic.AddUint64((*uint64)(&a.report.Balances[index]), uint64(amount))
	}
}

func (a *accumulator) finishReport() (*Report, error) {
	report, balances := a.report, amountSum{total: a.report.Treasury}
	for shard, sums := range a.shards {
		if sums.heldFunds != sums.heldSums {
			return nil, fmt.Errorf("the holds of shard %d at root height %d total %d, but their payers reserve %d", shard, report.RootHeight, sums.heldFunds, sums.heldSums)
		}
		report.HoldCount, report.HeldSum = report.HoldCount+sums.holdCount, report.HeldSum+sums.heldFunds
		balances.addAmount(sums.balances.total)
		if balances.hasOverflowed || sums.balances.hasOverflowed {
			return nil, fmt.Errorf("sum of the balances at root height %d: %w", report.RootHeight, protocol.ErrAmountOverflow)
		}
		report.AccountCount += sums.accountCount
		report.CopiedAccountCount += sums.copiedAccountCount
		report.PendingCreditSum += sums.pendingCredits
	}
	report.BalanceSum = balances.total
	return &report, nil
}
