package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// defaultEpochTimeout also covers following the epoch transitions from the genesis.
const defaultEpochTimeout = 30 * time.Second

// epochFlags are the flags of a command that reads the state of one epoch.
type epochFlags struct {
	connection
	epoch uint64
}

// newEpochCommand returns a command that calls run with the verified state of --epoch.
func (f *epochFlags) newEpochCommand(use, summary string, run func(context.Context, *cobra.Command, *client.EpochState) error) *cobra.Command {
	command := f.newCommand(use, summary, defaultEpochTimeout, func(ctx context.Context, command *cobra.Command) error {
		status, err := f.client.GetNetworkStatus(ctx, false)
		switch {
		case err != nil:
			return err
		case !command.Flags().Changed("epoch"):
			f.epoch = status.GetEpoch()
		case status.GetReady() && f.epoch > status.GetEpoch()+1: // The next epoch may have begun on other nodes.
			return fmt.Errorf("epoch %d has not begun: validator %d is in epoch %d", f.epoch, status.GetValidator(), status.GetEpoch())
		}
		state, err := f.client.GetEpochState(ctx, protocol.Epoch(f.epoch))
		if err != nil {
			return err
		}
		return run(ctx, command, state)
	})
	command.Flags().Uint64Var(&f.epoch, "epoch", 0, "epoch to read (default: the current one)")
	return command
}
