package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// openHold opens a hold of buyer for payments, and returns the capture of all of them by seller.
func (n *network) openHold(buyer, seller *protocol.SigningKey, payments ...protocol.Payment) *protocol.Transfer {
	open := n.signPayments(buyer, protocol.MaxAmount)
	terms := protocol.Hold{Payer: open.Payer, OpenID: open.ID, OpenTime: open.AnchorTime, Expiry: n.world.Now().Add(time.Minute), Amount: 100_000, CaptureKey: seller.Public()}
	for _, payment := range payments {
		terms.Payees = append(terms.Payees, payment.Payee)
	}
	open.Hold = &protocol.HoldAction{Kind: protocol.KindOpen, Terms: terms}
	open.Sign(buyer)
	n.requireSettled(n.getFollower(), open)
	capture := n.signPayments(seller, protocol.MaxAmount, payments...)
	capture.Payer, capture.Hold = open.Payer, &protocol.HoldAction{Kind: protocol.KindCapture, Terms: terms, MaxCaptured: terms.Amount}
	capture.Sign(seller)
	return capture
}

// signSelfPayments returns a transfer of payer with count payments to itself.
func (n *network) signSelfPayments(payer *protocol.SigningKey, count int) *protocol.Transfer {
	return n.signPayments(payer, protocol.MaxAmount, slices.Repeat([]protocol.Payment{{Payee: payer.Public(), Amount: 1}}, count)...)
}

// censorTransfer removes censored from the forwards to leader, which refuses it unless reason is ingress.NotBusy.
func (n *network) censorTransfer(leader protocol.ValidatorID, censored *protocol.Transfer, reason ingress.BusyReason) {
	isCensored := func(transfer *protocol.Transfer) bool { return transfer.ID == censored.ID }
	filterMessages(n, func(packet hosttest.Packet, forward *ingress.Forward) bool {
		if packet.To != leader || !slices.ContainsFunc(forward.Transfers, isCensored) {
			return false
		}
		acknowledgement := &ingress.Acknowledgement{IDs: []uint64{forward.ID}}
		if reason != ingress.NotBusy {
			acknowledgement.Refusals = []ingress.Refusal{{Key: censored.Key(), Reason: reason}}
		}
		n.world.After(time.Millisecond, func() {
			n.world.SendMessage(leader, forward.Origin, acknowledgement)
			if forward.Transfers, forward.Hints = slices.DeleteFunc(forward.Transfers, isCensored), nil; len(forward.Transfers) > 0 {
				n.world.SendMessage(packet.From, leader, forward)
			}
		})
		return true
	})
}

// Every block is large, and has newer payments of the seller.
func TestL3LeaderThatOmitsTheCaptureOfABusySellerLosesItsTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, reason := range []ingress.BusyReason{ingress.NotBusy, ingress.BusyNotExecutable, ingress.BusyPayerOverShare} {
		t.Run(reason.String(), func(t *testing.T) {
			t.Parallel()
			n := startPricedNetwork(t)
			buyer, seller, payer := n.findAccount(0), ledgertest.FindAccount(n.root.Slots.SlotTable, 0, 1), ledgertest.FindAccount(n.root.Slots.SlotTable, 0, 2)
			capture := n.openHold(buyer, seller, protocol.Payment{Payee: seller.Public(), Amount: 1})
			term, member, result := n.getTerm(), n.getFollower(), &receipt.Result{Status: receipt.StatusBusy}
			n.censorTransfer(term.Leader, capture, reason)
			deadline := n.world.Elapsed() + (ledger.HoldGraceSteps-1)*ledger.HoldGraceStepTime
			for step := 0; n.world.Elapsed() < deadline && result.Status != receipt.StatusSettled; step++ {
				n.forwardTransfer(n.signSelfPayments(payer, 100))
				n.submitTransfer(member, n.signSelfPayments(seller, 1))
				if step >= 20 && step%10 == 0 && result.Status == receipt.StatusBusy {
					result = n.submitTransfer(member, capture)
				}
				n.world.RunFor(50 * time.Millisecond)
			}
			require.Equal(t, receipt.StatusSettled, result.Status)
			require.NotEqual(t, term.Leader, n.getTerm().Leader)
		})
	}
}

// The leader reports no queue, and refuses a payment so that the member refuses for it.
func TestS30RefusalOfAPaymentExcludesNoCapture(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, reason := range []ingress.BusyReason{ingress.BusyOverloaded, ingress.BusyPayerOverShare} {
		n := startPricedNetwork(t)
		seller := ledgertest.FindAccount(n.root.Slots.SlotTable, 0, 1)
		capture, payment := n.openHold(n.findAccount(0), seller, protocol.Payment{Payee: seller.Public(), Amount: 1}), n.signSelfPayments(seller, 1)
		n.censorTransfer(n.getTerm().Leader, payment, reason)
		require.Equal(t, receipt.StatusBusy, n.awaitResult(n.submitTransfer(n.getFollower(), payment), time.Second).Status)
		n.requireSettled(n.getFollower(), capture)
	}
}

// Each member forwards a backlog of one payer over links that reorder messages.
func TestL4PayerThatArrangesItsFloodCausesNoTimeoutVote(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, flood := range map[string]struct {
		payeeCount int
		isShared   bool          // All members get the same transfers, each from another offset.
		timeout    time.Duration // Of all but the last transfer of each burst.
	}{
		"largest light transfers":       {256, false, query.MaxTimeout},
		"copies in different orders":    {64, true, query.MaxTimeout},
		"backlog without its requester": {64, false, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startPricedNetwork(t)
			members, payer, maxQueueAge := n.getTerm().Committee.Members, n.findAccount(0), uint32(0)
			voters := make(map[protocol.ValidatorID]bool)
			n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
				if packet.Kind == shard.KindTimeoutVote {
					voters[packet.From] = true
				}
				maxQueueAge = max(maxQueueAge, n.root.GetHead(0).Load.QueueAgeMillis)
				link := hosttest.Link{Delay: 10 * time.Millisecond, Jitter: 60 * time.Millisecond}
				if packet.Kind == shard.KindVote { // Late certificates bound the rate of the shard.
					link.Delay = 500 * time.Millisecond
				}
				return link
			})
			for range 4 {
				var transfers []*protocol.Transfer
				for seat, member := range members {
					if !flood.isShared {
						transfers = nil
					}
					for len(transfers) < 2048/flood.payeeCount || flood.isShared && len(transfers) < 8*len(members) {
						transfers = append(transfers, n.signSelfPayments(payer, flood.payeeCount))
					}
					offset := seat * len(transfers) / len(members)
					rotated := slices.Concat(transfers[offset:], transfers[:offset])
					n.cores[member].Ingress.OpenStream(ingress.StreamOptions{Timeout: flood.timeout, OnReport: func(*ingress.Report) {}}).Add(rotated[1:], nil)
					n.world.After(100*time.Millisecond, func() { n.submitTransfer(member, rotated[0]) })
				}
				n.world.RunFor(time.Second)
			}
			n.world.RunFor(5 * time.Second)
			require.Empty(t, voters)
			require.Greater(t, maxQueueAge, uint32(n.root.Parameters.LeaderTimeout.Milliseconds()))
		})
	}
}

// Transfers with witnesses fill the member's windows, which the leader's report on its queue does not show.
func TestS30ProofsOfPaymentsExcludeNoCapture(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startPricedNetwork(t)
	seller := ledgertest.FindAccount(n.root.Slots.SlotTable, 0, 1)
	capture := n.openHold(n.findAccount(0), seller, n.listNewPayments(protocol.MaxHoldPayees)...)
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == new(query.Request).Kind() {
			return hosttest.Link{Delay: 200 * time.Millisecond}
		}
		return hosttest.DefaultLink()
	})
	var result *receipt.Result
	for index := range 4 {
		payer := ledgertest.FindAccount(n.root.Slots.SlotTable, 0, 1+index)
		result = n.submitTransfer(n.getFollower(), n.signPayments(payer, protocol.MaxAmount, n.listNewPayments(protocol.MaxPayees/2)...))
	}
	n.world.RunFor(50 * time.Millisecond)
	require.Equal(t, receipt.StatusBusy, result.Status)
	n.requireSettled(n.getFollower(), capture)
}
