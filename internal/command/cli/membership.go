package cli

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

// defaultMembershipTimeout exceeds a production epoch, at whose end a request becomes provable.
const defaultMembershipTimeout = time.Hour

// newValidatorGroup returns the validator command with the subcommands for its operator.
func newValidatorGroup() *cobra.Command {
	group := NewValidatorCommand(&node.Options{})
	group.Short += ", or manage its seat"
	group.AddCommand(
		newValidatorInitCommand(),
		newFirstStartCommand(),
		newResumeCommand(),
		newOperatorCommand("join", "Pay the bond and register, or publish changed addresses", defaultMembershipTimeout, (*operator.Operator).Join),
		newExitCommand(),
		newApproveCommand(),
		newNextKeysCommand(),
		newReplaceKeysCommand(),
		newOperatorCommand("status", "Show the seat, the bond, the earnings and the account", defaultReadTimeout, (*operator.Operator).GetStatus),
	)
	return group
}

func newValidatorInitCommand() *cobra.Command {
	var directory, genesisPath, peerAddress, apiURL string
	var owner protocol.Address
	var timeout time.Duration
	var asJSON bool
	config := node.Config{PeerAddress: &peerAddress, APIURL: &apiURL}
	command := &cobra.Command{
		Use:   "init --out DIR --genesis FILE",
		Short: "Create the keys and the configuration of a new validator",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := protocol.ReadGenesis(genesisPath)
			if err != nil {
				return err
			}
			if hostName, port, _ := net.SplitHostPort(peerAddress); config.PeerListenAddress == "" && port != "" {
				config.PeerListenAddress = ":" + port
				if node.IsLoopback(hostName) {
					config.PeerListenAddress = peerAddress
				}
			}
			if command.Flags().Changed("owner") {
				config.Owner = &owner
			}
			identity, err := operator.CreateDirectory(directory, network, config)
			if err != nil {
				return err
			}
			configPath := filepath.Join(directory, operator.ConfigFileName)
			o, err := operator.Open(configPath, 0, command.ErrOrStderr())
			if err != nil {
				return err
			}
			defer o.Close()
			ctx, cancel := applyTimeoutFlag(command, timeout)
			defer cancel()
			cost, isCurrent := o.GetJoinCost(ctx)
			prices := "the current prices"
			if !isCurrent {
				prices = "the prices of the genesis (no node has proved the current ones)"
			}
			text := fmt.Sprintf(
				"At %s, joining needs %d units in the validator's account, %s. Once it holds them, run:\n"+
					"  salvora validator join --config %[4]q\n  salvora validator --config %[4]q", prices, cost, identity, configPath)
			return printFields(command, map[string]any{"identity": identity, "config": configPath, "join_cost": cost}, text, asJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "out", "", "`directory` to create")
	flags.StringVar(&genesisPath, "genesis", "", "genesis `file` of the network")
	flags.StringVar(&peerAddress, "peer-address", "", "`host:port` that peers dial; omit it for an outbound-only validator")
	flags.StringVar(&config.PeerListenAddress, "peer-listen-address", "", "`host:port` on which to accept peers (default: the port of --peer-address)")
	flags.StringVar(&apiURL, "api-url", "", "`URL` at which clients reach the validator")
	flags.StringVar(&config.APIListenAddress, "api-listen-address", "", "`host:port` on which to serve the API (default: no API)")
	flags.StringSliceVar(&config.BootstrapURLs, "url", nil, "API `URLs` through which to find the network (default: those in the genesis)")
	addOwnerFlag(command, &owner)
	flags.DurationVar(&timeout, "timeout", defaultReadTimeout, "time after which the command stops waiting for the current prices")
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "out", "genesis")
	return command
}

func newOperatorCommand(name, summary string, timeout time.Duration, run func(*operator.Operator, context.Context) (*operator.Status, error)) *cobra.Command {
	var configPath string
	var maxAge time.Duration
	var asJSON bool
	command := &cobra.Command{
		Use:   name + " --config FILE",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPositiveFlags(command, "timeout", maxAgeFlag); err != nil {
				return err
			}
			o, err := operator.Open(configPath, maxAge, command.ErrOrStderr())
			if err != nil {
				return err
			}
			defer o.Close()
			ctx, cancel := applyTimeoutFlag(command, timeout)
			defer cancel()
			status, err := run(o, ctx)
			if err != nil {
				return err
			}
			return PrintResult(command, status, asJSON)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the validator's TOML configuration `file`")
	command.Flags().DurationVar(&timeout, "timeout", timeout, "time after which the command stops waiting; it is safe to repeat")
	addMaxAgeFlag(command, &maxAge)
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "config")
	return command
}
