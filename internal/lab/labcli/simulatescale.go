package labcli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/simulator/scale"
)

func newSimulateScaleCommand() *cobra.Command {
	var options scale.Options
	var asJSON bool
	command := &cobra.Command{
		Use:     "simulate-scale",
		Short:   "Simulate a full-size network under wan delay, and report root traffic per validator and payment latency",
		Example: "  salvora-lab simulate-scale --validators 4000 --committees 40 --root-size 600 --hardware mixed",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.OnProgress = func(elapsed time.Duration) { command.PrintErrf("simulated %v\n", elapsed) }
			report, err := scale.Run(command.Context(), options)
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
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed")
	cli.AddJSONFlag(command, &asJSON)
	return command
}
