// Package audit owns the check that funds are never created or destroyed: it downloads every shard's
// state at one root height, verified against the state roots, and sums the balances.
package audit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// Report describes the ledger at one root height.
type Report struct {
	RootHeight protocol.RootHeight `json:"root_height"`
	AsOf       time.Time           `json:"as_of"`
	Epoch      protocol.Epoch      `json:"epoch"`
	Heights    []protocol.Height   `json:"heights"` // Of each shard's head.
	// AccountCount omits an account whose first credit is still pending.
	AccountCount uint64 `json:"account_count"`
	// CopiedAccountCount counts the second copies of accounts whose slot is moving. No sum includes them.
	CopiedAccountCount uint64 `json:"copied_account_count"`
	// MovedSlots holds the owner of each slot that is not in its genesis shard.
	MovedSlots map[protocol.Slot]protocol.ShardID `json:"-"`
	// BalanceSum includes HeldSum, PendingCreditSum and Treasury.
	BalanceSum protocol.Amount `json:"balance_sum"`
	// HeldSum is what the HoldCount open holds reserve.
	HeldSum   protocol.Amount `json:"held_sum"`
	HoldCount uint64          `json:"hold_count"`
	// PendingCreditSum is the value of the final credits that their destination has yet to apply (S9).
	PendingCreditSum protocol.Amount `json:"pending_credit_sum"`
	FeeSum           protocol.Amount `json:"fee_sum"` // Collected since genesis, modulo 2^64.
	// Treasury holds the bonds, and the fees that are not yet paid out.
	Treasury protocol.Amount `json:"treasury"`
	Supply   protocol.Amount `json:"supply"`
	// Balances holds each development account's balance with its held funds and pending credits, if Run got an AccountIndex.
	Balances []protocol.Amount `json:"-"`
}

// Run audits a recent root height that reflects after and all that ledgerClient has seen committed. It
// retries until ctx ends. accounts may be nil. The caller must call CheckSupply on the result.
func Run(ctx context.Context, ledgerClient *client.Client, genesis *protocol.Genesis, accounts *AccountIndex, after ...protocol.Token) (*Report, error) {
	var downloadErr error
	for {
		heads, err := ledgerClient.GetHeads(ctx, after...)
		if err != nil {
			return nil, errors.Join(err, downloadErr)
		}
		var report *Report
		if report, downloadErr = RunAt(ctx, ledgerClient, genesis, accounts, heads); !errors.Is(downloadErr, client.ErrPruned) {
			return report, downloadErr
		}
	}
}

// RunAt audits the root height of heads. It fails with client.ErrPruned unless they are recent.
func RunAt(ctx context.Context, ledgerClient *client.Client, genesis *protocol.Genesis, accounts *AccountIndex, heads *client.Heads) (*Report, error) {
	sums := newAccumulator(heads, genesis, accounts)
	if err := ledgerClient.DownloadState(ctx, heads, sums.addChunk); err != nil {
		return nil, err
	}
	return sums.finishReport()
}

// CheckSupply returns an error unless the balances sum to the supply.
func (r *Report) CheckSupply() error {
	if r.BalanceSum != r.Supply {
		return fmt.Errorf("balances at root height %d sum to %d, expected the supply of %d", r.RootHeight, r.BalanceSum, r.Supply)
	}
	return nil
}

// WriteText writes a summary for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	holders := fmt.Sprintf("%d accounts", r.AccountCount)
	if r.Treasury > 0 {
		holders += fmt.Sprintf(" and the treasury (%d)", r.Treasury)
	}
	if r.HoldCount > 0 {
		holders += fmt.Sprintf(", with %d in %d holds,", r.HeldSum, r.HoldCount)
	}
	_, err := fmt.Fprintf(writer, "Audit at root height %d: %s hold %d; the supply is %d\n", r.RootHeight, holders, r.BalanceSum, r.Supply)
	return err
}

// BalancesHeader is the first line that WriteBalances writes.
const BalancesHeader = "index,balance\n"

// WriteBalances writes Balances as CSV with the header index,balance.
func (r *Report) WriteBalances(writer io.Writer) error {
	buffer := bufio.NewWriter(writer)
	fmt.Fprint(buffer, BalancesHeader)
	for index, balance := range r.Balances {
		fmt.Fprintf(buffer, "%d,%d\n", index, balance)
	}
	return buffer.Flush()
}
