package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/service/node"
)

func newFirstStartCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "first-start --config FILE",
		Short: "Permit a founder to start a network that has never run; never use it after a restore",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.ReadConfig(configPath)
			if err != nil {
				return err
			}
			if err := node.PermitFirstStart(config.DataDirectory); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The validator may vote from genesis. Start or restart it:\n  salvora validator --config %q\n", configPath)
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "TOML configuration `file`")
	RequireFlags(command, "config")
	return command
}
