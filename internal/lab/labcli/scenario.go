package labcli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/cli"
	"github.com/salvora/salvora/internal/lab/scenario"
)

func newScenarioCommand() *cobra.Command {
	var directory string
	var isJSON bool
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
			if directory != "" {
				return runScenario(command, definition, directory, isJSON)
			}
			if directory, err = os.MkdirTemp("", "salvora-scenario-"); err != nil {
				return err
			}
			if err = runScenario(command, definition, directory, isJSON); err != nil && command.Context().Err() == nil {
				return fmt.Errorf("%w; logs and data are kept in %s", err, directory)
			}
			return errors.Join(err, os.RemoveAll(directory))
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` in which to keep the cluster and the history (default: a temporary one, kept only after a failure)")
	cli.AddJSONFlag(command, &isJSON)
	return command
}

func runScenario(command *cobra.Command, definition *scenario.Scenario, directory string, isJSON bool) error {
	report, err := scenario.Run(command.Context(), definition, directory, command.ErrOrStderr())
	if err == nil {
		err = cli.PrintResult(command, report, isJSON)
	}
	if err == nil && !report.Passed {
		err = fmt.Errorf("the scenario failed with %d violations", len(report.Violations))
	}
	return err
}
