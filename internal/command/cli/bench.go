package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/command/cluster"
)

// defaultHistoryReadRate is the default of --read-rate with --history.
const defaultHistoryReadRate = 50

type benchFlags struct {
	options                              bench.Options
	workload                             bench.Workload
	tracePath, historyPath, outcomesPath string
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := newClusterSubcommand("bench --dir D (--workload W --rate R --duration T --seed K | --trace FILE)",
		"Send payments at scheduled times, measure their latency, and check the ledger", f.runBench)
	flags := command.Flags()
	flags.StringVar(&f.workload.Name, "workload", bench.WorkloadRetail, "generated traffic: retail or uniform")
	flags.StringVar(&f.options.Mode, "mode", bench.ModeBatch, "batch, or wallet for one call and one proof for each payment")
	flags.Float64Var(&f.workload.Rate, "rate", 0, "transfers per second")
	flags.DurationVar(&f.workload.Duration, "duration", 30*time.Second, "time over which the transfers are sent")
	flags.Uint64Var(&f.workload.Seed, "seed", 0, "seed of the payers, payees and amounts")
	flags.StringVar(&f.tracePath, "trace", "", "CSV `file` time_us,from,to,amount to replay")
	flags.StringVar(&f.historyPath, "history", "", "JSON-lines `file` for every request and answer")
	flags.StringVar(&f.outcomesPath, "outcomes", "", "CSV `file` for row,status")
	flags.DurationVar(&f.options.SigningTime, "signing-time", 0, "time to spend on signatures before the load, which then needs less CPU")
	flags.DurationVar(&f.options.Validity, "validity", client.DefaultValidity, "time after which a transfer expires")
	flags.DurationVar(&f.options.DrainTimeout, "drain-timeout", 0,
		fmt.Sprintf("wait for outcomes after the last send (default: --validity plus %v)", bench.DefaultDrainMargin))
	flags.DurationVar(&f.options.AuditTimeout, "audit-timeout", bench.DefaultAuditTimeout, "time for each of the two audits")
	flags.Float64Var(&f.options.ReadRate, "read-rate", 0, fmt.Sprintf("sampled balance reads per second (default %d with --history)", defaultHistoryReadRate))
	flags.IntVar(&f.options.HoldChainCount, "hold-chains", 0, "further payers that race split captures and a void against one hold after the other")
	flags.IntVar(&f.options.OrderChainCount, "order-chains", 0, "further payers that repeat orders with idempotency keys from several clients")
	flags.IntVar(&f.options.SpendChainCount, "spend-chains", 0, "further chains of batches that read and spend each credit as soon as it is settled")
	flags.BoolVar(&f.options.SkipReplay, "skip-replay", false, "do not compare balances with the outcomes, because other clients pay during the run")
	command.MarkFlagsOneRequired("rate", "trace")
	for _, name := range []string{"workload", "rate", "duration", "seed"} {
		command.MarkFlagsMutuallyExclusive("trace", name)
	}
	return command
}

func (f *benchFlags) runBench(command *cobra.Command, directory string, asJSON bool) (err error) {
	if err := checkPositiveFlags(command, "rate", "duration", "validity", "drain-timeout", "audit-timeout"); err != nil {
		return err
	}
	options := f.options
	options.Progress = command.ErrOrStderr()
	if f.historyPath != "" && !command.Flags().Changed("read-rate") {
		options.ReadRate = defaultHistoryReadRate
	}
	if options.Cluster, err = cluster.Open(directory); err != nil {
		return err
	}
	if accountCount := options.Cluster.Genesis.DevelopmentAccountCount; command.Flags().Changed("trace") {
		options.Schedule, err = parseFile(f.tracePath, func(reader io.Reader) (bench.Schedule, error) {
			return bench.ReadTrace(reader, accountCount)
		})
	} else {
		options.Schedule, err = bench.GenerateSchedule(f.workload, accountCount)
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(options.Validate(), options.Cluster.CheckRunning()); err != nil {
		return err
	}
	outputs := outputFiles{inputPaths: []string{f.tracePath}}
	defer func() { err = errors.Join(err, outputs.closeFiles()) }()
	if options.History, err = outputs.openFile("history", f.historyPath, bench.HistoryPrefix); err != nil {
		return err
	}
	if options.Outcomes, err = outputs.openFile("outcomes", f.outcomesPath, bench.OutcomesHeader); err != nil {
		return err
	}
	if err := discardOutputs(options.History, options.Outcomes); err != nil {
		return err
	}
	report, err := bench.Run(command.Context(), options)
	if err != nil {
		return err
	}
	return printBenchReport(command, report, asJSON)
}

// printBenchReport prints report, and returns an error if a check failed.
func printBenchReport(command *cobra.Command, report *bench.Report, asJSON bool) error {
	if err := PrintResult(command, report, asJSON); err != nil || report.Passed {
		return err
	}
	return fmt.Errorf("checks failed: %s", strings.Join(report.Violations, "; "))
}
