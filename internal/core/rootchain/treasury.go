package rootchain

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// DepositEpochs is the number of whole epochs after which an unclaimed deposit is refunded.
	DepositEpochs = 4
	// maxShardDeposits bounds a shard's unclaimed deposits. The oldest is refunded to admit another.
	maxShardDeposits = 256
	// targetQueuedPayouts is the queue length from which closing blocks defer a shard's payouts.
	targetQueuedPayouts = 8 * protocol.MaxBlockPayouts
	// maxQueuedPayouts also leaves capacity for refunds. A valid shard block applies far more than it causes.
	maxQueuedPayouts = 2 * targetQueuedPayouts
)

// deposit is a bond that its payer has not yet claimed with a join.
type deposit struct {
	payer  protocol.Address
	epoch  protocol.Epoch
	amount protocol.Amount // The bond when it was paid.
}

// Code implements codec.Value.
func (d *deposit) Code(c *codec.Codec) {
	d.payer.Code(c)
	codec.Uint(c, &d.epoch)
	codec.Uint(c, &d.amount)
}

// shardFunds is the part of the treasury that belongs to one shard's accounts. Its slices are shared
// and never modified.
type shardFunds struct {
	deposits []deposit          // Oldest first.
	payouts  []protocol.Payment // From the PayoutCursor of the shard's head.
}

// Code implements codec.Value.
func (f *shardFunds) Code(c *codec.Codec) {
	codec.List(c, &f.deposits, maxShardDeposits)
	codec.List(c, &f.payouts, maxQueuedPayouts)
}

func (f *shardFunds) findDeposit(payer protocol.Address) (index int, exists bool) {
	index = slices.IndexFunc(f.deposits, func(d deposit) bool { return d.payer == payer })
	return index, index >= 0
}

func (f *shardFunds) removeDeposit(index int) {
	f.deposits = slices.Concat(f.deposits[:index], f.deposits[index+1:])
}

func (f *shardFunds) refundOldestDeposit() {
	f.payouts = append(slices.Clip(f.payouts), protocol.Payment{Payee: f.deposits[0].payer, Amount: f.deposits[0].amount})
	f.removeDeposit(0)
}

// IsAcceptingDeposits implements ledger.RootView. A retiring shard refuses them well before its table overflows: each early
// refund pins its slot, so a payer that deposits the refunds again could prevent the retirement.
func (s *State) IsAcceptingDeposits(shard protocol.ShardID) bool {
	return int(shard) < s.CountDestinations() || len(s.Shards[shard].funds.deposits) < maxShardDeposits/2
}

// checkTreasuryFlow requires that header applies a prefix of the queued payouts, so each applies once.
func checkTreasuryFlow(record *ShardRecord, header *protocol.ShardHeader) error {
	flow, parent, queued := &header.Treasury, &record.Head.Treasury, record.funds.payouts
	appliedCount := flow.PayoutCursor - parent.PayoutCursor
	if appliedCount > protocol.Position(len(queued)) {
		return fmt.Errorf("payout cursor moves from %d to %d with %d payouts queued", parent.PayoutCursor, flow.PayoutCursor, len(queued))
	}
	if limit := min(protocol.MaxBlockDeposits, maxQueuedPayouts-len(queued[appliedCount:])); len(flow.Depositors) > limit {
		return fmt.Errorf("deposit count %d exceeds the limit of %d", len(flow.Depositors), limit)
	}
	return flow.CheckMatch(parent.AddBlock(flow.Depositors, header.Rules.Bond, queued[:appliedCount]))
}

// recordTreasuryFlow takes the fees and deposits of record.Head, and removes the payouts that it applied.
func recordTreasuryFlow(s *State, record *ShardRecord, parent *protocol.ShardHeader) {
	flow, funds := &record.Head.Treasury, &record.funds
	s.RewardPool += record.Head.Fees - parent.Fees
	if appliedCount := flow.PayoutCursor - parent.Treasury.PayoutCursor; appliedCount > 0 {
		funds.payouts = slices.Concat(funds.payouts[appliedCount:])
	}
	for _, payer := range flow.Depositors {
		funds.addDeposits(deposit{payer, s.Epoch, record.Head.Rules.Bond})
	}
}

func (f *shardFunds) addDeposits(added ...deposit) {
	f.deposits = slices.Concat(f.deposits, added)
	slices.SortStableFunc(f.deposits, func(a, b deposit) int { return cmp.Compare(a.epoch, b.epoch) })
	for len(f.deposits) > maxShardDeposits {
		f.refundOldestDeposit()
	}
}

// moveDeposits files the unclaimed deposits of a completed move under its destination. If they pinned their slots, one
// deposit in each few epochs would keep a shard from retiring.
func moveDeposits(t *transition, move *protocol.SlotMove) {
	var moved, remaining []deposit
	for _, unclaimed := range t.state.Shards[move.Source].funds.deposits {
		if move.HasSlot(unclaimed.payer.Slot()) {
			moved = append(moved, unclaimed)
		} else {
			remaining = append(remaining, unclaimed)
		}
	}
	if len(moved) > 0 {
		t.editRecord(move.Source).funds.deposits = remaining
		t.editRecord(move.Destination).funds.addDeposits(moved...)
	}
}

// settleTreasury runs in the closing block of s.Epoch, once the registry and every record are copied.
func settleTreasury(s *State) {
	for id := range s.Validators {
		settleBond(s, &s.Validators[id])
	}
	distributeRewards(s)
	queuePayouts(s)
}

// settleBond forfeits the bond of a banned validator, seated or not, and returns an unlocked one, less its forfeit.
func settleBond(s *State, validator *Validator) {
	switch m := &validator.Membership; {
	case validator.Penalty.IsBanned:
		s.RewardPool, m.Bond = s.RewardPool+m.Bond, 0
	case isBondUnlocked(s, m, s.Epoch+1):
		forfeit := validator.Penalty.ComputeForfeit(m.Bond)
		s.RewardPool, m.Owed, m.Bond = s.RewardPool+forfeit, m.Owed+m.Bond-forfeit, 0
		// No bond pays for the size of the addresses any longer, but peers dial PeerAddress to copy the archive (S16).
		if validator.APIURL = ""; !mayHoldArchive(s, m) {
			validator.PeerAddress = ""
		}
	}
}

// distributeRewards divides the pool among the members of the closing epoch by work share. Capacity rests
// on leaders' reports, so paying for it would reward false ones. The remainder stays in the pool.
func distributeRewards(s *State) {
	shares, totalShare := make([]uint64, len(s.Validators)), uint64(0)
	for _, committee := range s.Assignment.Shards {
		for _, id := range committee.Members {
			shares[id] = uint64(s.Validators[id].WorkShare)
			totalShare += shares[id]
		}
	}
	pool := uint64(s.RewardPool)
	for id, share := range shares {
		high, low := bits.Mul64(pool, share)
		reward, _ := bits.Div64(high, low, max(totalShare, 1))
		s.Validators[id].Membership.Owed += protocol.Amount(reward)
		s.Validators[id].Membership.Earned += protocol.Amount(reward)
		s.RewardPool -= protocol.Amount(reward)
	}
}

// queuePayouts passes owed amounts and expired deposits to the payees' shards. What a stalled shard's
// queue cannot take waits for a later epoch, as does a payout that would abort the move of its slot.
func queuePayouts(s *State) {
	for _, record := range s.Shards {
		funds := &record.funds
		for len(funds.deposits) > 0 && funds.deposits[0].epoch+DepositEpochs <= s.Epoch && len(funds.payouts) < targetQueuedPayouts &&
			!s.Slots.IsMoving(funds.deposits[0].payer.Slot()) {
			funds.refundOldestDeposit()
		}
		funds.payouts = slices.Clip(funds.payouts)
	}
	for id := range s.Validators {
		validator := &s.Validators[id]
		if validator.Membership.Owed == 0 || s.Slots.IsMoving(validator.GetOwner().Slot()) {
			continue
		}
		if funds := &s.Shards[s.Slots.GetOwner(validator.GetOwner())].funds; len(funds.payouts) < targetQueuedPayouts {
			funds.payouts = append(funds.payouts, protocol.Payment{Payee: validator.GetOwner(), Amount: validator.Membership.Owed})
			validator.Membership.Owed = 0
		}
	}
}
