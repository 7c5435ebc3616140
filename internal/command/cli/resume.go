package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

func newResumeCommand() *cobra.Command {
	var configPath string
	var height uint64
	var excluded []uint
	command := &cobra.Command{
		Use:   "resume --config FILE --root-height HEIGHT [--without INDEX,...]",
		Short: "Let a root member resume a halted network without the votes of lost validators",
		Long: `A root member resumes a halted network once over two thirds of the seats have confirmed its head, or every validator
if it has lost its votes. This command replaces the votes of the validators in --without, at --root-height only. The log names both.
In epoch 0, a validator that has lost its .epoch file too needs this command even if all have confirmed.
If one of those validators holds a later block and is unreachable, the payments in that block are reversed.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.ReadConfig(configPath)
			if err != nil {
				return err
			}
			var ids []protocol.ValidatorID
			for _, index := range excluded {
				if index >= protocol.MaxValidators {
					return fmt.Errorf("--without: index %d must be below %d", index, protocol.MaxValidators)
				}
				ids = append(ids, protocol.ValidatorID(index))
			}
			if err := node.PermitResume(config.DataDirectory, protocol.RootHeight(height), ids); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The validator resumes if its root height is %d and all validators but %v confirm it.\n", height, ids)
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "TOML configuration `file`")
	command.Flags().Uint64Var(&height, "root-height", 0, "root `height` of the network's last final block")
	command.Flags().UintSliceVar(&excluded, "without", nil, "`indices` of the validators that hold no later block")
	RequireFlags(command, "config", "root-height")
	return command
}
