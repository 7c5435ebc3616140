// Package labcli owns the command line of salvora-lab. Each command has one file.
package labcli

import (
	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cli"
)

// NewRootCommand returns the salvora-lab command with all its subcommands.
func NewRootCommand() *cobra.Command {
	return cli.NewCommandGroup(
		"salvora-lab", "Fault injection and checks for the Salvora ledger",
		newCheckCommand(),
		newScenarioCommand(),
		newScenarioPlotCommand(),
		newSimulateCommand(),
		newSimulateScaleCommand(),
		newValidatorCommand(),
		newFloodCommand(), newFloodStateCommand(),
		newAssignmentCommand(),
		newAssignmentPlotCommand(),
	)
}
