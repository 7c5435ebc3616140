package rootchain

import "github.com/salvora/salvora/protocol"

// ListPendingPayouts returns what a network that stops at s owes apart from the registry and RewardPool: the
// queued payouts, and a refund of each unclaimed deposit.
func (s *State) ListPendingPayouts() (payouts []protocol.Payment) {
	for _, record := range s.Shards {
		funds := record.funds
		for len(funds.deposits) > 0 {
			funds.refundOldestDeposit()
		}
		payouts = append(payouts, funds.payouts...)
	}
	return payouts
}
