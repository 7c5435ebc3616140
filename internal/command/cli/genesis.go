package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

func newGenesisCommand() *cobra.Command {
	var (
		network               networkFlags
		accounts              []protocol.Payment
		outputDirectory       string
		isDevelopment, asJSON bool
	)
	command := &cobra.Command{
		Use:   "genesis --out DIR --committees M --account ADDRESS=AMOUNT REGISTRATION...",
		Short: "Assemble a network from its validators' public registrations",
		Long: "Assemble a network from the registration files that \"salvora key validator\" prints, in validator order.\n" +
			"The command needs no secret, and equal arguments with --genesis-time give equal files.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if err := checkPositiveFlags(command, "committees", "epoch", "root-size", "round"); err != nil {
				return err
			}
			network.HasProductionDefaults = !isDevelopment
			specification := genesis.Specification{
				Timestamp:  protocol.NewTimestamp(cmp.Or(network.genesisTime, time.Now())),
				Parameters: network.GetParameters(len(paths)),
				Accounts:   accounts,
			}
			specification.Parameters.Development = isDevelopment
			if specification.Validators, err = genesis.ReadRegistrations(paths); err != nil {
				return err
			}
			created, err := createNetwork(command.Context(), specification, outputDirectory)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("Wrote network %s with a supply of %s to %s", created.NetworkID(), created.Supply, outputDirectory)
			return printFields(command, map[string]any{"network": created.NetworkID(), "supply": created.Supply}, text, asJSON)
		},
	}
	network.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "out", "", "`directory` to create")
	flags.BoolVar(&isDevelopment, "development", false, "permit committees that are too small to be safe")
	flags.Func("account", "initial balance, as `ADDRESS=AMOUNT`; repeatable", func(text string) error {
		addressText, amountText, _ := strings.Cut(text, "=")
		account, err := parsePayment(addressText, amountText)
		accounts = append(accounts, account)
		return err
	})
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "out", "committees", "account")
	return command
}

func createNetwork(ctx context.Context, specification genesis.Specification, directory string) (*protocol.Genesis, error) {
	network, err := genesis.Build(ctx, specification)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, fmt.Errorf("--out: %w", err)
	}
	if err := network.WriteFiles(ctx, directory); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return network.Genesis, nil
}
