package adversary_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// startupDuration covers the first term, whose leader is silent.
const startupDuration = 2 * time.Second

// findPayer returns an account of shard 0 whose address satisfies matches.
func (n *network) findPayer(matches func(protocol.Address) bool) *crypto.SigningKey {
	return n.accounts[slices.IndexFunc(n.accounts, func(key *crypto.SigningKey) bool {
		return n.getRoot().Slots.GetOwner(key.Public()) == 0 && matches(key.Public())
	})]
}

func TestCensoringLeaderIsReplacedBeforeItsTermEnds(t *testing.T) {
	for class, name := range []string{"ignored payer", "refused payer"} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, options{behaviors: []string{"censor"}, epochDuration: time.Minute})
			n.world.RunFor(startupDuration)
			require.True(t, n.isColluder(n.getTerm().Leader))
			term := n.getTerm()
			n.submitPayment(n.findPayer(func(address protocol.Address) bool { return int(address[0]%4) == class }))
			n.runUntil(func() bool { return n.getTerm().Number > term.Number }, n.Genesis.Parameters.TermDuration*2/5)
			require.False(t, n.isSettled())
			n.runUntil(n.isSettled, 10*time.Second)
		})
	}
}

func TestSharedTransfersDoNotDeposeAnHonestLeader(t *testing.T) {
	for name, alterTransfer := range map[string]func(*network, *protocol.Transfer, *crypto.SigningKey){
		"never sent to the leader": func(*network, *protocol.Transfer, *crypto.SigningKey) {},
		"invalid signature":        func(_ *network, transfer *protocol.Transfer, _ *crypto.SigningKey) { transfer.Signature[0]++ },
		"same id for each member": func(_ *network, transfer *protocol.Transfer, payer *crypto.SigningKey) {
			transfer.ID = protocol.TransferID{1}
			transfer.Sign(payer)
		},
		"about to expire": func(n *network, transfer *protocol.Transfer, payer *crypto.SigningKey) {
			transfer.AnchorTime = protocol.GetAnchorTime(n.world.Now().Add(300 * time.Millisecond))
			transfer.Sign(payer)
		},
		"largest batch": func(_ *network, transfer *protocol.Transfer, payer *crypto.SigningKey) {
			transfer.Payments = slices.Repeat([]protocol.Payment{{Payee: payer.Public(), Amount: 1}}, protocol.MaxPayees)
			transfer.Sign(payer)
		},
		"unknown payer": func(_ *network, transfer *protocol.Transfer, _ *crypto.SigningKey) {
			payer := protocol.DeriveDevelopmentKey(accountCount)
			transfer.Payer = payer.Public()
			transfer.Sign(payer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, options{epochDuration: time.Minute})
			n.world.RunFor(startupDuration)
			term := n.getTerm()
			faulty := term.Committee.Members[slices.IndexFunc(term.Committee.Members, func(id protocol.ValidatorID) bool { return id != term.Leader })]
			observeMessages(n, func(_ hosttest.Packet, vote *shard.TimeoutVote) { t.Errorf("a member votes to end %+v", vote.Timeout) })
			// Each member gets another transfer, from payers of both shards.
			for round := range 12 {
				for seat, member := range term.Committee.Members {
					payer := n.accounts[(round+seat)%accountCount]
					transfer := n.newTransfer(payer)
					alterTransfer(n, transfer, payer)
					n.model.ObserveTransfer(transfer)
					n.world.SendMessage(faulty, member, &ingress.Submit{Timeout: 4 * time.Second, Transfers: []*protocol.Transfer{transfer}})
				}
				n.world.RunFor(500 * time.Millisecond)
			}
			require.Equal(t, term.Number, n.getTerm().Number)
		})
	}
}

func TestUnfairScoreOmittedVotesCostNoTrust(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, options{behaviors: []string{"omit-votes", "false-delays", "false-timeouts"}, validatorCount: 32, colluderCount: 7})
	n.runUntil(func() bool { return n.getRoot().Epoch == 3 }, time.Minute)
	for _, id := range n.honest {
		require.Equal(t, reputation.MaxTrust, n.getRoot().Validators[id].WorkShare, "validator %d", id)
	}
}

func TestProvableBehaviorsLeadToAPenalty(t *testing.T) {
	for _, behavior := range []string{"equivocate-shard", "equivocate-root", "forge-signatures"} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			n := startWithEarlyRootLeader(t, options{behaviors: []string{behavior}})
			n.runPayments(12 * time.Second)
			require.True(t, slices.ContainsFunc(n.colluders, func(id protocol.ValidatorID) bool {
				penalty := n.getRoot().Validators[id].Penalty
				return penalty.IsActive() && penalty.IsBanned == (behavior == "forge-signatures")
			}))
		})
	}
}

func TestEveryOffenderIsPenalizedWithinOneEpoch(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, options{
				behaviors: []string{"equivocate-shard", "equivocate-root", "forge-signatures"}, seed: seed, validatorCount: 20, colluderCount: 4,
			})
			n.runPayments(12 * time.Second)
			offenseTimes := make(map[protocol.ValidatorID]protocol.Timestamp)
			for id, faulty := range n.adversaries {
				if offenseTime := faulty.GetOffenseTime(); offenseTime != 0 {
					offenseTimes[id] = offenseTime
				}
			}
			require.NotEmpty(t, offenseTimes)
			epochDuration := n.Genesis.Parameters.EpochDuration
			n.world.RunFor(epochDuration)
			for id, offenseTime := range offenseTimes {
				require.WithinDuration(t, offenseTime.Time(), n.getRoot().Validators[id].Penalty.Timestamp.Time(), epochDuration, "validator %d", id)
			}
		})
	}
}
