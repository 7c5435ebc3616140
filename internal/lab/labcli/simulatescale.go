package labcli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/simulator/scale"
	"github.com/salvora/salvora/protocol"
)

func newSimulateScaleCommand() *cobra.Command {
	var options scale.Options
	var searchPassCount int
	var asJSON, isInternet, isLogging bool
	command := &cobra.Command{
		Use:   "simulate-scale",
		Short: "Simulate a full-size network under load and faults, and report payment latency and the use of CPU and links",
		Example: "  salvora-lab simulate-scale --validators 4000 --committees 40 --root-size 600 --hardware mixed --rate 60000\n" +
			"  salvora-lab simulate-scale --validators 100 --committees 4 --hardware mixed --rate 6000 --fault kill:root-leader+10%@10s",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.OnProgress = func(elapsed time.Duration) {
				if elapsed%bench.WindowDuration == 0 {
					command.PrintErrf("simulated %v\n", elapsed)
				}
			}
			if isInternet {
				options.RoundTrip, options.LossPercent = 105*time.Millisecond, 0.5
			}
			if isLogging {
				options.Log = command.ErrOrStderr()
			}
			report, err := runScaleSimulation(command, options, searchPassCount)
			if err != nil {
				return err
			}
			if err = cli.PrintResult(command, report, asJSON); err == nil && report.Settled < report.Submitted {
				err = fmt.Errorf("only %d of %d transfers settled", report.Settled, report.Submitted)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.ValidatorCount, "validators", 1000, "number of validators")
	flags.IntVar(&options.CommitteeCount, "committees", 10, "number of committees")
	flags.IntVar(&options.RootSize, "root-size", 0, "seats of the root committee (default: as in cluster up)")
	flags.DurationVar(&options.RootInterval, "round", 0, "time between root blocks (default: as in cluster up)")
	flags.DurationVar(&options.EpochDuration, "epoch", genesis.DefaultEpochDuration, "time between reshuffles")
	flags.StringVar(&options.Hardware, "hardware", "", "limit each validator's CPU and bandwidth by a `profile`: mixed")
	flags.IntVar(&options.Rate, "rate", 200, "transfers per second")
	flags.DurationVar(&options.Duration, "duration", genesis.DefaultEpochDuration, "simulated time under load")
	flags.StringVar(&options.Workload, "workload", bench.WorkloadRetail, "distribution of payers and payees: retail or uniform")
	flags.Uint64Var(&options.AccountCount, "accounts", 0, "number of accounts (default: 1000 for each committee)")
	options.AccountPrice = new(protocol.Amount)
	flags.Uint64Var((*uint64)(options.AccountPrice), "account-price", 0, "least payment that needs no proof of its payee; the workloads pay 1 to 4 units")
	flags.IntVar(&options.BurstRate, "burst-rate", 0, "transfers per second that one more payer sends from 5 s to 15 s")
	flags.DurationVar(&options.WarmUp, "warm-up", time.Minute, "simulated time between genesis and the load")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", 10*time.Second, "simulated time to wait for open transfers after the load")
	flags.StringArrayVar(&options.Faults, "fault", nil, "repeatable; times count from the start of the load: "+scale.FaultSyntax)
	flags.Float64Var(&options.AttackerShare, "attackers", 0, "share of the validators that run --behaviors")
	flags.StringSliceVar(&options.Behaviors, "behaviors", nil, "comma-separated adversary behaviors")
	flags.IntVar(&searchPassCount, "search", 0, "`passes` of a search for the durations in --behaviors that maximize the worst committee's p99")
	flags.DurationVar(&options.RoundTrip, "round-trip", 0, "round trip between all validators (default: the profile wan)")
	flags.DurationVar(&options.AddedRoundTrip, "added-round-trip", 0, "time added to each round trip")
	flags.Float64Var(&options.CPUFactor, "cpu-factor", 1, "multiplier of all CPU times")
	flags.BoolVar(&options.HasCongestionControl, "cubic", false, "limit each connection by CUBIC, with slow start after idle")
	flags.Float64Var(&options.LossPercent, "loss", 0, "`percent` of the packets that are lost and retransmitted; implies --cubic")
	flags.BoolVar(&isInternet, "internet", false, "short for --round-trip 105ms --loss 0.5")
	flags.BoolVar(&isLogging, "log", false, "write the validators' logs to stderr, with simulated times")
	command.MarkFlagsRequiredTogether("attackers", "behaviors")
	command.MarkFlagsMutuallyExclusive("internet", "round-trip")
	command.MarkFlagsMutuallyExclusive("internet", "loss")
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed")
	cli.AddJSONFlag(command, &asJSON)
	return command
}

// runScaleSimulation returns the report of one run, or of the strongest attack after searchPassCount passes.
func runScaleSimulation(command *cobra.Command, options scale.Options, searchPassCount int) (*scale.Report, error) {
	if searchPassCount <= 0 {
		return scale.Run(command.Context(), options)
	}
	options.OnProgress = nil
	best, report, err := scale.SearchAttack(command.Context(), options, searchPassCount, func(behaviors []string, report *scale.Report) {
		command.PrintErrf("p50 %.0f ms, worst p99 %.0f ms, unsettled %d: %s\n",
			report.SettleP50Millis, report.WorstCommitteeSettleP99Millis, report.Submitted-report.Settled, strings.Join(behaviors, ","))
	})
	if err == nil {
		command.PrintErrf("strongest: --behaviors %s\n", strings.Join(best, ","))
	}
	return report, err
}
