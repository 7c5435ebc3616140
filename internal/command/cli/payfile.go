package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/salvora/salvora/internal/command/payout"
	"github.com/salvora/salvora/protocol"
)

const progressInterval = 100 * time.Millisecond

func (f *payFlags) addFileFlags(command *cobra.Command) {
	f.readRows = sync.OnceValues(func() ([]payout.Row, error) { return parseFile(f.filePath, payout.ReadRows) })
	flags := command.Flags()
	flags.StringVar(&f.filePath, "file", "", "CSV `file` of payments with the columns to, amount and optionally reference")
	flags.StringVar(&f.outcomesPath, "outcomes", "", "with --file: CSV `file` to write, with the status of each row")
	flags.BoolVar(&f.isResume, "resume", false, "with --file: the changed or renamed file continues the payout, so pay only its unpaid rows")
	flags.BoolVar(&f.isNew, "new", false, "pay even if an equal payment without a name was interrupted, or with --file, is in another payout or may replace a paid row")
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
	rows, err := f.readRows()
	if err != nil {
		return fmt.Errorf("%w; this run sent nothing", err)
	}
	fileName, err := filepath.Abs(f.filePath)
	if err != nil {
		return err
	}
	outputs := f.newOutputFiles()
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
	command.PrintErrf("Paying %d rows; if interrupted, repeat the command\n", len(rows))
	bar := progressbar.NewOptions(len(rows), progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(progressInterval), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
	report, err := payout.Run(command.Context(), rows, payout.Options{
		Ledger: w.Ledger, Payer: w.Payer, Records: w.Records, Address: w.Address,
		Networks: w.Ledger.Networks, After: w.After, JournalDirectories: w.Journal.ListDirectories(),
		Name: f.getName(), RecordPath: f.getTypedName(), IsIdempotencyKey: f.idempotencyKey != "", CreatedAt: f.createdAt, MaxCharge: f.maxCharge,
		FileName: fileName, IsResume: f.isResume, IgnoresOtherPayouts: f.isNew, Timeout: f.timeout,
		OnProgress: func(addedCount int) { _ = bar.Add(addedCount) }, // Payments outlive a closed terminal.
		OnWait:     func(duration time.Duration, reason string) { printWait(command, duration, reason) },
		OnWarning:  func(err error) { printWarning(command, err) },
		// If this run is killed, the outcomes of an earlier one must not list the rows that it has paid as unpaid.
		BeforeSigning: func() error { return f.replaceOutcomes(func(io.Writer, []byte) error { return nil }) },
	})
	command.PrintErrln()
	printWarning(command, PrintResult(command, report, f.asJSON))
	if report.EarlierCount == report.RowCount && err == nil {
		command.PrintErrln("Earlier runs paid every row. To pay them again, give the payout a new name")
	}
	var outcomesErr error
	if outcomes != nil {
		outcomesErr = report.WriteOutcomes(outcomes, f.readOutcomes())
	}
	if outcomesErr = errors.Join(outcomesErr, outputs.closeFiles()); outcomesErr != nil {
		outcomesErr = fmt.Errorf("--outcomes is incomplete: %w; repeat the command, which pays no row twice", outcomesErr)
	}
	return errors.Join(addPayoutAdvice(err), outcomesErr)
}

// newOutputFiles makes the payer the subject, because the rows of all payers have the same transfer ids.
func (f *payFlags) newOutputFiles() outputFiles {
	outputs := outputFiles{inputPaths: []string{f.filePath, f.keyPath, f.getGenesisPath(), f.checkpointPath}}
	if key, err := f.readKey(); err == nil { // openWallet reports the error.
		outputs.subject = protocol.Address(key.Public()).String()
	}
	return outputs
}

// readOutcomes returns the contents of --outcomes, or nil unless it is a readable regular file. It omits the rows of another payer.
func (f *payFlags) readOutcomes() []byte {
	if info, err := os.Stat(f.outcomesPath); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	text, _ := os.ReadFile(f.outcomesPath) // openFile reports the error.
	if outputs := f.newOutputFiles(); len(text) > 0 && !outputs.matchesSubject(f.outcomesPath) {
		return []byte(payout.OutcomesHeader)
	}
	return text
}

// replaceOutcomes passes the earlier contents of --outcomes to write, if there are any.
func (f *payFlags) replaceOutcomes(write func(writer io.Writer, earlier []byte) error) error {
	earlier := f.readOutcomes()
	if len(earlier) == 0 {
		return nil
	}
	outputs := f.newOutputFiles()
	outcomes, err := outputs.openFile("outcomes", f.outcomesPath, payout.OutcomesHeader)
	if err != nil {
		return err
	}
	_, err = outcomes.Write(nil)
	return errors.Join(err, write(outcomes, earlier), outputs.closeFiles())
}

// resetOutcomes runs before anything can fail, so that --outcomes never describes another payout, or a row as unpaid by an
// earlier proof.
func (f *payFlags) resetOutcomes() error {
	if f.filePath == "" {
		return nil
	}
	return f.replaceOutcomes(func(writer io.Writer, earlier []byte) error {
		rows, _ := f.readRows() // payFile reports the error.
		return payout.NewUnknownReport(rows, f.getName()).WriteOutcomes(writer, earlier)
	})
}

func addPayoutAdvice(err error) error {
	const newPaymentsAdvice = "If all of its rows are new payments, pass a new --idempotency-key"
	switch {
	case errors.Is(err, payout.ErrOtherFile):
		return fmt.Errorf("%w\nIf the file was renamed, moved or copied, pass --resume. %s", err, newPaymentsAdvice)
	case errors.Is(err, payout.ErrChangedFile):
		return fmt.Errorf("%w\nTo pay only the rows that are not yet paid, pass --resume. %s", err, newPaymentsAdvice)
	case errors.Is(err, payout.ErrAmbiguousCorrection):
		return fmt.Errorf("%w\nTo correct a file, keep its paid rows and add none of another file. To pay the unpaid rows and replace no file, pass --new", err)
	case errors.Is(err, payout.ErrOtherPayout):
		return fmt.Errorf("%w\nTo continue that payout, use its name. To pay the rows again, pass --new", err)
	case errors.Is(err, payout.ErrChangedRow):
		return fmt.Errorf("%w\nKeep each paid row in the file as it was paid; it is not paid again. %s", err, newPaymentsAdvice)
	}
	return err
}
