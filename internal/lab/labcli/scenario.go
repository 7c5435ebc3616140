package labcli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/scenario"
)

func newScenarioCommand() *cobra.Command {
	var directory string
	var asJSON bool
	var placement scenario.Placement
	command := &cobra.Command{
		Use:     "scenario FILE",
		Short:   "Run a TOML fault scenario on real processes under load, and check the guarantees",
		Example: "  salvora-lab scenario scenarios/kill-tenth.toml --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			definition, err := scenario.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			if placement.IsValidatorHost() && directory == "" {
				return errors.New("--dir is required on a machine that runs validators")
			}
			if directory != "" {
				return runScenario(command, definition, placement, directory, asJSON)
			}
			if directory, err = os.MkdirTemp("", "salvora-scenario-"); err != nil {
				return err
			}
			if err = runScenario(command, definition, placement, directory, asJSON); err != nil && command.Context().Err() == nil {
				return fmt.Errorf("%w; logs and data are kept in %s", err, directory)
			}
			return errors.Join(err, os.RemoveAll(directory))
		},
	}
	command.Flags().StringVar(&directory, "dir", "",
		"`directory` in which to keep the cluster and the history (default: a temporary one, kept only after a failure)")
	command.Flags().StringSliceVar(&placement.Hosts, "hosts", nil, "`names` of the machines that share the validators (default: loopback only)")
	command.Flags().IntVar(&placement.HostIndex, "host-index", 0, "run the validators of this index in --hosts; -1 runs the load")
	command.Flags().TimeVar(&placement.GenesisTime, "genesis-time", time.Time{}, []string{time.RFC3339}, "RFC 3339 `time`, equal on all of --hosts")
	command.Flags().TimeVar(&placement.LoadTime, "load-time", time.Time{}, []string{time.RFC3339},
		"RFC 3339 `time` at which the load starts, equal on all of --hosts")
	command.Flags().IntVar(&placement.BasePort, "base-port", cluster.DefaultBasePort, "lowest `port` on each of --hosts")
	command.Flags().StringVar(&placement.LoadAddress, "load-address", "",
		"`host:port` of the machine that runs the load; the machines then choose the times and merge their reports")
	command.MarkFlagsRequiredTogether("hosts", "host-index")
	cli.AddJSONFlag(command, &asJSON)
	return command
}

func runScenario(command *cobra.Command, definition *scenario.Scenario, placement scenario.Placement, directory string, asJSON bool) error {
	run := scenario.Run
	if placement.IsValidatorHost() {
		run = scenario.RunPart
	}
	report, err := run(command.Context(), definition, placement, directory, command.ErrOrStderr())
	if err == nil {
		err = cli.PrintResult(command, report, asJSON)
	}
	if err == nil && !report.Passed {
		err = fmt.Errorf("the scenario failed with %d violations", len(report.Violations))
	}
	return err
}
