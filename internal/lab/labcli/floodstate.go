package labcli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/adversary"
)

func newFloodStateCommand() *cobra.Command {
	var flood adversary.StateFlood
	var directory string
	var duration time.Duration
	command := &cobra.Command{
		Use:   "flood-state --dir DIRECTORY",
		Short: "Fill the replay table or the accounts of a development cluster's shard, and print the cost",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := cluster.Open(directory)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			result, err := flood.Run(ctx, c.Genesis)
			if err != nil {
				return err
			}
			return cli.PrintJSON(command, result)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "cluster `directory`")
	command.Flags().BoolVar(&flood.CreatesAccounts, "accounts", false, "send full batches to new addresses")
	command.Flags().IntVar(&flood.Rate, "rate", 10_000, "transfers per second")
	command.Flags().Uint8Var(&flood.AddressCount, "addresses", 1, "number of loopback source addresses; 0 shares that of the honest clients")
	command.Flags().DurationVar(&duration, "duration", 5*time.Minute, "length of the flood")
	cli.RequireFlags(command, "dir")
	return command
}
