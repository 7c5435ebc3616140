package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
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
}

func newPayCommand() *cobra.Command {
	var f payFlags
	command := f.newCommand("pay --dir D --key FILE (--to ADDRESS --amount N | --file CSV)",
		"Pay an account, or each row of a file, and wait for the proof", defaultPayTimeout, f.runPay)
	command.Long = command.Short + fmt.Sprintf(`.

Exit code 0 means paid, and 1 means not paid. Exit code %d means that it may be paid,
by this command or an earlier one, or that a record is unreadable or lost. Follow the
message: repeating the command with the --record that it names cannot pay twice.
Exit code %d means paid, but --proof was not written: repeat the command likewise.
Until then, an equal payment stops with exit code %[1]d, unless it has --new.

With --file, exit code 0 means that every row is paid. Exit code 1 means that the
command stopped for the cause that it names, and some rows may be paid. Exit code %[1]d
means that a row's outcome is unknown, or that a record is unreadable, lost or in use.
Repeating the command pays only the unpaid rows, and --timeout applies to each wait.`, exitCodeOutcomeUnknown, exitCodeNoProof)
	f.classifyFailures(command)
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

func (f *payFlags) parseOrder() (*protocol.SigningKey, *protocol.Transfer, error) {
	key, keyErr := keys.ReadAccount(f.keyPath)
	order, orderErr := parsePayment(f.payee, f.amount)
	if err := errors.Join(keyErr, orderErr); err != nil {
		return nil, nil, err
	}
	unsigned := &protocol.Transfer{Payer: key.Public(), Reference: []byte(f.reference), Payments: []protocol.Payment{order}}
	return key, unsigned, unsigned.Validate(unsigned.Network)
}

func (f *payFlags) openStore(unsigned *protocol.Transfer, network *protocol.Genesis) (*wallet.Store, *wallet.Index, error) {
	index, err := wallet.OpenIndex(f.keyPath, unsigned.Payer)
	if err != nil {
		return nil, nil, err
	}
	store, err := wallet.NewStore(index, wallet.Request{Unsigned: unsigned, Networks: wallet.ListNetworks(network), RecordPath: f.recordPath, IsNew: f.isNew})
	return store, index, err
}

func (f *payFlags) payAccount(ctx context.Context, command *cobra.Command) error {
	key, unsigned, err := f.parseOrder()
	if err != nil {
		return err
	}
	store, index, err := f.openStore(unsigned, f.genesis)
	if err != nil {
		return err
	}
	defer store.Close()
	payment, err := store.FindPayment(ctx)
	if err != nil {
		return err
	}
	order, tokens := unsigned.Payments[0], f.getTokens(ctx)
	if payment == nil {
		// The payer's lock is not held during this wait. Its error is irrelevant if another command creates the record meanwhile.
		checkErr := cmp.Or(f.checkProofPath(), f.checkPayer(ctx, key.Public(), tokens))
		payment, err = store.OpenPayment(ctx, func() (*protocol.Transfer, error) {
			if checkErr != nil {
				return nil, checkErr
			}
			// checkPayer has verified a recent block, with which NewTransfer checks the local clock.
			return f.client.NewTransfer(key, unsigned.Reference, order)
		})
		if err != nil {
			return err
		}
	}
	if payment.IsTemporary {
		printWarning(command, errors.New("the key's directory and the home directory are not writable, so the record is in a temporary directory"))
	} else if !index.IsWritable() {
		printWarning(command, errors.New("no directory for the payer's index is writable, so a loss of the record cannot be detected"))
	}
	recordPath := payment.GetPath()
	if payment.IsResumed {
		command.PrintErrf("Resuming the payment in %s; no new payment is made\n", recordPath)
	} else {
		command.PrintErrf("Paying %d to %s; if interrupted, repeat the command with --record %q\n", order.Amount, order.Payee, recordPath)
	}

	// From here on only the outcome may give exit code 1, which could cause a second payment.
	result, recordErr := store.Complete(ctx, payment, f.newLedger(), tokens...)
	outputErr := PrintResult(command, result, f.asJSON)
	var proofErr error
	if f.proofPath != "" && result.CheckPaid() == nil {
		if err := f.writeProof(command.Context(), payment.GetTransfer()); err != nil {
			proofErr = fmt.Errorf("%w: %w. Do not pay again; repeat the command with --record %q", errNoProof, err, recordPath)
		}
	}
	if result.IsFinal && outputErr == nil && proofErr == nil {
		recordErr = errors.Join(recordErr, store.MarkReported(payment))
	}
	printWarning(command, errors.Join(recordErr, outputErr))
	if !result.IsFinal {
		return fmt.Errorf("%w: it may be paid already, or later. Do not pay again; repeat the command with --record %q", result.CheckPaid(), recordPath)
	}
	return cmp.Or(result.CheckPaid(), proofErr)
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
	if info, err := os.Lstat(f.proofPath); err == nil && (!info.Mode().IsRegular() || info.Size() > 0) {
		return fmt.Errorf("--proof: %s exists", f.proofPath)
	}
	directory, _ := filepath.Split(f.proofPath) // filepath.Dir would remove ".." before links are resolved.
	if _, err := os.Stat(directory + "."); err != nil {
		return fmt.Errorf("--proof: %w", err)
	}
	return nil
}

// writeProof also succeeds if an earlier or concurrent command has written the proof of transfer.
func (f *payFlags) writeProof(ctx context.Context, transfer *protocol.Transfer) error {
	err := f.createProof(ctx, transfer)
	if err == nil {
		return nil
	}
	if stored, readErr := parseFile(f.proofPath, receipt.ReadPaymentProof); readErr == nil && bytes.Equal(stored.Transfer, codec.Encode(transfer)) {
		return storage.SyncParentDirectory(f.proofPath)
	}
	return err
}

func (f *payFlags) createProof(ctx context.Context, transfer *protocol.Transfer) error {
	if err := f.checkProofPath(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	proof, err := f.newLedger().ProvePayment(ctx, transfer)
	if err != nil {
		return err
	}
	text, err := jsonfile.Encode(proof)
	if err != nil {
		return err
	}
	return storage.CreatePlainFile(ctx, f.proofPath, text)
}

func parsePayment(payeeText, amountText string) (protocol.Payment, error) {
	payee, payeeErr := protocol.ParseAddress(payeeText)
	amount, amountErr := protocol.ParseAmount(amountText)
	return protocol.Payment{Payee: payee, Amount: amount}, errors.Join(payeeErr, amountErr)
}
