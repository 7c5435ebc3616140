package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/payout"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/internal/platform/jsonfile"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// defaultPayTimeout outlasts a transfer's validity, so a working network always proves an outcome in time.
const defaultPayTimeout = protocol.ExecutionWindow * 3 / 2

var errNoProof = errors.New("paid, but no proof was written")

type payFlags struct {
	connection
	keyPath, payee, amount, reference, proofPath string
	request                                      *protocol.PaymentRequest
	idempotencyKey, recordPath                   string
	filePath, outcomesPath                       string
	gatewayURLs                                  []string
	createdAt                                    time.Time
	maxCharge                                    *protocol.Amount

	isResume, isNew bool
	// readRows and readKey read their files once, because each may be a pipe.
	readRows func() ([]payout.Row, error)
	readKey  func() (*protocol.SigningKey, error)
}

func newPayCommand() *cobra.Command {
	var f payFlags
	command := f.newCommand("pay --dir D --key FILE (--to ADDRESS --amount N | --request URI | --file CSV) [--idempotency-key K]",
		"Pay an account, or each row of a file, and wait for the proof", defaultPayTimeout, f.runPay)
	command.Long = command.Short + fmt.Sprintf(`.

All commands with one key file and --idempotency-key pay at most once, on any machine.

Exit code 0 means paid, and 1 means not paid. Exit code %d means that it may be paid,
by this command or an earlier one: repeat the command with the name in its message.
Exit code %d means paid, but --proof was not written: repeat the command likewise.
Until then, an equal payment without a name stops with exit code %[1]d, unless it has --new.
A command that cannot pay its name exits with 1 only after about a minute, when the
transfers of earlier commands have expired.

With --file, exit code 0 means that every row is paid. Exit code 1 means that the
command stopped for the cause that it names, and some rows may be paid. Exit code %[1]d
means that a row's outcome is unknown. Repeating the command pays only the unpaid rows,
and --timeout applies to each wait. The payout registers its file in the ledger, by a
payment of 1 unit from the payer to itself, which costs one fee.

The journal of earlier payments is the directory KEYFILE.journal, at about 250 bytes for
each. If that is not writable, it is in salvora/journals in the user's configuration
directory, or else in $TMPDIR or /var/tmp. It can be deleted, or restored from a backup.

With --record, ./a is the same name as a. Any other spelling of that path is another name,
and stops with exit code 3 while the journal exists, unless the command has --new.`, exitCodeOutcomeUnknown, exitCodeNoProof)
	f.readKey = sync.OnceValues(func() (*protocol.SigningKey, error) { return keys.ReadAccount(f.keyPath) })
	f.classifyFailures(command)
	f.addAfterFlag(command)
	flags := command.Flags()
	flags.StringVar(&f.keyPath, "key", "", "key `file` of the payer")
	flags.StringVar(&f.payee, "to", "", "`address` of the payee")
	flags.StringVar(&f.amount, "amount", "", "`units` to pay, as a decimal integer")
	flags.StringVar(&f.reference, "reference", "", fmt.Sprintf("`text` of up to %d bytes that the payment includes", protocol.MaxReferenceSize))
	flags.Func("request", "payment request `URI`, in place of --to, --amount and --reference", func(uri string) error {
		request, err := protocol.ParsePaymentRequest(uri)
		if err == nil {
			f.request, f.payee, f.amount, f.reference = &request, request.Payee.String(), request.Amount.String(), request.Reference
		}
		return err
	})
	flags.StringVar(&f.idempotencyKey, "idempotency-key", "", "`name` of the payment or payout; commands with the same name pay at most once")
	flags.StringVar(&f.recordPath, "record", "", "like --idempotency-key, but the `name` is a path, and a mistyped or reused one is caught where possible")
	flags.TimeVar(&f.createdAt, "created-at", time.Time{}, []string{time.RFC3339}, "`time` before which no command has used the name, such as 2027-03-01T09:00:00Z; earlier debits then need no check")
	flags.StringArrayVar(&f.gatewayURLs, "gateway", nil, "`URL` of a gateway, for earlier debits that the journal and the validators lack; repeatable")
	flags.Func("max-charge", "most `units` that fees and account prices may cost, with --file for all rows together (default: the fees alone)", func(text string) error {
		limit, err := protocol.ParseAmount(text)
		f.maxCharge = &limit
		return err
	})
	flags.StringVar(&f.proofPath, "proof", "", "`file` to create, with a proof for \"salvora verify\"")
	addCheckpointFlag(command, &f.checkpointPath)
	f.addFileFlags(command)
	command.MarkFlagsMutuallyExclusive("idempotency-key", "record")
	RequireFlags(command, "key")
	return command
}

// getTypedName returns the value of --idempotency-key or --record.
func (f *payFlags) getTypedName() string { return cmp.Or(f.idempotencyKey, f.recordPath) }

func (f *payFlags) getName() string {
	if f.recordPath != "" {
		return filepath.Clean(f.recordPath)
	}
	return f.idempotencyKey
}

func (f *payFlags) runPay(ctx context.Context, command *cobra.Command) (err error) {
	for _, name := range []string{"record", "idempotency-key"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty, expected a name", name)
		}
	}
	if command.Flags().Changed("file") {
		err = f.payFile(ctx, command)
	} else {
		err = f.payAccount(ctx, command)
	}
	if errors.Is(err, client.ErrForked) {
		return fmt.Errorf("%w\nEarlier payments may be on the lost chain. Once the network's operators keep this one, drop the read tokens, "+
			"delete the journal, which by default is %s.journal, and repeat the commands", err, f.keyPath)
	}
	if _, isUnchecked := errors.AsType[*client.UncheckedOrderError](err); isUnchecked && f.filePath != "" && f.getName() == "" {
		return fmt.Errorf("%w\nPass --gateway URL; --created-at excludes no debits for a file without a name. If no command has begun this payout, "+
			"you can pass --created-at with a new --idempotency-key. Otherwise that pays its rows again", err)
	} else if isUnchecked {
		return fmt.Errorf("%w\nPass --gateway URL, or --created-at TIME", err)
	}
	return addChargeAdvice(err)
}

func addChargeAdvice(err error) error {
	if charge, isTooHigh := errors.AsType[*client.ChargeError](err); isTooHigh {
		return fmt.Errorf("%w\nTo accept that charge, pass --max-charge %d", err, charge.Required)
	}
	return err
}

func printWait(command *cobra.Command, duration time.Duration, reason string) {
	command.PrintErrf("Waiting up to %v, because %s\n", duration.Round(time.Second), reason)
}

// openWallet returns the payer's Wallet, and a function that writes the rest of its journal.
func (f *payFlags) openWallet(ctx context.Context, command *cobra.Command) (_ *wallet.Wallet, closeWallet func(), _ error) {
	key, err := f.readKey()
	if err != nil {
		return nil, nil, err
	}
	var gateways []*client.Gateway
	for _, url := range f.gatewayURLs {
		gateway, err := f.client.NewGateway(url, f.timeout)
		if err != nil {
			return nil, nil, fmt.Errorf("--gateway: %w", err)
		}
		gateways = append(gateways, gateway)
	}
	w := &wallet.Wallet{
		Address: key.Public(), Ledger: wallet.NewLedger(f.client, f.genesis, filepath.Dir(f.getGenesisPath())),
		Journal: wallet.OpenJournal(f.keyPath, key.Public()), After: f.getTokens(ctx),
	}
	if f.recordPath != "" && !f.isNew {
		if err := w.Journal.CheckRecordPath(f.recordPath); err != nil {
			return nil, nil, err
		}
	}
	w.Payer = f.client.NewPayer(key, client.PayerOptions{
		Journal: w.Journal, Gateways: gateways, CheckEarlierRootBlock: w.Ledger.CheckEarlierRootBlock,
		ReadEarlierDebits: func(ctx context.Context) ([]client.Debit, error) { return w.Ledger.ReadEarlierDebits(ctx, w.Address) },
	})
	w.Records = &payerrecord.Reader{
		KeyPath: f.keyPath, Payer: w.Address, Genesis: f.genesis, Ledger: w.Ledger, IsNameNoPath: f.idempotencyKey != "",
		OnWarning: func(err error) { printWarning(command, err) },
	}
	return w, func() { printWarning(command, w.Payer.Close()) }, nil
}

// parseOrder returns the order of a single payment, without a name.
func (f *payFlags) parseOrder() (client.Order, error) {
	payment, err := parsePayment(f.payee, f.amount)
	transfer := protocol.Transfer{Reference: []byte(f.reference), Payments: []protocol.Payment{payment}}
	order := client.Order{CreatedAt: f.createdAt, Payments: transfer.Payments, Reference: transfer.Reference}
	return order, cmp.Or(err, transfer.Validate(transfer.Network))
}

func (f *payFlags) payAccount(ctx context.Context, command *cobra.Command) error {
	order, err := f.parseOrder()
	if err != nil {
		return err
	}
	var requestErr error
	if f.request != nil {
		if err := f.request.Validate(f.client.GetNetworkID()); err != nil {
			// The payment of a request from before a migration may have executed there.
			if requestErr = fmt.Errorf("--request: %w", err); f.genesis.FindPredecessor(f.request.Network) == nil {
				return requestErr
			}
		}
	}
	if !f.createdAt.IsZero() && f.getTypedName() == "" {
		return errors.New("--created-at needs --idempotency-key")
	}
	w, closeWallet, err := f.openWallet(ctx, command)
	if err != nil {
		return err
	}
	defer closeWallet()
	_ = f.client.RefreshPrices(ctx) // The payment's own reads fail too, and know whether it may have been sent.
	if order.Name = f.getName(); f.maxCharge != nil {
		order.MaxCharge, order.HasMaxCharge = *f.maxCharge, true
	}
	request := wallet.Request{
		Order: order, RecordPath: f.getTypedName(), IgnoresInterrupted: f.isNew, IsPayoutRow: payout.NewRowMatcher(order.Name), Refusal: requestErr,
		OnWait: func(duration time.Duration, cause error) {
			printWait(command, duration, fmt.Sprintf("a transfer of an earlier command may be pending, and this one sends nothing: %v", addChargeAdvice(cause)))
		},
	}
	if err := f.checkProofPath(); err != nil {
		request.Refusal = fmt.Errorf("nothing was sent: %w", err)
	} else if fee := f.client.GetRules().Fee; order.HasMaxCharge && order.MaxCharge < fee {
		request.Refusal = &client.ChargeError{Required: fee, Limit: order.MaxCharge}
	}
	payment, err := w.OpenPayment(ctx, request)
	if err != nil {
		return err
	}
	defer payment.Close()
	repetition := fmt.Sprintf("repeat the command with --record %q", cmp.Or(f.recordPath, payment.GetName()))
	if f.idempotencyKey != "" {
		repetition = "repeat the command"
	}
	command.PrintErrf("Paying %d to %s; if interrupted, %s\n", order.Payments[0].Amount, order.Payments[0].Payee, repetition)

	result, err := payment.Complete(ctx)
	var outputErr, proofErr error
	if result != nil {
		if result.IsRepeat {
			command.PrintErrf("Another command has used the name %q; no new payment is made\n", payment.GetName())
		}
		outputErr = PrintResult(command, result, f.asJSON)
	}
	if err == nil && f.proofPath != "" {
		if err := f.writeProof(command.Context(), result); err != nil {
			proofErr = fmt.Errorf("%w: %w. Do not pay again; %s", errNoProof, err, repetition)
		}
	}
	if err != nil && !errors.Is(err, wallet.ErrNotPaid) {
		return fmt.Errorf("%w\nIt may be paid already, or later. Do not pay again; %s", markUnknown(err), repetition)
	}
	if outputErr == nil && proofErr == nil {
		outputErr = payment.MarkReported()
	}
	printWarning(command, outputErr)
	return cmp.Or(err, proofErr)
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

// writeProof also succeeds if an earlier or concurrent command has written the proof of result.
func (f *payFlags) writeProof(ctx context.Context, result *wallet.Result) error {
	err := f.createProof(ctx, result)
	if err == nil {
		return nil
	}
	if stored, readErr := parseFile(f.proofPath, receipt.ReadPaymentProof); readErr == nil && bytes.Equal(stored.Transfer, result.EncodedTransfer) {
		return storage.SyncParentDirectory(f.proofPath)
	}
	return err
}

func (f *payFlags) createProof(ctx context.Context, result *wallet.Result) error {
	if err := f.checkProofPath(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	proof, err := result.ProvePayment(ctx)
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
