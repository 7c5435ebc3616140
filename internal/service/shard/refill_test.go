package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// Each transfer of a burst is admissible alone, but a block admits only the first. A shared transfer waits behind one burst.
func TestL3TransfersThatExcludeEachOtherCauseNoVoteAgainstTheLeader(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, hasEqualIDs := range map[string]bool{"equal ids": true, "funds for one": false} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, longEpoch, func(parameters *protocol.Parameters) { parameters.Fee = 1 })
			n.world.RunFor(3 * time.Second)
			cheater, funder := n.getFollower(), n.findAccount(0)
			var number uint64
			signTransfer := func(payer *protocol.SigningKey, payments ...protocol.Payment) *protocol.Transfer {
				number++
				return ledgertest.SignTransfer(n.root.Network, payer, number, n.world.Now().Add(ledgertest.MaxValidity), payments...)
			}
			signBurst := func(payer *protocol.SigningKey, count, payeeCount int, hasEqualIDs bool) (burst []*protocol.Transfer) {
				for index := range count {
					transfer := signTransfer(payer, slices.Repeat([]protocol.Payment{{Payee: funder.Public(), Amount: 1}}, payeeCount)...)
					if burst = append(burst, transfer); hasEqualIDs {
						transfer.ID, transfer.Reference = burst[0].ID, []byte{byte(index)}
						transfer.Sign(payer)
					}
				}
				return burst
			}
			const roundCount, payersPerRound, payeeCount = 25, 24, 4
			var payers []*protocol.SigningKey
			var funding []protocol.Payment
			for index := uint64(accountCount); len(payers) < roundCount*payersPerRound; index++ {
				if key := protocol.DeriveDevelopmentKey(index); n.root.Slots.GetOwner(key.Public()) == 0 {
					payers, funding = append(payers, key), append(funding, protocol.Payment{Payee: key.Public(), Amount: 2 * payeeCount})
				}
			}
			for payments := range slices.Chunk(funding, protocol.MaxPayees) {
				n.forwardTransfer(signTransfer(funder, payments...))
			}
			n.world.RunFor(3 * time.Second)

			n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
				require.NotEqual(t, shard.KindTimeoutVote, packet.Kind, "a member votes against an honest leader")
				return hosttest.DefaultLink()
			})
			shared := signBurst(funder, 1, 1, false)[0]
			n.forwardFrom(cheater, signBurst(funder, 18, 64, true)...)
			for round := range roundCount {
				for _, payer := range payers[round*payersPerRound:][:payersPerRound] {
					n.forwardFrom(cheater, signBurst(payer, 10, payeeCount, hasEqualIDs)...)
				}
				if round == 4 {
					n.shareTransfer(cheater, 0, shared)
				}
				n.world.RunFor(100 * time.Millisecond)
			}
			n.runUntil(func() bool { return n.final[0].IsDecided(shared, shared.Key()) }, time.Second)
		})
	}
}
