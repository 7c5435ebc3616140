package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/keys"
	"github.com/salvora/salvora/internal/wallet"
	"github.com/salvora/salvora/protocol"
)

// defaultPayTimeout outlasts a transfer's validity, so a working network always proves an outcome in time.
const defaultPayTimeout = 2 * client.DefaultValidity

type payFlags struct {
	connection
	keyPath, payee, amount, reference, recordPath string

	hasRecord bool // recordPath existed before this command.
}

func newPayCommand() *cobra.Command {
	var f payFlags
	command := f.newCommand("pay --dir D --key FILE --to ADDRESS --amount N", "Pay an account, and wait until the payment is settled", defaultPayTimeout, f.runPay)
	command.Long = command.Short + fmt.Sprintf(`.

Exit code 0 means paid, and 1 means not paid. Exit code %d means that the outcome
is unknown: repeat the command with the --record that it names, which cannot pay twice.`, exitCodeOutcomeUnknown)
	connectAndPay := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		_, err := os.Stat(f.recordPath)
		f.hasRecord = !errors.Is(err, fs.ErrNotExist)
		err = connectAndPay(command, arguments)
		if err != nil && f.hasRecord && !errors.Is(err, wallet.ErrNotPaid) && !errors.Is(err, client.ErrOutcomeUnknown) {
			// An earlier command may have sent the recorded transfer.
			return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
		}
		return err
	}
	f.addAfterFlag(command)
	flags := command.Flags()
	flags.StringVar(&f.keyPath, "key", "", "key `file` of the payer")
	flags.StringVar(&f.payee, "to", "", "`address` of the payee")
	flags.StringVar(&f.amount, "amount", "", "`units` to pay, as a decimal integer")
	flags.StringVar(&f.reference, "reference", "", fmt.Sprintf("`text` of up to %d bytes that travels with the payment", protocol.MaxReferenceSize))
	flags.StringVar(&f.recordPath, "record", "", "`file` that keeps the transfer and its outcome; commands with the same file pay at most once")
	RequireFlags(command, "key", "to", "amount")
	return command
}

func (f *payFlags) runPay(ctx context.Context, command *cobra.Command) error {
	key, keyErr := keys.ReadAccount(f.keyPath)
	payee, payeeErr := protocol.ParseAddress(f.payee)
	amount, amountErr := protocol.ParseAmount(f.amount)
	if err := errors.Join(keyErr, payeeErr, amountErr); err != nil {
		return err
	}
	if f.recordPath == "" && command.Flags().Changed("record") {
		return errors.New("--record is empty, expected a file name")
	}
	transfer, err := f.client.NewTransfer(key, []byte(f.reference), protocol.Payment{Payee: payee, Amount: amount})
	if err != nil {
		return err
	}
	recordPath := cmp.Or(f.recordPath, filepath.Join(os.TempDir(), fmt.Sprintf("salvora-payment-%s.json", transfer.ID)))
	tokens := f.getTokens(ctx)
	if !f.hasRecord {
		if err := f.checkPayer(ctx, transfer.Payer, tokens); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
	}
	payment, err := wallet.OpenPayment(recordPath, transfer)
	if err != nil {
		return err
	}
	if payment.IsResumed {
		command.PrintErrf("Resuming the payment in %s; no new payment is made\n", recordPath)
	} else {
		command.PrintErrf("Paying %d to %s; if interrupted, repeat the command with --record %q\n", amount, payee, recordPath)
	}

	// From here on only the outcome sets the exit code: a failure would invite a second payment.
	result, recordErr := payment.Complete(ctx, f.client, tokens...)
	outputErr := PrintResult(command, result, f.asJSON)
	if result.IsFinal && f.recordPath == "" && outputErr == nil {
		recordErr = os.Remove(recordPath)
	}
	if err := errors.Join(recordErr, outputErr); err != nil {
		command.PrintErrln("Warning:", err)
	}
	if !result.IsFinal {
		return fmt.Errorf("%w: it may be paid already, or later. Do not pay again; repeat the command with --record %q", result.CheckPaid(), recordPath)
	}
	return result.CheckPaid()
}

// checkPayer fails at once for a payer without an account. No block admits its transfer, so the only final
// answer would be the expiry.
func (f *payFlags) checkPayer(ctx context.Context, payer protocol.Address, tokens []protocol.Token) error {
	balance, err := f.client.GetBalance(ctx, payer, tokens...)
	if err == nil && !balance.Exists {
		return fmt.Errorf("payer account %s does not exist at root height %d", payer, balance.RootHeight)
	}
	return err
}
