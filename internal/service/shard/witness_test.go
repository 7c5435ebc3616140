package shard_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

const fee, accountPrice protocol.Amount = 1, 1000

func setPrices(parameters *protocol.Parameters) {
	parameters.Fee, parameters.AccountPrice = fee, accountPrice
}

// startPricedNetwork returns once every member admits transfers itself.
func startPricedNetwork(t *testing.T) *network {
	n := startNetwork(t, longEpoch, setPrices)
	n.world.RunFor(3 * time.Second)
	return n
}

// signPayments returns a transfer with the oldest anchor that clients use, 30 s ago.
func (n *network) signPayments(payer *protocol.SigningKey, maxCharge protocol.Amount, payments ...protocol.Payment) *protocol.Transfer {
	n.transferCount++
	transfer := ledgertest.SignTransfer(n.root.Network, payer, n.transferCount, n.world.Now().Add(ledgertest.Validity), payments...)
	transfer.MaxCharge = maxCharge
	transfer.Sign(payer)
	return transfer
}

// submitTransfer sends transfer once, and returns its latest result.
func (n *network) submitTransfer(entryNode protocol.ValidatorID, transfer *protocol.Transfer) *receipt.Result {
	result := &receipt.Result{Status: receipt.StatusPending}
	options := ingress.StreamOptions{Timeout: query.MaxTimeout, OnReport: func(report *ingress.Report) { *result = report.Events[len(report.Events)-1].Result }}
	n.cores[entryNode].Ingress.OpenStream(options).Add([]*protocol.Transfer{transfer}, nil)
	return result
}

func (n *network) awaitResult(result *receipt.Result, timeout time.Duration) *receipt.Result {
	n.t.Helper()
	n.runUntil(func() bool { return result.Status != receipt.StatusPending && result.Status != receipt.StatusCommitted }, timeout)
	return result
}

func (n *network) requireSettled(entryNode protocol.ValidatorID, transfer *protocol.Transfer) {
	n.t.Helper()
	result := n.awaitResult(n.submitTransfer(entryNode, transfer), 10*time.Second)
	require.Equal(n.t, receipt.StatusSettled, result.Status, result.Reason)
}

func (n *network) sumCharges() protocol.Amount {
	return n.root.GetHead(0).Fees + n.root.GetHead(1).Fees
}

// findNewPayee returns an address of shard that has no account in the genesis.
func (n *network) findNewPayee(shard protocol.ShardID, index int) protocol.Address {
	return ledgertest.FindAccount(n.root.Slots.SlotTable, shard, accountCount+index).Public()
}

// listNewPayments returns payments of 1 to count addresses of shard 1 that have no account.
func (n *network) listNewPayments(count int) (payments []protocol.Payment) {
	for number := 0; len(payments) < count; number++ {
		if payee := (protocol.Address{byte(number), byte(number >> 8), 1}); n.root.Slots.GetOwner(payee) == 1 {
			payments = append(payments, protocol.Payment{Payee: payee, Amount: 1})
		}
	}
	return payments
}

func TestS23SmallPaymentsToExistingAccountsCostOnlyTheFee(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startPricedNetwork(t)
	for entryNode := range protocol.ValidatorID(validatorCount) {
		payee := protocol.DeriveDevelopmentKey(uint64(entryNode) + 8).Public()
		n.requireSettled(entryNode, n.signPayments(n.findAccount(0), fee, protocol.Payment{Payee: payee, Amount: 5}))
	}
	require.Equal(t, validatorCount*fee, n.sumCharges())
}

func TestS23RefusalNamesTheNewPayeeAndTheCharge(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startPricedNetwork(t)
	for payeeShard := range protocol.ShardID(2) {
		before, payment := n.sumCharges(), protocol.Payment{Payee: n.findNewPayee(payeeShard, 0), Amount: 5}
		result := n.awaitResult(n.submitTransfer(n.getFollower(), n.signPayments(n.findAccount(0), fee, payment)), 2*time.Second)
		require.Equal(t, receipt.StatusRefused, result.Status)
		require.Contains(t, result.Reason, "max_charge is 1, expected at least 1001: 1 in fees and 1000 for the new account of "+payment.Payee.String())
		n.requireSettled(n.getFollower(), n.signPayments(n.findAccount(0), fee+accountPrice, payment))
		require.Equal(t, before+fee+accountPrice, n.sumCharges())
	}
}

// The second payment is sent at the instant at which the first is reported as settled. Its anchor is older than that.
// Either the leader lags, or the admitting member and the peer that it asks for proofs.
func TestS23LaggingValidatorsDoNotChargeForAPayeeThatHasJustSettled(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, isLeaderLagging := range []bool{false, true} {
		n := startPricedNetwork(t)
		var lagging, prover protocol.ValidatorID
		n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if packet.Kind == new(query.Request).Kind() && packet.From == lagging {
				prover = packet.To
			}
			isPayment := packet.Kind >= host.KindBaseIngress && packet.Kind <= ingress.KindNotification ||
				packet.Kind == new(query.Request).Kind() || packet.Kind == new(query.Response).Kind()
			if (packet.To == lagging || packet.To == prover && !isLeaderLagging) && !isPayment && packet.Kind != shard.KindVote && packet.Kind != shard.KindCreditPush {
				return hosttest.Link{Delay: 400 * time.Millisecond}
			}
			return hosttest.DefaultLink()
		})
		for index := range 8 {
			member, payeeShard, maxCharge := n.getFollower(), protocol.ShardID(index%2), []protocol.Amount{fee, protocol.MaxAmount}[index/2%2]
			if lagging = member; isLeaderLagging {
				lagging = n.getTerm().Leader
			}
			payee := n.findNewPayee(payeeShard, index)
			n.requireSettled(n.root.Shards[1].Term.Leader, n.signPayments(n.findAccount(1-payeeShard), fee, protocol.Payment{Payee: payee, Amount: accountPrice}))
			n.requireSettled(member, n.signPayments(n.findAccount(0), maxCharge, protocol.Payment{Payee: payee, Amount: 5}))
		}
		require.Equal(t, 16*fee, n.sumCharges())
	}
}

func TestS23MemberAsksAnotherPeerAfterSilenceOrAFalseProof(t *testing.T) {
	n := startPricedNetwork(t)
	var faulty []protocol.ValidatorID
	filterMessages(n, func(packet hosttest.Packet, response *query.Response) bool {
		if response.Payees == nil || len(faulty) == 3 || slices.Contains(faulty, packet.From) {
			return false
		}
		if faulty = append(faulty, packet.From); len(faulty) > 1 {
			response.Payees.Proofs[0].Exists = false
			n.world.After(time.Millisecond, func() { n.world.SendMessage(packet.From, packet.To, response) })
		}
		return true
	})
	n.requireSettled(n.getFollower(), n.signPayments(n.findAccount(0), fee, protocol.Payment{Payee: n.findAccount(1).Public(), Amount: 5}))
	require.Len(t, faulty, 3)
}

// The leader gets no copy until the first proof has expired.
func TestS23MemberRenewsAnExpiredWitness(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startPricedNetwork(t)
	var firstHeight protocol.RootHeight
	rootHeights := make(map[protocol.RootHeight]bool)
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var forward ingress.Forward
		if packet.Kind == forward.Kind() && codec.Decode(packet.Payload, &forward) == nil {
			height := forward.Transfers[0].Witness.GetProofs()[0].RootHeight
			rootHeights[height], firstHeight = true, cmp.Or(firstHeight, height)
		}
		if (packet.Kind == forward.Kind() || packet.Kind == ingress.KindSubmit && packet.From != packet.To) && n.root.Height <= firstHeight+protocol.MaxPayeeProofAge {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	result := n.submitTransfer(n.getFollower(), n.signPayments(n.findAccount(0), fee, protocol.Payment{Payee: n.findAccount(1).Public(), Amount: 5}))
	require.Equal(t, receipt.StatusSettled, n.awaitResult(result, 25*time.Second).Status, result.Reason)
	require.Len(t, rootHeights, 2)
}

// A faulty member forwards the transfer first, without proofs, and the leader holds that copy.
func TestL3CopyWithoutAWitnessDoesNotDelayTheTransfer(t *testing.T) {
	n := startPricedNetwork(t)
	transfer := n.signPayments(n.findAccount(0), fee, protocol.Payment{Payee: n.findAccount(1).Public(), Amount: 5})
	n.forwardFrom(n.getTerm().Committee.Members[5], transfer)
	n.world.RunFor(n.root.Parameters.BlockInterval)
	require.Equal(t, receipt.StatusSettled, n.awaitResult(n.submitTransfer(n.getFollower(), transfer), 3*n.root.Parameters.RootInterval).Status)
}

// The leader acknowledges transfers with a witness, and drops them.
func TestL3LeaderThatOmitsTransfersWithAWitnessLosesItsTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startPricedNetwork(t)
	term := n.getTerm()
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var forward ingress.Forward
		if packet.To != term.Leader || packet.Kind != forward.Kind() || codec.Decode(packet.Payload, &forward) != nil {
			return hosttest.DefaultLink()
		}
		n.world.After(time.Millisecond, func() {
			n.world.SendMessage(term.Leader, forward.Origin, &ingress.Acknowledgement{IDs: []uint64{forward.ID}})
		})
		return hosttest.BlockedLink()
	})
	n.requireSettled(n.getFollower(), n.signPayments(n.findAccount(0), fee, protocol.Payment{Payee: n.findAccount(1).Public(), Amount: 5}))
	require.NotEqual(t, term.Leader, n.getTerm().Leader)
}

// No absence is usable before the anchor, and a member whose state lags does not refuse the transfer for that anchor.
func TestUnusableProofIsRequestedOnceForEachRootBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	const roundCount = 6
	n := startPricedNetwork(t)
	member, requestCount := n.getFollower(), 0
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From == member && packet.Kind == new(query.Request).Kind() {
			requestCount++
		}
		if packet.To == member && (packet.Kind == shard.KindProposal || packet.Kind == statesync.KindBlockResponse) {
			return hosttest.Link{Delay: 4 * n.root.Parameters.RootInterval}
		}
		return hosttest.DefaultLink()
	})
	n.world.RunFor(2 * time.Second)
	for range roundCount { // The member lags in only some rounds.
		transfer := n.signPayments(n.findAccount(0), protocol.MaxAmount, protocol.Payment{Payee: n.findNewPayee(1, 0), Amount: 5})
		transfer.AnchorTime = n.world.Now().Add(time.Minute)
		transfer.Sign(n.findAccount(0))
		n.submitTransfer(member, transfer)
		n.world.RunFor(n.root.Parameters.RootInterval)
	}
	n.world.RunFor(2 * roundCount * n.root.Parameters.RootInterval)
	require.Positive(t, requestCount)
	require.LessOrEqual(t, requestCount, roundCount*3*roundCount)
}

// Each transfer has 64 new payees and allows only the fees, so it is refused for free.
func TestRefusedTransfersCauseABoundedRateOfProofs(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startPricedNetwork(t)
	proofCount := 0
	filterMessages(n, func(_ hosttest.Packet, request *query.Request) bool {
		proofCount += len(request.Payees)
		return false
	})
	payments, member := n.listNewPayments(64), n.getFollower()
	const duration, proofsPerSecond, burstSeconds = 20, 250, 5
	for range 10 * duration {
		n.submitTransfer(member, n.signPayments(n.findAccount(0), protocol.MaxPayees, payments...))
		n.world.RunFor(100 * time.Millisecond)
	}
	require.InDelta(t, (duration+burstSeconds)*proofsPerSecond, proofCount, 3*proofsPerSecond)
	require.Zero(t, n.sumCharges())
}

func TestS23SlotMoveCausesNoAccountPrice(t *testing.T) {
	longtest.SkipIfShort(t)
	n, moved := startMove(t, setPrices)
	var results []*receipt.Result
	for index, endTime := 0, time.Duration(1<<62); n.world.Elapsed() < endTime; index++ {
		if n.root.MoveCounts.Completed > 0 {
			endTime = min(endTime, n.world.Elapsed()+2*time.Second)
		}
		other := protocol.DeriveDevelopmentKey(uint64(index % accountCount))
		for _, pair := range [][2]*protocol.SigningKey{{moved, other}, {other, moved}} {
			transfer := n.signPayments(pair[0], fee, protocol.Payment{Payee: pair[1].Public(), Amount: 5})
			results = append(results, n.submitTransfer(protocol.ValidatorID(index%validatorCount), transfer))
		}
		n.world.RunFor(100 * time.Millisecond)
	}
	for _, result := range results {
		require.Equal(t, receipt.StatusSettled, n.awaitResult(result, 10*time.Second).Status, result.Reason)
	}
}

func TestMemberBoundsTheProofsThatItHoldsForOneClient(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startPricedNetwork(t)
	var payers []*protocol.SigningKey
	var funding []protocol.Payment
	for index := range 80 {
		payer := ledgertest.FindAccount(n.root.Slots.SlotTable, 0, accountCount+index)
		payers, funding = append(payers, payer), append(funding, protocol.Payment{Payee: payer.Public(), Amount: 2 * accountPrice})
	}
	n.requireSettled(n.getFollower(), n.signPayments(n.findAccount(0), protocol.MaxAmount, funding...))
	n.world.RunFor(time.Second)
	const lightPayeeCount = 12 // Such transfers of many payers share no window.
	proofCount, _ := n.submitUntilBusy(slices.Repeat(payers, 20), lightPayeeCount, 20)
	require.InDelta(t, 2<<14, proofCount, 8*protocol.MaxPayees) // An absence is proved twice.
}

// A member reserves 1.3 MB for each requested witness, and these turn out to be smaller.
func TestMemberHoldsABoundedSizeOfHeavyWitnessesAheadOfTheBlocks(t *testing.T) {
	const fullWitnessBytes = protocol.MaxPayees * 5 << 10
	for payerCount, maxByteCount := range map[int]int{1: fullWitnessBytes * 2 / 3, 20: 2 * fullWitnessBytes} {
		n := startPricedNetwork(t)
		var payers []*protocol.SigningKey
		for index := range 60 {
			payers = append(payers, ledgertest.FindAccount(n.root.Slots.SlotTable, 0, index%payerCount))
		}
		_, byteCount := n.submitUntilBusy(payers, protocol.MaxPayees, 1)
		require.InDelta(t, maxByteCount/2, byteCount, float64(maxByteCount/2))
		require.Positive(t, byteCount)
	}
}

// submitUntilBusy submits a transfer to payeeCount new accounts for each of payers, groupSize at a time, and requires that the last
// one is refused. No transfer reaches the leader, so the member keeps each witness. It returns the number of requested proofs,
// and the size of the forwarded witnesses.
func (n *network) submitUntilBusy(payers []*protocol.SigningKey, payeeCount, groupSize int) (proofCount, byteCount int) {
	member, isForwarded := n.getFollower(), make(map[protocol.TransferKey]bool)
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var request query.Request
		if packet.Kind == request.Kind() && codec.Decode(packet.Payload, &request) == nil {
			proofCount += len(request.Payees)
		}
		if forward := new(ingress.Forward); packet.Kind == forward.Kind() && codec.Decode(packet.Payload, forward) == nil { // The send buffer must not fill.
			n.world.After(0, func() { n.world.SendMessage(packet.To, member, &ingress.Acknowledgement{IDs: []uint64{forward.ID}}) })
			for _, transfer := range forward.Transfers {
				if !isForwarded[transfer.Key()] {
					isForwarded[transfer.Key()], byteCount = true, byteCount+transfer.Witness.GetSize()
				}
			}
		}
		if packet.Kind == ingress.KindForward || packet.Kind == ingress.KindRelay || packet.Kind == ingress.KindSubmit {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	payments := n.listNewPayments(payeeCount)
	var result *receipt.Result
	for index, payer := range payers {
		if result = n.submitTransfer(member, n.signPayments(payer, protocol.MaxAmount, payments...)); (index+1)%groupSize == 0 {
			n.world.RunFor(25 * time.Millisecond)
		}
	}
	require.Equal(n.t, receipt.StatusBusy, result.Status)
	return proofCount, byteCount
}

// The leader refuses the transfer, so its entry is closed before the member checks it against blocks.
func TestL3RefusedTransferWithAWitnessIsShared(t *testing.T) {
	n := startPricedNetwork(t)
	leader, isShared := n.getTerm().Leader, false
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var forward ingress.Forward
		if isShared = isShared || packet.Kind == ingress.KindSubmit && packet.From != packet.To; packet.Kind != forward.Kind() || codec.Decode(packet.Payload, &forward) != nil {
			return hosttest.DefaultLink()
		}
		refusal := ingress.Refusal{Key: forward.Transfers[0].Key(), Reason: ingress.BusyOverloaded}
		n.world.After(time.Millisecond, func() {
			n.world.SendMessage(leader, forward.Origin, &ingress.Acknowledgement{IDs: []uint64{forward.ID}, Refusals: []ingress.Refusal{refusal}})
		})
		return hosttest.BlockedLink()
	})
	result := n.submitTransfer(n.getFollower(), n.signPayments(n.findAccount(0), fee, protocol.Payment{Payee: n.findAccount(1).Public(), Amount: 5}))
	n.runUntil(func() bool { return isShared }, 3*time.Second)
	require.Equal(t, receipt.StatusBusy, result.Status)
}
