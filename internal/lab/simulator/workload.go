package simulator

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	clientCount          = 2
	meanTransferInterval = 300 * time.Millisecond
	meanReplayInterval   = 2 * time.Second
	meanHotSpotInterval  = 8 * time.Second
	// newPayeePeriod is the number of transfers after which the payee outside the genesis changes.
	newPayeePeriod = 10
)

// account is a development account.
type account struct {
	index   uint64
	key     *crypto.SigningKey
	address protocol.Address
	shard   protocol.ShardID // At genesis.
}

// workload generates the clients' transfers.
type workload struct {
	simulation *simulation
	history    *history
	clients    []*client
	accounts   []*account
	// canaryPayers, one in each shard, pay only after healing, so they cannot run out of funds.
	canaryPayers, payers []*account
	submissions          []*submission
	holds                []*simulatedHold
	hotShard             protocol.ShardID // Has most of the payers of new transfers.
}

func startWorkload(s *simulation) *workload {
	w := &workload{simulation: s, history: newHistory(s)}
	for index := range uint64(accountCount) {
		next := w.deriveAccount(index)
		w.accounts = append(w.accounts, next)
		if slices.ContainsFunc(w.canaryPayers, func(other *account) bool { return other.shard == next.shard }) {
			w.payers = append(w.payers, next)
		} else {
			w.canaryPayers = append(w.canaryPayers, next)
		}
	}
	for index := range clientCount {
		w.clients = append(w.clients, newClient(s, w.history, index))
	}
	s.repeatUntilHealing(meanTransferInterval, w.submitRandomTransfer)
	s.repeatUntilHealing(meanReplayInterval, w.replayRandomTransfer)
	s.repeatUntilHealing(meanHotSpotInterval, func() { w.hotShard = w.getOwner(drawElement(s.random, w.payers)) })
	if s.hasHolds {
		s.repeatUntilHealing(meanHoldInterval, w.submitHoldTransfer)
	}
	return w
}

func (w *workload) deriveAccount(index uint64) *account {
	key := protocol.DeriveDevelopmentKey(index)
	return &account{index, key, key.Public(), w.simulation.chain.GetLatest().Slots.GetOwner(key.Public())}
}

func (w *workload) listAddresses() (addresses []protocol.Address) {
	for _, holder := range w.accounts {
		addresses = append(addresses, holder.address)
	}
	return addresses
}

func (w *workload) getOwner(holder *account) protocol.ShardID {
	return w.simulation.chain.GetLatest().Slots.GetOwner(holder.address)
}

// drawPayer prefers the accounts of hotShard, so that slots move.
func (w *workload) drawPayer() (payer *account) {
	const maxDrawCount = 4
	for range maxDrawCount {
		if payer = drawElement(w.simulation.random, w.payers); w.getOwner(payer) == w.hotShard {
			break
		}
	}
	return payer
}

// submitRandomTransfer includes overdrafts, validities that race with the commit, and reused ids.
func (w *workload) submitRandomTransfer() {
	random := w.simulation.random
	payer, payee := w.drawPayer(), drawElement(random, w.accounts)
	amount := protocol.Amount(1 + random.IntN(drawElement(random, []int{1000, 1000, 1000, protocol.DevelopmentBalance})))
	validity := drawDuration(random, 0, drawElement(random, []time.Duration{2 * time.Second, 30 * time.Second, 30 * time.Second}))
	id := len(w.submissions)
	if w.simulation.accountPrice > 0 && random.IntN(2) == 0 {
		// Several payers pay each new payee at about the time of its creation, some with a recent anchor.
		payee = w.deriveAccount(uint64(accountCount + id/newPayeePeriod))
		if allowsAccountPrice(id) && random.IntN(2) == 0 {
			validity = protocol.ExecutionWindow
		}
	}
	w.submitTransfer(id, payer, payee, amount, validity)
	if random.IntN(20) == 0 {
		w.submitTransfer(id, payer, payee, amount+1, validity)
	}
}

// allowsAccountPrice selects three of four transfers. The others are refused if their payee is new.
func allowsAccountPrice(id int) bool { return id%4 > 0 }

// replayRandomTransfer resends an old transfer, whose replay entry may be pruned by now (S7).
func (w *workload) replayRandomTransfer() {
	if random := w.simulation.random; len(w.submissions) > 0 {
		drawElement(random, w.clients).sendTransfer(drawElement(random, w.submissions))
	}
}

// submitCanaries submits a transfer for each ordered pair of shards.
func (w *workload) submitCanaries() (canaries []*submission) {
	for _, payer := range w.canaryPayers {
		for _, payee := range w.canaryPayers {
			canaries = append(canaries, w.submitTransfer(len(w.submissions), payer, payee, 1, recoveryTimeout))
		}
	}
	return canaries
}

func (w *workload) submitTransfer(id int, payer, payee *account, amount protocol.Amount, validity time.Duration) *submission {
	s := w.simulation
	transfer := &protocol.Transfer{
		Network: s.chain.GetLatest().Network, Payer: payer.address, AnchorTime: protocol.GetAnchorTime(s.world.Now().Add(validity)),
		MaxCharge: w.getMaxFee(),
		Payments:  []protocol.Payment{{Payee: payee.address, Amount: amount}},
	}
	if allowsAccountPrice(id) {
		transfer.MaxCharge += s.accountPrice
	}
	binary.BigEndian.PutUint64(transfer.ID[8:], uint64(id)+1)
	transfer.Sign(payer.key)
	return w.submitSigned(transfer, payer, []*account{payee})
}

// getMaxFee allows the fee of both rule sets.
func (w *workload) getMaxFee() protocol.Amount {
	if w.simulation.hasUpgrade {
		return 2 * w.simulation.fee
	}
	return w.simulation.fee
}

func (w *workload) submitSigned(transfer *protocol.Transfer, payer *account, payees []*account) *submission {
	s := w.simulation
	s.model.ObserveTransfer(transfer)
	next := &submission{
		Subject: receipt.NewSubject(transfer), Result: receipt.Result{Status: receipt.StatusUnknown},
		row: len(w.submissions), transfer: transfer, payer: payer, payees: payees,
	}
	w.submissions = append(w.submissions, next)
	w.history.recordSend(next)
	drawElement(s.random, w.clients).submitTransfer(next)
	return next
}

// checkFinished returns an error while a transfer or a read has no proven result.
func (w *workload) checkFinished() error {
	for _, pending := range w.submissions {
		if !pending.isDone() {
			return pending.describeStatus()
		}
	}
	for index, reader := range w.clients {
		if reader.openReadCount > 0 {
			return fmt.Errorf("client %d has %d unanswered reads", index, reader.openReadCount)
		}
	}
	return nil
}

func checkSettled(submissions []*submission) error {
	for _, pending := range submissions {
		if pending.Status != receipt.StatusSettled {
			return pending.describeStatus()
		}
	}
	return nil
}

// checkAnswers compares all that the clients accepted with the final blocks.
func (w *workload) checkAnswers() error {
	model := w.simulation.model
	for _, submitted := range w.submissions {
		if submitted.Status == receipt.StatusSettled {
			if err := model.CheckSettled(submitted.transfer, submitted.settledHeight); err != nil {
				return err
			}
		}
	}
	return w.history.checkPromises(model.ListBlocks())
}

func (w *workload) countStatuses() map[string]int {
	counts := map[string]int{}
	for _, submitted := range w.submissions {
		counts[submitted.Status.String()]++
	}
	return counts
}
