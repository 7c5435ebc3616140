package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

// classifyFailures passes every error of command through classifyFailure, those of its flags too.
func (f *payFlags) classifyFailures(command *cobra.Command) {
	checkArguments, run := command.Args, command.RunE
	command.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		// Parsing has stopped at the invalid flag, and the name may follow it.
		flags := command.Flags()
		flags.ParseErrorsAllowlist.UnknownFlags = true
		_ = flags.ParseAll(os.Args[1:], func(flag *pflag.Flag, value string) error {
			_ = flag.Value.Set(value) // err reports the first invalid value.
			return nil
		})
		return f.classifyFailure(errors.Join(err, f.resetOutcomes()))
	})
	command.Args = func(command *cobra.Command, arguments []string) error {
		return f.classifyFailure(cmp.Or(f.resetOutcomes(), checkArguments(command, arguments), command.ValidateRequiredFlags(), command.ValidateFlagGroups()))
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return f.classifyFailure(run(command, arguments))
	}
}

// classifyFailure keeps err from giving exit code 1, not paid, to a single payment that another command may have sent.
func (f *payFlags) classifyFailure(err error) error {
	if f.filePath != "" && errors.Is(err, protocol.ErrOldFormat) { // The rows may be paid on the successor.
		return markUnknown(err)
	}
	if err == nil || f.filePath != "" && f.payee == "" || errors.Is(err, wallet.ErrNotPaid) || errors.Is(err, errNoProof) || !f.mayHaveEarlierPayment() {
		return err
	}
	return markUnknown(err)
}

// mayHaveEarlierPayment judges by the flags, as far as they are valid. A name can have been paid on any machine.
func (f *payFlags) mayHaveEarlierPayment() bool {
	order, err := f.parseOrder()
	if err != nil || f.getTypedName() != "" {
		return err == nil
	}
	return !f.isNew && (wallet.MayHaveInterruptedPayment(f.keyPath, order.Payments[0], order.Reference) ||
		payerrecord.MayHaveInterruptedPayment(f.keyPath, payerrecord.Contents{Payment: order.Payments[0], Reference: f.reference}))
}

func markUnknown(err error) error {
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
}
