package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

func newHoldCommand() *cobra.Command {
	return NewCommandGroup("hold", "Reserve funds, and capture or release them later",
		newHoldOpenCommand(), newHoldCaptureCommand(), newHoldVoidCommand(), newHoldShowCommand())
}

// holdResult is the output of a command that sends a transfer.
type holdResult struct {
	Hold   *protocol.Hold      `json:"hold"`
	Status string              `json:"status"`
	Reason string              `json:"reason,omitempty"`
	ID     protocol.TransferID `json:"id"`
	Amount protocol.Amount     `json:"amount"` // Held by an open, or paid by a capture.
	Expiry time.Time           `json:"expiry"`
	Tokens []protocol.Token    `json:"tokens"`

	kind protocol.TransferKind
}

func (r *holdResult) WriteText(writer io.Writer) (err error) {
	switch {
	case r.Status != client.StatusCommitted.String() && r.Status != client.StatusSettled.String():
	case r.kind == protocol.KindOpen:
		_, err = fmt.Fprintln(writer, r.Hold)
	case r.kind == protocol.KindCapture:
		_, err = fmt.Fprintf(writer, "Captured %d: %s\n", r.Amount, r.Status)
	default:
		_, err = fmt.Fprintln(writer, "Released the rest of the hold")
	}
	return err
}

// holdFlags is the common part of the commands that send a transfer.
type holdFlags struct {
	connection
	keyPath, reference string
}

// holdSender gets a nil hold for an open.
type holdSender func(ctx context.Context, key *protocol.SigningKey, hold *protocol.Hold) (client.Receipt, error)

func (f *holdFlags) newSendCommand(use, summary, keyOwner string, argumentCount int, send holdSender) *cobra.Command {
	command := f.newCommand(use, summary, defaultPayTimeout, func(ctx context.Context, command *cobra.Command) (err error) {
		var hold *protocol.Hold
		if argumentCount > 0 {
			hold, err = protocol.ParseHold(command.Flags().Arg(0))
		}
		key, keyErr := keys.ReadAccount(f.keyPath)
		if err := cmp.Or(err, keyErr); err != nil {
			return err
		}
		receipt, err := send(ctx, key, hold)
		return f.reportReceipt(command, receipt, err)
	})
	command.Long = command.Short + fmt.Sprintf(".\n\nExit code 0 means done, 1 means not done, and %d means that the outcome is unknown.", exitCodeOutcomeUnknown)
	command.Args = cobra.ExactArgs(argumentCount)
	command.Flags().StringVar(&f.keyPath, "key", "", "key `file` of "+keyOwner)
	f.addAfterFlag(command)
	addCheckpointFlag(command, &f.checkpointPath)
	RequireFlags(command, "key")
	return command
}

func (f *holdFlags) addReferenceFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.reference, "reference", "", fmt.Sprintf("`text` of up to %d bytes that the transfer includes", protocol.MaxReferenceSize))
}

// reportReceipt prints the receipt of a transfer that was sent, and returns the command's error.
func (f *holdFlags) reportReceipt(command *cobra.Command, receipt client.Receipt, err error) error {
	if charge, isTooHigh := errors.AsType[*client.ChargeError](err); isTooHigh {
		return fmt.Errorf("%w\nTo let the hold pay that charge, pass --max-charge %d", err, charge.Required)
	}
	transfer := receipt.Transfer
	if transfer == nil {
		return err
	}
	hold := &transfer.Hold.Terms
	result := &holdResult{
		Hold: hold, Status: receipt.Status.String(), Reason: receipt.Reason, ID: transfer.ID, Amount: transfer.Total(), Expiry: hold.Expiry.Time(),
		Tokens: append([]protocol.Token{}, receipt.Tokens...), kind: transfer.GetKind(),
	}
	if result.kind == protocol.KindOpen {
		result.Amount = hold.Amount
	}
	printWarning(command, PrintResult(command, result, f.asJSON))
	switch {
	case errors.Is(err, client.ErrNotSettled): // It is irrevocable, so a repetition would pay twice.
		printWarning(command, err)
		return nil
	case errors.Is(err, client.ErrOutcomeUnknown):
		return fmt.Errorf("%w\nThe %s can execute up to block time %s. Before repeating it, check a later block time with: salvora hold show %s",
			err, result.kind, transfer.GetValidUntil().Time().Format(time.RFC3339), hold)
	}
	return err
}

func addAmountFlag(command *cobra.Command, name, usage string, set func(protocol.Amount)) {
	command.Flags().Func(name, usage, func(text string) error {
		amount, err := protocol.ParseAmount(text)
		set(amount)
		return err
	})
}

func addAddressFlag(command *cobra.Command, name, usage string, set func(protocol.Address)) {
	command.Flags().Func(name, usage, func(text string) error {
		address, err := protocol.ParseAddress(text)
		set(address)
		return err
	})
}

func newHoldOpenCommand() *cobra.Command {
	var f holdFlags
	var options client.HoldOptions
	command := f.newSendCommand("open --dir D --key FILE --to ADDRESS --amount N --duration T", "Reserve funds for some payees, and print the hold's id", "the payer", 0,
		func(ctx context.Context, key *protocol.SigningKey, _ *protocol.Hold) (client.Receipt, error) {
			options.Reference = []byte(f.reference)
			_, receipt, err := f.client.OpenHold(ctx, key, options, f.after...)
			return receipt, err
		})
	addAddressFlag(command, "to", fmt.Sprintf("`address` that captures may pay; repeatable up to %d times", protocol.MaxHoldPayees),
		func(payee protocol.Address) { options.Payees = append(options.Payees, payee) })
	addAmountFlag(command, "amount", "most `units` that captures may take", func(amount protocol.Amount) { options.Amount = amount })
	command.Flags().DurationVar(&options.Duration, "duration", 0, "time after which the rest returns to the payer")
	addAddressFlag(command, "capture-key", "`address` whose key may capture and void (default: the first --to)", func(key protocol.Address) { options.CaptureKey = &key })
	addAddressFlag(command, "voucher-key", "`address` whose key must sign for every captured amount", func(key protocol.Address) { options.VoucherKey = &key })
	addAmountFlag(command, "charge-reserve", fmt.Sprintf("further `units` for the charges of captures (default: the fees of %d captures to every payee)", client.DefaultReservedCaptures),
		func(amount protocol.Amount) { options.ChargeReserve = &amount })
	f.addReferenceFlag(command)
	RequireFlags(command, "to", "amount", "duration")
	return command
}

func newHoldCaptureCommand() *cobra.Command {
	var f holdFlags
	var capture client.Capture
	var payees []protocol.Address
	var amounts []protocol.Amount
	var isFree bool
	command := f.newSendCommand("capture ID --dir D --key FILE ([--to ADDRESS] --amount N)... [--final]", "Pay from a hold, to one payee or as an atomic split", "the capture key", 1,
		func(ctx context.Context, key *protocol.SigningKey, hold *protocol.Hold) (client.Receipt, error) {
			if len(payees) == 0 && len(hold.Payees) == 1 {
				payees = hold.Payees
			}
			if len(payees) != len(amounts) {
				return client.Receipt{}, fmt.Errorf("%d --to and %d --amount, expected one --to for each --amount; the hold's payees are %v", len(payees), len(amounts), hold.Payees)
			}
			for index, payee := range payees {
				capture.Payments = append(capture.Payments, protocol.Payment{Payee: payee, Amount: amounts[index]})
			}
			if isFree { // A MaxCharge of 0 means the fees.
				if _, err := f.client.GetLimitedCharge(ctx, 0, capture.Payments...); err != nil {
					return client.Receipt{}, err
				}
			}
			capture.Reference = []byte(f.reference)
			return f.client.CaptureHold(ctx, key, hold, capture, f.after...)
		})
	addAddressFlag(command, "to", "`address` of a payee; repeatable (default: the hold's only payee)", func(payee protocol.Address) { payees = append(payees, payee) })
	addAmountFlag(command, "amount", "`units` for the --to at the same position; repeatable", func(amount protocol.Amount) { amounts = append(amounts, amount) })
	command.Flags().BoolVar(&capture.IsFinal, "final", false, "release the rest of the hold")
	addAmountFlag(command, "max-captured", "most `units` that all captures may total after this one, so that a repetition cannot pay twice",
		func(amount protocol.Amount) { capture.MaxCaptured = max(amount, 1) })
	addAmountFlag(command, "max-charge", "most `units` that fees and account prices may cost the hold (default: the fees alone)",
		func(amount protocol.Amount) { capture.MaxCharge, isFree = amount, amount == 0 })
	command.Flags().Func("voucher", "`text` of a voucher, if the hold has a voucher key", func(text string) error {
		capture.Voucher = new(protocol.Voucher)
		return capture.Voucher.UnmarshalText([]byte(text))
	})
	f.addReferenceFlag(command)
	RequireFlags(command, "amount")
	return command
}

func newHoldVoidCommand() *cobra.Command {
	var f holdFlags
	return f.newSendCommand("void ID --dir D --key FILE", "Return the rest of a hold to its payer", "the capture key", 1,
		func(ctx context.Context, key *protocol.SigningKey, hold *protocol.Hold) (client.Receipt, error) {
			return f.client.VoidHold(ctx, key, hold, f.after...)
		})
}

type holdStateResult struct {
	IsOpen        bool               `json:"open"`
	Payer         protocol.Address   `json:"payer"`
	Payees        []protocol.Address `json:"payees"`
	CaptureKey    protocol.Address   `json:"capture_key"`
	VoucherKey    *protocol.Address  `json:"voucher_key"`
	Amount        protocol.Amount    `json:"amount"`
	Remaining     protocol.Amount    `json:"remaining"`
	ChargeReserve protocol.Amount    `json:"charge_reserve"`
	Deposit       protocol.Amount    `json:"deposit"`
	Expiry        time.Time          `json:"expiry"`
	BlockTime     time.Time          `json:"block_time"`
	AsOf          time.Time          `json:"as_of"`
}

func (r *holdStateResult) WriteText(writer io.Writer) error {
	state := "Not open"
	if r.IsOpen {
		state = fmt.Sprintf("%d of %d remain", r.Remaining, r.Amount)
	}
	_, err := fmt.Fprintf(writer, "%s at block time %s\nPayer: %s\nPayees: %v\nCapture key: %s\nExpiry: %s\n",
		state, r.BlockTime.Format(time.RFC3339), r.Payer, r.Payees, r.CaptureKey, r.Expiry.Format(time.RFC3339))
	if err == nil && r.VoucherKey != nil {
		_, err = fmt.Fprintf(writer, "Voucher key: %s\n", r.VoucherKey)
	}
	return err
}

func newHoldShowCommand() *cobra.Command {
	var c connection
	command := c.newCommand("show ID --dir D", "Print a hold's terms, and its state verified against the root chain", defaultReadTimeout,
		func(ctx context.Context, command *cobra.Command) error {
			hold, err := protocol.ParseHold(command.Flags().Arg(0))
			if err != nil {
				return err
			}
			state, err := c.client.AwaitHold(ctx, hold, c.after...)
			if err != nil {
				return err
			}
			return PrintResult(command, &holdStateResult{
				IsOpen: state.IsOpen(), Payer: hold.Payer, Payees: hold.Payees, CaptureKey: hold.CaptureKey, VoucherKey: hold.VoucherKey, Amount: hold.Amount,
				Remaining: state.Remaining, ChargeReserve: state.ChargeReserve, Deposit: state.Deposit,
				Expiry: hold.Expiry.Time(), BlockTime: state.Payer.BlockTime.Time(), AsOf: state.Payer.Timestamp.Time(),
			}, c.asJSON)
		})
	command.Args = cobra.ExactArgs(1)
	c.addAfterFlag(command)
	addCheckpointFlag(command, &c.checkpointPath)
	return command
}
