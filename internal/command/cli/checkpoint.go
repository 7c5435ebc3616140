package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/jsonfile"
)

const (
	// defaultCheckpointTimeout allows for following many epochs from the genesis.
	defaultCheckpointTimeout = 10 * time.Minute
	maxCheckpointBytes       = 4 << 20
)

func newCheckpointCommand() *cobra.Command {
	var c connection
	command := c.newCommand("checkpoint --dir D", "Print the newest verified root committee as JSON, for clients to start from", defaultCheckpointTimeout,
		func(ctx context.Context, command *cobra.Command) error {
			if _, err := c.client.GetHeads(ctx, c.getTokens(ctx)...); err != nil {
				return err
			}
			return PrintJSON(command, c.client.GetCheckpoint())
		})
	addCheckpointFlag(command, &c.checkpointPath)
	c.addAcceptFrozenFlag(command)
	return command
}

func addCheckpointFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "checkpoint", "", "`file` from \"salvora checkpoint\" that replaces the genesis as the root of trust")
}

func readCheckpoint(reader io.Reader) (*client.Checkpoint, error) {
	data, err := io.ReadAll(io.LimitReader(reader, maxCheckpointBytes))
	if err != nil {
		return nil, err
	}
	checkpoint := new(client.Checkpoint)
	if err := jsonfile.Decode(data, checkpoint); err != nil {
		return nil, fmt.Errorf("not a checkpoint: %w", err)
	}
	return checkpoint, checkpoint.Validate(checkpoint.Network)
}
