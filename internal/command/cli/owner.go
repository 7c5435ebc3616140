package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

// defaultApprovalValidity leaves time to carry an approval from an offline machine.
const defaultApprovalValidity = 7 * 24 * time.Hour

func addOwnerFlag(command *cobra.Command, owner *protocol.Address) {
	addAddressFlag(command, "owner", "`address` that gets the rewards and the bond, and approves the exit and new keys (default: the validator's identity)",
		func(address protocol.Address) { *owner = address })
}

func newApproveCommand() *cobra.Command {
	var keyPath, genesisPath string
	var approval protocol.OwnerApproval
	var validity time.Duration
	var isExit, asJSON bool
	command := &cobra.Command{
		Use:   "approve --key OWNER --genesis FILE --identity ADDRESS (--exit | --new-identity ADDRESS)",
		Short: "Sign, offline and as its owner, a validator's exit or new keys",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, keyErr := keys.ReadAccount(keyPath)
			network, genesisErr := protocol.ReadGenesis(genesisPath)
			if err := errors.Join(keyErr, genesisErr, checkPositiveFlags(command, "valid-for")); err != nil {
				return err
			}
			if approval.IsExit() != isExit {
				return errors.New("pass either --exit or --new-identity with the address of a key")
			}
			approval.ValidUntil = protocol.NewTimestamp(time.Now().Add(validity))
			approval.Sign(network.NetworkID(), key)
			text := operator.FormatApproval(&approval)
			return printFields(command, map[string]any{"approval": text, "valid_until": approval.ValidUntil.Time().UTC()}, text, asJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar(&keyPath, "key", "", "the owner's key `file`")
	flags.StringVar(&genesisPath, "genesis", "", "genesis `file` of the network")
	addAddressFlag(command, "identity", "the validator's current identity `address`", func(address protocol.Address) { approval.Identity = address })
	addAddressFlag(command, "new-identity", "identity `address` of the keys that replace the current ones", func(address protocol.Address) { approval.NewIdentity = address })
	flags.BoolVar(&isExit, "exit", false, "approve the validator's exit")
	flags.DurationVar(&validity, "valid-for", defaultApprovalValidity, "time in which the approval can be submitted")
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "key", "genesis", "identity")
	return command
}

func newNextKeysCommand() *cobra.Command {
	var configPath string
	var timeout time.Duration
	var asJSON bool
	command := &cobra.Command{
		Use:   "next-keys --config FILE",
		Short: "Create the online keys that are to replace the current ones",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			o, err := operator.Open(configPath, 0, command.ErrOrStderr())
			if err != nil {
				return err
			}
			defer o.Close()
			ctx, cancel := applyTimeoutFlag(command, timeout)
			defer cancel()
			current, next, err := o.PrepareNextKeys(ctx)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("The next keys are in %s. Where the owner's key is, run:\n"+
				"  salvora validator approve --key OWNER --genesis FILE --identity %s --new-identity %s\n"+
				"Then pass its output here:\n  salvora validator replace-keys --config %q --approval TEXT", o.GetNextKeyFile(), current, next, configPath)
			return printFields(command, map[string]any{"identity": current, "next_identity": next}, text, asJSON)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the validator's TOML configuration `file`")
	command.Flags().DurationVar(&timeout, "timeout", defaultReadTimeout, "time after which the command stops waiting for the registry")
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "config")
	return command
}

// newApprovedCommand returns an operator's command that takes an owner's approval, which is nil without the flag.
func newApprovedCommand(name, summary string, run func(*operator.Operator, context.Context, *protocol.OwnerApproval) (*operator.Status, error)) *cobra.Command {
	var approval *protocol.OwnerApproval
	command := newOperatorCommand(name, summary, defaultMembershipTimeout, func(o *operator.Operator, ctx context.Context) (*operator.Status, error) {
		return run(o, ctx, approval)
	})
	command.Flags().Func("approval", "the `text` that \"salvora validator approve\" has printed", func(text string) (err error) {
		approval, err = operator.ParseApproval(text)
		return err
	})
	return command
}

func newExitCommand() *cobra.Command {
	return newApprovedCommand("exit", "Give up the seat for good; the bond returns after its lock",
		func(o *operator.Operator, ctx context.Context, approval *protocol.OwnerApproval) (*operator.Status, error) {
			if approval == nil {
				return o.Exit(ctx)
			}
			return o.ExitWithApproval(ctx, approval)
		})
}

func newReplaceKeysCommand() *cobra.Command {
	command := newApprovedCommand("replace-keys", "Replace both online keys, and keep the seat, the scores and the bond", (*operator.Operator).ReplaceKeys)
	RequireFlags(command, "approval")
	return command
}
