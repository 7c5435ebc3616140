package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// MaxSpendChains bounds Options.SpendChainCount, Options.HoldChainCount and Options.OrderChainCount.
	MaxSpendChains = 4096
	// chainFunds is what a chain takes from a genesis account. It starts again when fees have consumed half.
	chainFunds = protocol.DevelopmentBalance / 10
	// chainAccountCount is small, so that most spenders have an account that can pay the fee of a rejection.
	chainAccountCount = 16
	// minorPayeeCount is the number of accounts from which a chain draws the further payees of a batch.
	minorPayeeCount = 1024
	// maxChainPayees bounds the payees of a batch.
	maxChainPayees = 4
	// maxPayeeDraws bounds the search for a payee outside a shard.
	maxPayeeDraws  = 64
	rereadInterval = 20 * time.Millisecond
	// chainReaderID is the Record.Client of the chains' reads.
	chainReaderID = 1
)

// SettlementHook runs when a transfer of a spend chain has just been settled in another shard than payerShard. The
// chain waits for it before it reads and spends the credit, and then passes the result to onSpent, if that is not nil.
type SettlementHook func(payerShard protocol.ShardID) (onSpent func(error))

// spendChains tests what settled promises. Each chain passes its funds from account to account. As soon as a transfer
// is settled, its payee spends the credit, and another client reads the payee's balance, both without its tokens.
// The accounts have development keys beyond those of the genesis, so they hold nothing else.
type spendChains struct {
	*runner
	reader       *client.Client
	orderClients []*client.Client
	tasks        sync.WaitGroup

	mutex        sync.Mutex
	nextRow      int
	funderDebits map[uint32]funderDebit // By genesis account.
	err          error                  // The first violation.
}

// funderDebit is what the chains have taken from a genesis account. An upgrade may change the fee meanwhile.
type funderDebit struct {
	amount   protocol.Amount
	feeCount int
}

// chainPayer is the account that holds a chain's funds.
type chainPayer struct {
	index  uint64
	funds  protocol.Amount
	credit *client.Receipt // That settled funds; nil for a genesis account.
	row    int             // Of credit.
}

func newSpendChains(r *runner) (*spendChains, error) {
	clients := make([]*client.Client, 1+min(r.options.OrderChainCount, 1)*orderClientCount)
	for index := range clients {
		var err error
		if clients[index], err = client.New(client.Options{Genesis: r.options.Cluster.Genesis}); err != nil {
			return nil, err // Only the first can fail, because all have the same options.
		}
	}
	return &spendChains{runner: r, reader: clients[0], orderClients: clients[1:], nextRow: len(r.options.Schedule), funderDebits: make(map[uint32]funderDebit)}, nil
}

func (c *spendChains) close() {
	c.reader.Close()
	for _, orderClient := range c.orderClients {
		orderClient.Close()
	}
}

// computeChainCost bounds what a transfer of a chain withholds from its first payee. It leaves the payer the fees of another.
func computeChainCost(parameters *protocol.Parameters) protocol.Amount {
	return maxChainPayees * (1 + 2*min(parameters.Fee, chainFunds) + min(parameters.AccountPrice, chainFunds))
}

// startChains sends transfers until endTime. ctx bounds the wait for their outcomes.
func (c *spendChains) startChains(ctx context.Context, endTime time.Time) {
	c.repeatChain(ctx, endTime, c.options.SpendChainCount, c.runChain)
	c.repeatChain(ctx, endTime, c.options.HoldChainCount, c.runHoldChain)
	c.repeatChain(ctx, endTime, c.options.OrderChainCount, c.runOrderChain)
}

// repeatChain starts count tasks that each call runChain until endTime or an error.
func (c *spendChains) repeatChain(ctx context.Context, endTime time.Time, count int, runChain func(context.Context, time.Time) error) {
	for range count {
		c.tasks.Go(func() {
			var err error
			for err == nil && time.Now().Before(endTime) {
				err = runChain(ctx, endTime)
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.err == nil {
				c.err = err
			}
		})
	}
}

func (c *spendChains) runChain(ctx context.Context, endTime time.Time) error {
	accountCount := c.options.Cluster.Genesis.DevelopmentAccountCount
	firstAccount := accountCount + rand.Uint64N(1<<52) // Random, so that no earlier run has used these accounts.
	payer, onSpent := chainPayer{index: rand.Uint64N(accountCount), funds: chainFunds}, (func(error))(nil)
	for payer.funds >= chainFunds/2 && time.Now().Before(endTime) || onSpent != nil {
		var read sync.WaitGroup
		var readErr error
		if payer.credit != nil {
			read.Go(func() { readErr = c.readCredit(ctx, payer) })
		}
		payments := c.drawPayments(payer, firstAccount)
		receipt, row, err := c.sendPayments(ctx, payer, payments)
		read.Wait()
		if onSpent != nil {
			onSpent(errors.Join(err, readErr))
			onSpent = nil
		}
		switch {
		case errors.Is(err, client.ErrExpired):
			continue
		case errors.Is(err, client.ErrRejected) && payer.credit == nil:
			return nil
		case err != nil:
			return fmt.Errorf("row %d of a spend chain: %w", row, err)
		}
		payer = chainPayer{index: payments[0].To, funds: payments[0].Amount, credit: &receipt, row: row}
		if c.options.OnSettled != nil && c.getShard(payer.index) != receipt.Shard {
			onSpent = c.options.OnSettled(receipt.Shard)
		}
	}
	return nil
}

func (c *spendChains) getShard(account uint64) protocol.ShardID {
	return c.client.GetShard(protocol.DeriveDevelopmentKey(account).Public())
}

// drawPayments passes the funds to the first payee. No payee is in the shard that the credit came from, which may have failed.
func (c *spendChains) drawPayments(payer chainPayer, firstAccount uint64) []RecordPayment {
	if payer.credit == nil {
		return []RecordPayment{{To: firstAccount, Amount: payer.funds}}
	}
	drawPayee := func(count uint64) (index uint64) {
		for range maxPayeeDraws {
			if index = firstAccount + rand.Uint64N(count); c.getShard(index) != payer.credit.Shard {
				break
			}
		}
		return index
	}
	payments := []RecordPayment{{To: drawPayee(chainAccountCount), Amount: payer.funds - computeChainCost(&c.options.Cluster.Genesis.Parameters)}}
	for range rand.IntN(maxChainPayees) {
		payments = append(payments, RecordPayment{To: drawPayee(minorPayeeCount), Amount: 1})
	}
	return payments
}

// sendPayments returns nil once the transfer is settled.
func (c *spendChains) sendPayments(ctx context.Context, payer chainPayer, recorded []RecordPayment) (receipt client.Receipt, row int, err error) {
	key := protocol.DeriveDevelopmentKey(payer.index)
	transfer := c.newTransfer(key.Public(), recorded, c.options.Validity)
	receipt, row, err = c.sendTransfer(ctx, transfer, key, &Record{From: payer.index, SpendsCredit: payer.credit != nil}, recorded)
	if payer.credit == nil {
		c.recordFunding(payer, receipt.Status)
	}
	return receipt, row, err
}

func (c *spendChains) newTransfer(payer protocol.Address, recorded []RecordPayment, validity time.Duration) *protocol.Transfer {
	return &protocol.Transfer{
		Network: c.client.GetNetworkID(), Payer: payer, ID: newRandomID(), Payments: convertPayments(recorded),
		AnchorTime: protocol.GetAnchorTime(protocol.NewTimestamp(time.Now()).Add(validity)),
		MaxCharge:  protocol.MaxAmount, // A chain creates accounts.
	}
}

func convertPayments(recorded []RecordPayment) (payments []protocol.Payment) {
	for _, payment := range recorded {
		payments = append(payments, protocol.Payment{Payee: protocol.DeriveDevelopmentKey(payment.To).Public(), Amount: payment.Amount})
	}
	return payments
}

// fundAccount pays chainFunds from a genesis account to a new one, and returns the index of that.
func (c *spendChains) fundAccount(ctx context.Context) (uint64, error) {
	accountCount := c.options.Cluster.Genesis.DevelopmentAccountCount
	account := accountCount + rand.Uint64N(1<<52)
	_, _, err := c.sendPayments(ctx, chainPayer{index: rand.Uint64N(accountCount), funds: chainFunds}, []RecordPayment{{To: account, Amount: chainFunds}})
	return account, err
}

// ignoreUnpaid returns nil for an expiry and a rejection, after which the next chain has new funds.
func ignoreUnpaid(err error) error {
	if errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrRejected) {
		return nil
	}
	return err
}

func (c *spendChains) allocateRow() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextRow++
	return c.nextRow - 1
}

// sendTransfer signs transfer, completes its record, and returns nil once it is settled.
func (c *spendChains) sendTransfer(
	ctx context.Context, transfer *protocol.Transfer, key *protocol.SigningKey, record *Record, recorded []RecordPayment,
) (receipt client.Receipt, row int, err error) {
	transfer.Sign(key)
	row = c.allocateRow()
	record.Type, record.Row, record.ID, record.ValidUntil, record.FromShard = RecordSend, row, transfer.ID, transfer.GetValidUntil(), c.client.GetShard(transfer.Payer)
	if len(recorded) > 0 {
		record.To, record.ToShard, record.Amount, record.MorePayments = recorded[0].To, c.client.GetShard(transfer.Payments[0].Payee), recorded[0].Amount, recorded[1:]
	}
	if transfer.Hold != nil {
		record.Kind = transfer.GetKind().String()
	}
	c.history.writeRecord(record)
	receipt, err = c.client.SubmitAndWait(ctx, transfer, client.StatusSettled)
	c.history.writeRecord(newStatusRecord(row, receipt))
	return receipt, row, err
}

func (c *spendChains) recordFunding(funder chainPayer, status client.Status) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	debit, result := c.funderDebits[uint32(funder.index)], Outcome{Status: status}
	if result.isExecuted() {
		debit.feeCount++
	}
	if result.isPaid() {
		debit.amount += funder.funds
	}
	c.funderDebits[uint32(funder.index)] = debit
}

// readCredit reads the balance of holder until the proof is from the root height of its settled credit, or a later one.
func (c *spendChains) readCredit(ctx context.Context, holder chainPayer) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	address := protocol.DeriveDevelopmentKey(holder.index).Public()
	for {
		balance, err := recordRead(ctx, c.reader, c.history, address, &Record{Client: chainReaderID, Row: holder.row, Account: holder.index, WithoutTokens: true})
		if err != nil || balance.RootHeight >= holder.credit.SettledRootHeight {
			return err
		}
		realtime.Sleep(ctx, rereadInterval)
	}
}
