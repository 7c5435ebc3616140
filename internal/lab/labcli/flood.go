package labcli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/lab/scenario"
)

func newFloodCommand() *cobra.Command {
	var flood scenario.ClientFlood
	var directory string
	var duration time.Duration
	command := &cobra.Command{
		Use:   "flood --dir DIRECTORY",
		Short: "Flood the API of a local cluster as an abusive client, and print the call counts",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			results, err := flood.FloodCluster(command.Context(), directory, duration)
			if err != nil {
				return err
			}
			return cli.PrintJSON(command, results)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "cluster `directory`")
	command.Flags().IntVar(&flood.TargetCount, "validators", 1, "number of validators to flood, from index 0")
	command.Flags().IntVar(&flood.Rate, "rate", 500, "calls of each kind per second and validator")
	command.Flags().DurationVar(&duration, "duration", 30*time.Second, "length of the flood")
	cli.RequireFlags(command, "dir")
	return command
}
