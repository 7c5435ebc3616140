package ledgertest

import (
	"encoding/binary"

	"github.com/salvora/salvora/protocol"
)

// DeriveAccounts returns the first count development accounts.
func DeriveAccounts(count uint64) (keys []*protocol.SigningKey, addresses []protocol.Address) {
	for index := range count {
		key := protocol.DeriveDevelopmentKey(index)
		keys, addresses = append(keys, key), append(addresses, key.Public())
	}
	return keys, addresses
}

// FindAccount returns the key of the development account at index among those that shard owns in slots.
func FindAccount(slots *protocol.SlotTable, shard protocol.ShardID, index int) *protocol.SigningKey {
	for number := uint64(0); ; number++ {
		if key := protocol.DeriveDevelopmentKey(number); slots.GetOwner(key.Public()) == shard {
			if index == 0 {
				return key
			}
			index--
		}
	}
}

// SignTransfer returns a signed transfer whose id starts with number, and that accepts any charge.
func SignTransfer(
	network protocol.NetworkID, payer *protocol.SigningKey, number uint64, validUntil protocol.Timestamp, payments ...protocol.Payment,
) *protocol.Transfer {
	transfer := &protocol.Transfer{Network: network, Payer: payer.Public(), AnchorTime: protocol.GetAnchorTime(validUntil), MaxCharge: protocol.MaxAmount, Payments: payments}
	binary.BigEndian.PutUint64(transfer.ID[:], number)
	transfer.Sign(payer)
	return transfer
}
