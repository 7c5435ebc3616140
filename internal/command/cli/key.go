package cli

import (
	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

func newKeyCommand() *cobra.Command {
	var index uint64
	development := newAccountKeyCommand("development --index I --out FILE", "Write the publicly known key of a development account",
		func() *crypto.SigningKey { return protocol.DeriveDevelopmentKey(index) })
	development.Flags().Uint64Var(&index, "index", 0, "development account index")
	RequireFlags(development, "index")

	return NewCommandGroup("key", "Create and inspect key files",
		newAccountKeyCommand("generate --out FILE", "Write a new random account key", keys.GenerateAccount),
		development, newValidatorKeyCommand(), newShowKeyCommand())
}

func newAccountKeyCommand(use, summary string, createKey func() *crypto.SigningKey) *cobra.Command {
	var path string
	var asJSON bool
	command := &cobra.Command{
		Use:   use,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key := createKey()
			if err := keys.WriteAccount(path, key); err != nil {
				return err
			}
			return printAddress(command, key.Public(), asJSON)
		},
	}
	addKeyOutputFlag(command, &path)
	AddJSONFlag(command, &asJSON)
	return command
}

func newValidatorKeyCommand() *cobra.Command {
	var path, peerAddress, apiURL string
	var owner protocol.Address
	command := &cobra.Command{
		Use:   "validator --out FILE",
		Short: "Write new validator keys, and print their public registration as JSON",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			secrets := keys.GenerateValidator()
			info := secrets.BuildInfo(peerAddress, apiURL)
			info.Owner = owner
			if err := info.Verify(); err != nil {
				return err
			}
			if err := keys.WriteValidator(path, secrets); err != nil {
				return err
			}
			return PrintJSON(command, info)
		},
	}
	addKeyOutputFlag(command, &path)
	addOwnerFlag(command, &owner)
	command.Flags().StringVar(&peerAddress, "peer-address", "", "`host:port` that peers dial; omit it for an outbound-only validator")
	command.Flags().StringVar(&apiURL, "api-url", "", "`URL` at which clients reach the validator")
	return command
}

func newShowKeyCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "show FILE",
		Short: "Print the address of an account or validator key file",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := keys.ReadAccount(arguments[0])
			if err != nil {
				return err
			}
			return printAddress(command, key.Public(), asJSON)
		},
	}
	AddJSONFlag(command, &asJSON)
	return command
}

func addKeyOutputFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "out", "", "key `file` to create; it must not exist")
	RequireFlags(command, "out")
}

func printAddress(command *cobra.Command, address protocol.Address, asJSON bool) error {
	return printFields(command, map[string]any{"address": address}, address.String(), asJSON)
}
