package cli

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/demo"
)

func newDemoCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a small cluster, pay through a reshuffle and a killed leader, audit, and stop",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// By default a closed output pipe would end the process, and leave the validators running.
			signal.Ignore(syscall.SIGPIPE)
			report, err := demo.Run(command.Context(), command.ErrOrStderr())
			if err != nil {
				return err
			}
			return printBenchReport(command, report, asJSON)
		},
	}
	AddJSONFlag(command, &asJSON)
	return command
}
