package labcli

import (
	"context"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/lab/nextrules"
	"github.com/salvora/salvora/internal/lab/partition"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

func newValidatorCommand() *cobra.Command {
	var options node.Options
	var partitionPath string
	var hasNextRules bool
	var faults adversary.Config
	var colluders []uint
	command := cli.NewValidatorCommand(&options)
	command.Short = "Run one validator with fault injection"
	command.Flags().StringVar(&partitionPath, "partition-file", "", "watched `file` that lists the links to cut")
	command.Flags().StringSliceVar(&faults.Behaviors, "behaviors", nil, "faulty behaviors, of: "+strings.Join(adversary.ListBehaviors(), ", "))
	command.Flags().Uint64Var((*uint64)(&faults.StartEpoch), "start-epoch", 0, "first `epoch` of the faulty behaviors")
	command.Flags().UintSliceVar(&colluders, "colluders", nil, "`indices` of the colluding validators")
	command.Flags().IntVar(&faults.FloodRate, "flood-rate", 0, "messages per second of each flooding behavior (default 100)")
	command.Flags().BoolVar(&hasNextRules, "next-rules", false, "also run, and signal, a further rule set that doubles the fee and the bond, and halves the payees of a transfer")
	command.PreRun = func(command *cobra.Command, _ []string) {
		if hasNextRules {
			options.Release = nextrules.NewRelease()
		}
		ctx, stop := context.WithCancelCause(command.Context())
		command.SetContext(ctx)
		options.Configure = func(identity *node.Identity, hooks *node.Options) error {
			if err := installAdversary(faults, colluders, identity, hooks); err != nil {
				return err
			}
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

// installAdversary makes the validator faulty, unless config has no behaviors.
func installAdversary(config adversary.Config, colluders []uint, identity *node.Identity, hooks *node.Options) error {
	if len(config.Behaviors) == 0 {
		return nil
	}
	config.Genesis, config.ID, config.Keys, config.BLS = identity.Genesis, identity.ID, identity.Keys, crypto.NewBLS()
	for _, index := range colluders {
		config.Colluders = append(config.Colluders, protocol.ValidatorID(min(index, math.MaxUint32)))
	}
	faulty, err := adversary.New(config)
	if err != nil {
		return err
	}
	hooks.WrapHost = func(_ *node.Identity, _ node.LoopName, loop host.Host) host.Host { return faulty.WrapHost(loop) }
	hooks.WrapHandler, hooks.OnUpdate = faulty.WrapHandler, faulty.ObserveRoot
	return nil
}
