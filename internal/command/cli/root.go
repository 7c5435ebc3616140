// Package cli owns the command line: flags, help text and output. Each command has one file.
// Results go to standard output; progress and errors go to standard error.
package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
)

// These let a script tell a payment that is or may be committed from one that failed.
const (
	exitCodeOutcomeUnknown = 3
	exitCodeNoProof        = 4
)

// NewRootCommand returns the salvora command with all its subcommands.
func NewRootCommand() *cobra.Command {
	return NewCommandGroup(
		"salvora", "A sharded payments ledger with reputation-balanced committees",
		newClusterCommand(), newGenesisCommand(), newKeyCommand(), newValidatorGroup(), newMigrateCommand(), newLedgerCommand(),
		newGatewayCommand(), newHistoryCommand(), newWatchCommand(), newStatementCommand(),
		newCheckpointCommand(), newVerifyCommand(), newVersionCommand(),
		newAssignmentCommand(), newReputationCommand(), newRiskCommand(),
		newAuditCommand(), newBalanceCommand(), newBenchCommand(), newDemoCommand(), newPayCommand(), newRequestCommand(), newHoldCommand(), newStatusCommand(),
	)
}

// Execute runs command and returns the process exit code. SIGINT, SIGTERM and SIGHUP cancel the
// command's context, so that it can stop what it started.
func Execute(command *cobra.Command) int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // Subscribing would undo nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	command.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return checkDroppedFlags(command, os.Args[1:]) }
	switch err := command.ExecuteContext(ctx); {
	case errors.Is(err, errNoProof):
		return exitCodeNoProof
	case errors.Is(err, client.ErrOutcomeUnknown):
		return exitCodeOutcomeUnknown
	case err != nil:
		return 1
	}
	return 0
}

// NewCommandGroup returns a command that only holds subcommands. It is runnable because cobra
// otherwise exits with code 0 for an unknown subcommand.
func NewCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:          name,
		Short:        summary,
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE:         func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
