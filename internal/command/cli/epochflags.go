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
		if err := f.resolveEpoch(ctx, command); err != nil {
			return err
		}
		state, err := f.client.GetEpochState(ctx, protocol.Epoch(f.epoch))
		if err != nil {
			return err
		}
		return run(ctx, command, state)
	})
	command.Flags().Uint64Var(&f.epoch, "epoch", 0, "epoch to read (default: the current one)")
	addCheckpointFlag(command, &f.checkpointPath)
	f.addAcceptFrozenFlag(command)
	return command
}

// resolveEpoch sets the default of --epoch, or refuses an epoch that has not begun.
func (f *epochFlags) resolveEpoch(ctx context.Context, command *cobra.Command) error {
	isGiven := command.Flags().Changed("epoch")
	if isGiven && f.epoch == 0 { // Its state follows from the genesis.
		return nil
	}
	current, err := f.client.GetCurrentEpoch(ctx)
	switch {
	case err != nil:
		return err
	case !isGiven:
		f.epoch = uint64(current)
	case f.epoch > uint64(current)+1: // The next epoch may have begun on other nodes.
		return fmt.Errorf("epoch %d has not begun: the network is in epoch %d", f.epoch, current)
	}
	return nil
}
