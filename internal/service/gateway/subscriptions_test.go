package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestBlockNotifiesOnlyTheFeedsOfItsAccounts(t *testing.T) {
	payer, payee, rewarded, idle := protocol.Address{1}, protocol.Address{2}, protocol.Address{3}, protocol.Address{4}
	transfer := new(protocol.Transfer)
	transfer.Payer, transfer.Payments = payer, []protocol.Payment{{Payee: payee}}
	block := &protocol.ShardBlock{Body: protocol.ShardBody{Transfers: []*protocol.Transfer{transfer}, Payouts: []protocol.Payment{{Payee: rewarded}}}}
	var s subscriptions
	for address, expectedCount := range map[protocol.Address]int{payer: 1, payee: 1, rewarded: 1, idle: 0} {
		changed, cancel := s.subscribeAccount(address)
		for range 2 {
			s.notifyAccounts([]*protocol.ShardBlock{block})
		}
		require.Len(t, changed, expectedCount)
		cancel()
	}
	require.Empty(t, s.byAddress)
}
