package cli

import (
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/service/node"
)

// NewValidatorCommand returns the validator command. It reads options when it runs, so another
// program can add flags and set hooks from them in PreRunE.
func NewValidatorCommand(options *node.Options) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "validator --config FILE",
		Short: "Run one validator in the foreground",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			prepareDaemon(command)
			config, err := node.ReadConfig(configPath)
			if err != nil {
				return err
			}
			return node.Run(command.Context(), config, command.ErrOrStderr(), *options)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "TOML configuration `file`")
	// A stored copy of this flag names no parent, so it cannot shorten the waits after a revert to the genesis (S6).
	command.Flags().BoolFunc("new-network", "process ID of the parent that has just created the genesis", func(value string) error {
		options.IsNewNetwork = value == strconv.Itoa(os.Getppid())
		return nil
	})
	command.Flags().Lookup("new-network").Hidden = true
	RequireFlags(command, "config")
	return command
}
