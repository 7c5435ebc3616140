package labcli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/cli"
	"github.com/salvora/salvora/internal/lab/partition"
	"github.com/salvora/salvora/internal/node"
)

func newValidatorCommand() *cobra.Command {
	var options node.Options
	var partitionPath string
	command := cli.NewValidatorCommand(&options)
	command.Short = "Run one validator with fault injection"
	command.Flags().StringVar(&partitionPath, "partition-file", "", "watched `file` that lists the links to cut")
	command.PreRun = func(command *cobra.Command, _ []string) {
		ctx, stop := context.WithCancelCause(command.Context())
		command.SetContext(ctx)
		options.Configure = func(identity *node.Identity, hooks *node.Options) error {
			return installPartitionFilter(ctx, partitionPath, identity, hooks, func(err error) {
				command.PrintErrln(command.ErrPrefix(), err)
				stop(err)
			})
		}
	}
	return command
}

// installPartitionFilter applies the cuts at path, unless path is empty, until ctx ends.
func installPartitionFilter(ctx context.Context, path string, identity *node.Identity, hooks *node.Options, onFailure func(error)) error {
	if path == "" {
		return nil
	}
	filter, err := partition.NewFilter(path, identity.ID)
	if err != nil {
		return err
	}
	hooks.WrapConn = filter.WrapConn
	go func() {
		if err := filter.WatchFile(ctx); err != nil {
			onFailure(err)
		}
	}()
	return nil
}
