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

	"github.com/salvora/salvora/internal/command/payout"
)

const progressInterval = 100 * time.Millisecond

func (f *payFlags) addFileFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.filePath, "file", "", "CSV `file` of payments with the columns to, amount and optionally reference")
	flags.StringVar(&f.outcomesPath, "outcomes", "", "with --file: CSV `file` to write, with the status of each row")
	flags.BoolVar(&f.isResume, "resume", false, "with --file: the changed or renamed file continues the payout, so pay only its unpaid rows")
	flags.BoolVar(&f.isNew, "new", false, "pay even if an equal payment without a name was interrupted, or with --file, is in another payout")
	command.MarkFlagsOneRequired("to", "request", "file")
	command.MarkFlagsRequiredTogether("to", "amount")
	for _, names := range [][]string{
		{"file", "to"}, {"file", "reference"}, {"file", "proof"}, {"to", "outcomes"}, {"to", "resume"},
		{"request", "to"}, {"request", "reference"}, {"request", "file"}, {"request", "outcomes"}, {"request", "resume"},
	} {
		command.MarkFlagsMutuallyExclusive(names...)
	}
}

func (f *payFlags) payFile(ctx context.Context, command *cobra.Command) error {
	rows, err := parseFile(f.filePath, payout.ReadRows)
	if err != nil {
		return fmt.Errorf("%w; this run sent nothing", err)
	}
	fileName, err := filepath.Abs(f.filePath)
	if err != nil {
		return err
	}
	outputs := outputFiles{inputPaths: []string{f.filePath, f.keyPath, f.getGenesisPath(), f.checkpointPath}}
	outcomes, err := outputs.openFile("outcomes", f.outcomesPath, payout.OutcomesHeader)
	if err != nil {
		return err
	}
	w, closeWallet, err := f.openWallet(ctx, command)
	if err != nil {
		return errors.Join(err, outputs.closeFiles())
	}
	defer closeWallet()

	_ = f.client.RefreshPrices(ctx) // The payout's own reads fail too.
	rules := f.genesis.GetRules()
	rules.SetRuleSet(f.client.GetPriceLimits())
	command.PrintErrf("Paying %d rows; if interrupted, repeat the command\n", len(rows))
	bar := progressbar.NewOptions(len(rows), progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(progressInterval), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
	report, err := payout.Run(command.Context(), rows, payout.Options{
		Ledger: w.Ledger, Payer: w.Payer, Records: w.Records, Address: w.Address, Parameters: rules.Parameters,
		Networks: w.Ledger.Networks, After: w.After, JournalDirectory: w.Journal.Directory,
		Name: f.getName(), RecordPath: f.getTypedName(), IsIdempotencyKey: f.idempotencyKey != "", CreatedAt: f.createdAt, MaxCharge: f.maxCharge,
		FileName: fileName, IsResume: f.isResume, IgnoresOtherPayouts: f.isNew, Timeout: f.timeout,
		OnProgress: func(addedCount int) { _ = bar.Add(addedCount) }, // Payments outlive a closed terminal.
		OnWait: func(expiryTime time.Time) {
			command.PrintErrf("Waiting until %s, when the transfers of a run with other rows have expired\n", expiryTime.Format(time.TimeOnly))
		},
		OnWarning: func(err error) { printWarning(command, err) },
		// If this run is killed, the outcomes of an earlier one must not list the rows that it has paid as unpaid.
		BeforeSigning: func() error { return discardOutputs(outcomes) },
	})
	command.PrintErrln()
	printWarning(command, PrintResult(command, report, f.asJSON))
	if report.EarlierCount == report.RowCount && err == nil {
		command.PrintErrln("Earlier runs paid every row. To pay them again, give the payout a new name")
	}
	var outcomesErr error
	if outcomes != nil && !report.IsRefused() {
		outcomesErr = report.WriteOutcomes(outcomes)
	}
	if outcomesErr = errors.Join(outcomesErr, outputs.closeFiles()); outcomesErr != nil {
		outcomesErr = fmt.Errorf("--outcomes is incomplete: %w; repeat the command, which pays no row twice", outcomesErr)
	}
	return errors.Join(addPayoutAdvice(err), outcomesErr)
}

func addPayoutAdvice(err error) error {
	const newPaymentsAdvice = "If all of its rows are new payments, pass a new --idempotency-key"
	switch {
	case errors.Is(err, payout.ErrOtherFile):
		return fmt.Errorf("%w\nIf the file was renamed, moved or copied, pass --resume. %s", err, newPaymentsAdvice)
	case errors.Is(err, payout.ErrChangedFile):
		return fmt.Errorf("%w\nTo pay only the rows that are not yet paid, pass --resume. %s", err, newPaymentsAdvice)
	case errors.Is(err, payout.ErrOtherPayout):
		return fmt.Errorf("%w\nTo continue that payout, use its name. To pay the rows again, pass --new", err)
	case errors.Is(err, payout.ErrChangedRow):
		return fmt.Errorf("%w\nIf the file was edited, restore that transfer's row. %s", err, newPaymentsAdvice)
	}
	return err
}
