package labcli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/lab/simulator"
)

// progressSeedCount is the number of seeds between two progress lines.
const progressSeedCount = 100

func newSimulateCommand() *cobra.Command {
	var options simulator.Options
	var isTracing, asJSON bool
	command := &cobra.Command{
		Use:     "simulate",
		Short:   "Run validators on a simulated clock, network and disk under seeded faults, and check the guarantees",
		Example: "  salvora-lab simulate --seeds 1000\n  salvora-lab simulate --seed 42 --trace",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isTracing {
				options.Trace = command.ErrOrStderr()
			}
			return runSimulation(command, options, asJSON)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.FirstSeed, "seed", 1, "first `seed`")
	flags.IntVar(&options.SeedCount, "seeds", 1, "`count` of consecutive seeds")
	flags.IntVar(&options.WorkerCount, "workers", runtime.GOMAXPROCS(0), "`count` of seeds that run in parallel")
	flags.BoolVar(&options.HasChanges, "changes", false, "combine the faults with new keys, new rules, shard starts and retirements, and reverts of a root quorum")
	flags.BoolVar(&isTracing, "trace", false, "print one seed's faults, root blocks and validator logs to standard error")
	cli.AddJSONFlag(command, &asJSON)
	return command
}

func runSimulation(command *cobra.Command, options simulator.Options, asJSON bool) error {
	options.OnProgress = func(result simulator.Result, finishedCount int) {
		if result.Violation != nil {
			command.PrintErrf("seed %d failed\n", result.Seed)
		}
		if finishedCount%progressSeedCount == 0 {
			command.PrintErrf("%d of %d seeds finished\n", finishedCount, options.SeedCount)
		}
	}
	summary, err := simulator.RunSeeds(command.Context(), options)
	if err == nil {
		err = cli.PrintResult(command, summary, asJSON)
	}
	if err == nil && !summary.Passed {
		repetition := command.CommandPath()
		if options.HasChanges {
			repetition += " --changes"
		}
		err = fmt.Errorf("%d of %d seeds failed; to repeat the first, run: %s --seed %d --trace",
			len(summary.Failures), summary.SeedCount, repetition, summary.Failures[0].Seed)
	}
	return err
}
