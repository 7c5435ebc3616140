package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/jsonfile"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// defaultPayTimeout outlasts a transfer's validity, so a working network always proves an outcome in time.
const defaultPayTimeout = 2 * client.DefaultValidity

var errNoProof = errors.New("paid, but no proof was written")

type payFlags struct {
	connection
	keyPath, payee, amount, reference, recordPath, proofPath string
	filePath, outcomesPath, gatewayURL                       string

	isResume, isNew bool
	hasRecord       bool // recordPath existed before this command.
}

func newPayCommand() *cobra.Command {
	var f payFlags
	command := f.newCommand("pay --dir D --key FILE (--to ADDRESS --amount N | --file CSV)",
		"Pay an account, or each row of a file, and wait for the proof", defaultPayTimeout, f.runPay)
	command.Long = command.Short + fmt.Sprintf(`.

Exit code 0 means paid, and 1 means not paid. Exit code %d means that the outcome
is unknown: repeat the command with the --record that it names, which cannot pay twice.
Exit code %d means paid, but --proof was not written: repeat the command likewise.
Until then, an equal payment stops with exit code %[1]d, unless it has --new.

With --file, those codes mean that every row is paid, that a row is not, and that
a row's outcome is unknown. Repeating the command pays only the unpaid rows, and
--timeout applies to each wait for the network.`, exitCodeOutcomeUnknown, exitCodeNoProof)
	connectAndPay := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		_, err := os.Stat(f.recordPath)
		f.hasRecord = f.filePath == "" && !errors.Is(err, fs.ErrNotExist)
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
	flags.StringVar(&f.reference, "reference", "", fmt.Sprintf("`text` of up to %d bytes that the payment includes", protocol.MaxReferenceSize))
	flags.StringVar(&f.recordPath, "record", "", "`path` that keeps the transfers and their outcomes; commands with the same path pay at most once")
	flags.StringVar(&f.proofPath, "proof", "", "`file` to create, with a proof for \"salvora verify\"")
	addCheckpointFlag(command, &f.checkpointPath)
	f.addFileFlags(command)
	RequireFlags(command, "key")
	return command
}

func (f *payFlags) runPay(ctx context.Context, command *cobra.Command) error {
	if f.recordPath == "" && command.Flags().Changed("record") {
		return errors.New("--record is empty, expected a file name")
	}
	if command.Flags().Changed("file") {
		return f.payFile(ctx, command)
	}
	return f.payAccount(ctx, command)
}

func (f *payFlags) payAccount(ctx context.Context, command *cobra.Command) error {
	key, keyErr := keys.ReadAccount(f.keyPath)
	order, orderErr := parsePayment(f.payee, f.amount)
	if err := errors.Join(keyErr, orderErr); err != nil {
		return err
	}
	unsigned := protocol.Transfer{Payer: key.Public(), Reference: []byte(f.reference), Payments: []protocol.Payment{order}}
	if err := unsigned.Validate(unsigned.Network); err != nil {
		return err
	}
	ledger, store := f.newLedger(), wallet.NewStore(f.keyPath)
	defer store.Close()
	if err := f.checkEarlierPayments(store, &unsigned, ledger.Networks); err != nil {
		return fmt.Errorf("%w: this command sent nothing, because %w", client.ErrOutcomeUnknown, err)
	}
	tokens := f.getTokens(ctx)
	if !f.hasRecord {
		if err := cmp.Or(f.checkProofPath(), f.checkPayer(ctx, key.Public(), tokens)); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
	}
	// checkPayer has verified a recent block, with which NewTransfer checks the local clock.
	transfer, err := f.client.NewTransfer(key, unsigned.Reference, order)
	if err != nil {
		return err
	}
	payment, err := f.openPayment(command, store, transfer, ledger.Networks)
	if err != nil {
		return err
	}
	recordPath := payment.GetPath()
	if payment.IsResumed {
		command.PrintErrf("Resuming the payment in %s; no new payment is made\n", recordPath)
	} else {
		command.PrintErrf("Paying %d to %s; if interrupted, repeat the command with --record %q\n", order.Amount, order.Payee, recordPath)
	}

	// From here on only the outcome may give exit code 1, which could cause a second payment.
	result, recordErr := payment.Complete(ctx, ledger, tokens...)
	outputErr := PrintResult(command, result, f.asJSON)
	var proofErr error
	if f.proofPath != "" && result.CheckPaid() == nil {
		if err := f.writeProof(command.Context(), payment.GetTransfer()); err != nil {
			proofErr = fmt.Errorf("%w: %w. Do not pay again; repeat the command with --record %q", errNoProof, err, recordPath)
		}
	}
	if result.IsFinal && outputErr == nil && proofErr == nil {
		recordErr = errors.Join(recordErr, store.MarkReported(payment.GetTransfer()))
	}
	printWarning(command, errors.Join(recordErr, outputErr))
	if !result.IsFinal {
		return fmt.Errorf("%w: it may be paid already, or later. Do not pay again; repeat the command with --record %q", result.CheckPaid(), recordPath)
	}
	return cmp.Or(result.CheckPaid(), proofErr)
}

// checkEarlierPayments fails if the user may have meant to resume a payment, but this command would start a new one.
func (f *payFlags) checkEarlierPayments(store *wallet.Store, transfer *protocol.Transfer, networks []protocol.NetworkID) error {
	if f.hasRecord || f.isNew {
		return nil
	}
	switch path, err := store.FindAbandoned(transfer, networks); {
	case err != nil:
		return fmt.Errorf("it cannot search for interrupted payments: %w\nIf this is a new payment, pass --new", err)
	case path != "":
		return fmt.Errorf("an equal payment was interrupted, and may be paid\nTo resume that payment, pass --record %q. To pay again, pass --new", path)
	case wallet.IsDefaultRecord(f.recordPath):
		return fmt.Errorf("the default record %q no longer exists, and its payment may be paid\nTo pay again, pass --new", f.recordPath)
	}
	return nil
}

func (f *payFlags) openPayment(command *cobra.Command, store *wallet.Store, transfer *protocol.Transfer, networks []protocol.NetworkID) (*wallet.Payment, error) {
	if f.recordPath != "" {
		return wallet.OpenPayment(f.recordPath, transfer, networks...)
	}
	payment, isTemporary, err := store.CreatePayment(transfer)
	if err != nil {
		return nil, fmt.Errorf("nothing was sent: %w\nName a file on persistent storage with --record", err)
	}
	if isTemporary {
		printWarning(command, errors.New("the key's directory and the home directory are not writable, so the record is in a temporary directory"))
	}
	return payment, nil
}

func (f *payFlags) newLedger() *wallet.Ledger {
	return wallet.NewLedger(f.client, f.genesis, filepath.Dir(f.getGenesisPath()))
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

// checkProofPath refuses to replace a file, because an old payment cannot be proved again.
func (f *payFlags) checkProofPath() error {
	if f.proofPath == "" {
		return nil
	}
	if _, err := os.Lstat(f.proofPath); err == nil {
		return fmt.Errorf("--proof: %s exists", f.proofPath)
	}
	if _, err := os.Stat(filepath.Dir(f.proofPath)); err != nil {
		return fmt.Errorf("--proof: %w", err)
	}
	return nil
}

func (f *payFlags) writeProof(ctx context.Context, transfer *protocol.Transfer) error {
	if stored, err := parseFile(f.proofPath, receipt.ReadPaymentProof); err == nil && bytes.Equal(stored.Transfer, codec.Encode(transfer)) {
		return nil
	}
	if err := f.checkProofPath(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	proof, err := f.client.ProvePayment(ctx, transfer)
	if err != nil {
		return err
	}
	text, err := jsonfile.Encode(proof)
	if err != nil {
		return err
	}
	return storage.WritePlainFile(f.proofPath, text)
}

func parsePayment(payeeText, amountText string) (protocol.Payment, error) {
	payee, payeeErr := protocol.ParseAddress(payeeText)
	amount, amountErr := protocol.ParseAmount(amountText)
	return protocol.Payment{Payee: payee, Amount: amount}, errors.Join(payeeErr, amountErr)
}
