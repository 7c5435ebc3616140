package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/payout"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const progressInterval = 100 * time.Millisecond

func (f *payFlags) addFileFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.filePath, "file", "", "CSV `file` of payments with the columns to, amount and optionally reference")
	flags.StringVar(&f.outcomesPath, "outcomes", "", "with --file: CSV `file` to write, with the status of each row")
	flags.StringVar(&f.gatewayURL, "gateway", "", "with --file: `URL` of a gateway that proves outcomes older than the validators' archive")
	flags.BoolVar(&f.isResume, "resume", false, "with --file: the changed file continues the recorded payout, so pay only its unpaid rows")
	flags.BoolVar(&f.isNew, "new", false, "pay even if an equal payment was interrupted, or with --file, is in another record of the payer")
	command.MarkFlagsOneRequired("to", "file")
	command.MarkFlagsRequiredTogether("to", "amount")
	for _, names := range [][]string{{"file", "to"}, {"file", "reference"}, {"file", "proof"}, {"to", "outcomes"}, {"to", "gateway"}, {"to", "resume"}, {"resume", "new"}} {
		command.MarkFlagsMutuallyExclusive(names...)
	}
}

func (f *payFlags) payFile(ctx context.Context, command *cobra.Command) error {
	rows, err := parseFile(f.filePath, payout.ReadRows)
	if err != nil {
		return fmt.Errorf("%w; this run sent nothing", err)
	}
	options, err := f.buildPayoutOptions(ctx)
	if err != nil {
		return err
	}
	recordPath, err := f.locatePayoutRecord(options.Key.Public())
	if errors.Is(err, payout.ErrNoDefaultRecord) {
		return fmt.Errorf("%w; this run sent nothing. Name a directory on persistent storage with --record", err)
	} else if err != nil {
		return fmt.Errorf("%w: find the default --record: %w", client.ErrOutcomeUnknown, err)
	}
	record, err := storage.OpenDirectory(recordPath)
	if err != nil {
		return fmt.Errorf("--record: %w", err)
	}
	defer record.Close()
	if err := f.indexRecord(&options, recordPath); err != nil {
		return fmt.Errorf("add the record to the payer's index: %w; this run sent nothing\nThe configuration directory (XDG_CONFIG_HOME on Linux) must be writable", err)
	}
	outputs := outputFiles{usedPaths: []string{f.filePath, f.keyPath, f.getGenesisPath(), f.checkpointPath}}
	outcomes, err := outputs.createFile("outcomes", f.outcomesPath)
	if err != nil {
		return err
	}

	command.PrintErrf("Paying %d rows with the record %q; if interrupted, repeat the command\n", len(rows), recordPath)
	bar := progressbar.NewOptions(len(rows), progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(progressInterval), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
	options.Record, options.OnProgress = record, func(paidCount int) { _ = bar.Set(paidCount) } // Payments outlive a closed terminal.
	report, err := payout.Run(command.Context(), rows, options)
	command.PrintErrln()
	var outputErr error
	if report != nil {
		outputErr = PrintResult(command, report, f.asJSON)
		if report.EarlierCount == report.RowCount && err == nil {
			command.PrintErrln("Earlier runs paid every row. To pay them again, name a new directory with --record")
		}
		if outcomes != nil {
			outputErr = errors.Join(outputErr, report.WriteOutcomes(outcomes))
		}
	}
	printWarning(command, errors.Join(outputErr, outputs.closeFiles()))
	return addPayoutAdvice(err)
}

func (f *payFlags) locatePayoutRecord(payer protocol.Address) (string, error) {
	if f.recordPath != "" {
		return f.recordPath, nil
	}
	configDirectory, err := os.UserConfigDir()
	if err != nil {
		return "", err
	}
	return payout.LocateRecord(configDirectory, f.keyPath, f.newLedger().Networks, payer)
}

func (f *payFlags) indexRecord(options *payout.Options, recordPath string) error {
	configDirectory, err := os.UserConfigDir()
	if err == nil {
		err = options.IndexRecord(configDirectory, f.keyPath, recordPath, f.recordPath != "")
	}
	if f.isNew {
		options.OtherRecords = nil
	}
	return err
}

func (f *payFlags) buildPayoutOptions(ctx context.Context) (options payout.Options, err error) {
	ledger := f.newLedger()
	options = payout.Options{
		Ledger: ledger, Networks: ledger.Networks, Parameters: f.genesis.Parameters, Timeout: f.timeout,
		AllowOtherFiles: f.recordPath != "" || f.isResume, AllowChangedFile: f.isResume,
	}
	if options.Key, err = keys.ReadAccount(f.keyPath); err != nil {
		return options, err
	}
	if f.gatewayURL != "" {
		if options.History, err = f.client.NewGateway(f.gatewayURL, f.timeout); err != nil {
			return options, fmt.Errorf("--gateway: %w", err)
		}
	}
	options.After = f.getTokens(ctx)
	options.FileName, err = filepath.Abs(f.filePath)
	return options, err
}

func addPayoutAdvice(err error) error {
	const newPaymentsAdvice = "If all of its rows are new payments, name a new directory with --record"
	switch {
	case errors.Is(err, payout.ErrOtherFile):
		return fmt.Errorf("%w\nIf the file is a renamed copy, pass --resume. %s", err, newPaymentsAdvice)
	case errors.Is(err, payout.ErrChangedFile):
		return fmt.Errorf("%w\nTo pay only the rows that are not yet paid, pass --resume. %s", err, newPaymentsAdvice)
	case errors.Is(err, payout.ErrOtherRecord):
		return fmt.Errorf("%w\nTo continue that payout, pass its directory as --record. To pay the rows again, pass --new", err)
	case errors.Is(err, payout.ErrTruncatedRecord):
		return fmt.Errorf("%w\nRestore the complete record, or find the paid rows with `salvora history` and pay only the others with a new --record", err)
	case errors.Is(err, payout.ErrChangedRow):
		return fmt.Errorf("%w\nIf the file was edited, restore that transfer's row. %s", err, newPaymentsAdvice)
	}
	return err
}
