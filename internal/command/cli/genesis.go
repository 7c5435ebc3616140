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

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/protocol"
)

func newGenesisCommand() *cobra.Command {
	var (
		network               networkFlags
		accounts              []protocol.Payment
		accountsPath          string
		outputDirectory       string
		isDevelopment, asJSON bool
	)
	command := &cobra.Command{
		Use:   "genesis --out DIR --committees M (--account ADDRESS=AMOUNT | --accounts CSV) REGISTRATION...",
		Short: "Assemble a network from its validators' public registrations",
		Long: "Assemble a network from the registration files that \"salvora key validator\" prints, in validator order.\n" +
			"The command needs no secret, and equal arguments with --genesis-time give equal files.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if err := checkPositiveFlags(command, "committees", "max-committees", "upgrade-notice", "epoch", "root-size", "round"); err != nil {
				return err
			}
			if lead := time.Until(network.genesisTime); lead > cluster.MaxGenesisLead {
				return fmt.Errorf("--genesis-time %s is %v in the future, and the network would make no block until then; expected at most %v",
					network.genesisTime.UTC().Format(time.RFC3339), lead.Round(time.Second), cluster.MaxGenesisLead)
			}
			network.HasProductionDefaults = !isDevelopment
			if !isDevelopment && !command.Flags().Changed("committee-size") {
				network.CommitteeSize = genesis.ProductionCommitteeSize
			}
			if command.Flags().Changed("accounts") {
				if accounts, err = parseFile(accountsPath, genesis.ReadAccounts); err != nil {
					return err
				}
			}
			specification := genesis.Specification{
				Timestamp:  protocol.NewTimestamp(cmp.Or(network.genesisTime, time.Now())),
				Parameters: network.GetParameters(len(paths)),
				Accounts:   accounts,
			}
			specification.Parameters.Development = isDevelopment
			if specification.Validators, err = genesis.ReadRegistrations(paths); err != nil {
				return err
			}
			created, err := genesis.Build(command.Context(), specification)
			if err != nil {
				return err
			}
			if !isDevelopment && !command.Flags().Changed("bond") {
				return errors.New("a production network needs --bond, the price of a seat; with --bond 0, no validator can ever join")
			}
			if err := writeNetwork(command.Context(), created, outputDirectory); err != nil {
				return err
			}
			return printNetwork(command, created.Genesis, outputDirectory, asJSON)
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
	flags.StringVar(&accountsPath, "accounts", "", "CSV `file` of initial balances, with the columns address and balance")
	command.MarkFlagsOneRequired("account", "accounts")
	command.MarkFlagsMutuallyExclusive("account", "accounts")
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "out", "committees")
	return command
}

func printNetwork(command *cobra.Command, created *protocol.Genesis, directory string, asJSON bool) error {
	text := fmt.Sprintf("Wrote network %s with a supply of %s to %s", created.NetworkID(), created.Supply, directory)
	return printFields(command, map[string]any{"network": created.NetworkID(), "supply": created.Supply}, text, asJSON)
}

func writeNetwork(ctx context.Context, network *genesis.Network, directory string) error {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	if err := genesisfiles.WriteNetwork(ctx, network, directory); err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return nil
}
