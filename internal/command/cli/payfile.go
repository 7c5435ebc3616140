package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/payout"
	"github.com/salvora/salvora/internal/command/wallet"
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
	flags.BoolVar(&f.isResume, "resume", false, "with --file: the changed or renamed file continues the recorded payout, so pay only its unpaid rows")
	flags.BoolVar(&f.isNew, "new", false, "pay even if an equal payment was interrupted, or with --file, is in another record of the payer")
	command.MarkFlagsOneRequired("to", "file")
	command.MarkFlagsRequiredTogether("to", "amount")
	for _, names := range [][]string{{"file", "to"}, {"file", "reference"}, {"file", "proof"}, {"to", "outcomes"}, {"to", "gateway"}, {"to", "resume"}} {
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
	index, configDirectory, err := f.openPayoutIndex(options.Key.Public())
	if err != nil {
		return fmt.Errorf("open the payer's index: %w; this run sent nothing\nThe configuration directory (XDG_CONFIG_HOME on Linux) must be writable", err)
	}
	recordPath := f.recordPath
	if recordPath == "" {
		err = index.RunLocked(ctx, func() (err error) {
			recordPath, err = payout.LocateRecord(configDirectory, f.keyPath, options.Networks, options.Key.Public())
			return err
		})
	}
	if err == nil {
		recordPath, err = storage.ResolvePath(recordPath)
	}
	if errors.Is(err, payout.ErrNoDefaultRecord) {
		return fmt.Errorf("%w; this run sent nothing. Name a directory on persistent storage with --record", err)
	} else if err != nil {
		return fmt.Errorf("%w: find the --record: %w", client.ErrOutcomeUnknown, err)
	}
	record, err := storage.OpenDirectory(recordPath)
	if err != nil {
		if _, statErr := os.Stat(recordPath); !errors.Is(statErr, fs.ErrNotExist) {
			return fmt.Errorf("%w: --record: %w", client.ErrOutcomeUnknown, err)
		}
		return fmt.Errorf("--record: %w", err)
	}
	defer record.Close()
	options.Index = &payout.RecordIndex{Index: index, KeyPath: f.keyPath, RecordPath: recordPath, NamedPath: f.recordPath, Networks: options.Networks}
	outputs := outputFiles{inputPaths: []string{f.filePath, f.keyPath, f.getGenesisPath(), f.checkpointPath}}
	outcomes, err := outputs.openFile("outcomes", f.outcomesPath, payout.OutcomesHeader)
	if err != nil {
		return err
	}

	command.PrintErrf("Paying %d rows with the record %q; if interrupted, repeat the command\n", len(rows), recordPath)
	bar := progressbar.NewOptions(len(rows), progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(progressInterval), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
	options.Record, options.OnProgress = record, func(paidCount int) { _ = bar.Set(paidCount) } // Payments outlive a closed terminal.
	// If this run is killed, the outcomes of an earlier one must not list the rows that it has paid as unpaid.
	options.BeforeSigning = sync.OnceValue(func() error { return discardOutputs(outcomes) })
	report, err := payout.Run(command.Context(), rows, options)
	command.PrintErrln()
	var outputErr, outcomesErr error
	if report != nil {
		outputErr = PrintResult(command, report, f.asJSON)
		if report.EarlierCount == report.RowCount && err == nil {
			command.PrintErrln("Earlier runs paid every row. To pay them again, name a new directory with --record")
		}
		if outcomes != nil && !report.IsRefused() {
			outcomesErr = errors.Join(options.BeforeSigning(), report.WriteOutcomes(outcomes))
		}
	}
	printWarning(command, outputErr)
	if outcomesErr = errors.Join(outcomesErr, outputs.closeFiles()); outcomesErr != nil {
		outcomesErr = fmt.Errorf("--outcomes is incomplete: %w; repeat the command, which pays no row twice", outcomesErr)
	}
	return errors.Join(addPayoutAdvice(err), outcomesErr)
}

// openPayoutIndex requires the replica in the configuration directory, through which copies of the key find the records.
func (f *payFlags) openPayoutIndex(payer protocol.Address) (index *wallet.Index, configDirectory string, err error) {
	if configDirectory, err = os.UserConfigDir(); err != nil {
		return nil, "", err
	}
	directory := wallet.GetPayerDirectory(configDirectory, payer)
	if err := storage.CreateDirectory(directory); err != nil {
		return nil, "", err
	}
	index, err = wallet.OpenIndex(f.keyPath, payer)
	if err == nil && !slices.ContainsFunc(index.Replicas, func(replica wallet.Replica) bool { return replica.Directory == directory && replica.IsWritable }) {
		err = fmt.Errorf("cannot lock a file in %s", directory)
	}
	return index, configDirectory, err
}

func (f *payFlags) buildPayoutOptions(ctx context.Context) (options payout.Options, err error) {
	ledger := f.newLedger()
	options = payout.Options{
		Ledger: ledger, Networks: ledger.Networks, Parameters: f.genesis.Parameters, Timeout: f.timeout,
		AllowOtherFiles: f.isResume, AllowChangedFile: f.isResume, IgnoreOtherRecords: f.isNew,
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
		return fmt.Errorf("%w\nIf the file was renamed, moved or copied, pass --resume. %s", err, newPaymentsAdvice)
	case errors.Is(err, payout.ErrChangedFile):
		return fmt.Errorf("%w\nTo pay only the rows that are not yet paid, pass --resume. %s", err, newPaymentsAdvice)
	case errors.Is(err, payout.ErrOtherRecord):
		return fmt.Errorf("%w\nTo continue that payout, pass its directory as --record. To pay the rows again, pass --new", err)
	case errors.Is(err, payout.ErrTruncatedRecord):
		return fmt.Errorf("%w\nRestore the complete record, or find the paid rows with `salvora history` and pay only the others with a new --record and --new", err)
	case errors.Is(err, payout.ErrChangedRow):
		return fmt.Errorf("%w\nIf the file was edited, restore that transfer's row. %s", err, newPaymentsAdvice)
	}
	return err
}
