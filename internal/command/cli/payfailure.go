package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/protocol"
)

// classifyFailures passes every error of command through classifyFailure, those of its flags too.
func (f *payFlags) classifyFailures(command *cobra.Command) {
	checkArguments, run := command.Args, command.RunE
	command.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		// Parsing has stopped at the invalid flag, and --record may follow it.
		flags := command.Flags()
		flags.ParseErrorsAllowlist.UnknownFlags = true
		_ = flags.ParseAll(os.Args[1:], func(flag *pflag.Flag, value string) error {
			_ = flag.Value.Set(value) // err reports the first invalid value.
			return nil
		})
		return f.classifyFailure(command, err)
	})
	command.Args = func(command *cobra.Command, arguments []string) error {
		return f.classifyFailure(command, cmp.Or(checkArguments(command, arguments), command.ValidateRequiredFlags(), command.ValidateFlagGroups()))
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return f.classifyFailure(command, run(command, arguments))
	}
}

// classifyFailure keeps err from giving exit code 1, not paid, to a single payment that another command may have sent.
func (f *payFlags) classifyFailure(command *cobra.Command, err error) error {
	if f.filePath != "" && errors.Is(err, protocol.ErrOldFormat) { // The rows may be paid on the successor.
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	if err == nil || f.filePath != "" && f.payee == "" || errors.Is(err, wallet.ErrNotPaid) || errors.Is(err, client.ErrOutcomeUnknown) ||
		errors.Is(err, errNoProof) || !f.hasEarlierPayment(command) {
		return err
	}
	return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
}

// hasEarlierPayment reports whether the flags, as far as they are valid, may name a recorded payment.
func (f *payFlags) hasEarlierPayment(command *cobra.Command) bool {
	if info, err := os.Stat(f.recordPath); !errors.Is(err, fs.ErrNotExist) && (err != nil || info.Size() > 0) {
		return true
	}
	order, err := parsePayment(f.payee, f.amount)
	if err != nil {
		return false
	}
	_, unsigned, orderErr := f.parseOrder()
	network, networkErr := protocol.ReadGenesis(f.getGenesisPath())
	if orderErr != nil || networkErr != nil {
		return !f.isNew && wallet.MayHaveAbandonedPayment(f.keyPath, &protocol.Transfer{Payments: []protocol.Payment{order}, Reference: []byte(f.reference)})
	}
	store, _, err := f.openStore(unsigned, network)
	if err != nil {
		return true
	}
	defer store.Close()
	ctx, cancel := applyTimeoutFlag(command, f.timeout)
	defer cancel()
	payment, err := store.FindPayment(ctx)
	if payment != nil || errors.Is(err, client.ErrOutcomeUnknown) {
		return true
	}
	err = store.CheckUnlistedNetworks()
	printWarning(command, err)
	return err != nil
}
