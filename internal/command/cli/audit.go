package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/command/bench"
)

type auditFlags struct {
	connection
	balancesPath string
}

func newAuditCommand() *cobra.Command {
	var f auditFlags
	command := f.newCommand("audit --dir D [--balances FILE]",
		"Verify all accounts at one root height, and compare their sum with the supply", bench.DefaultAuditTimeout, f.runAudit)
	f.addAfterFlag(command)
	f.addAcceptFrozenFlag(command)
	addCheckpointFlag(command, &f.checkpointPath)
	command.Flags().StringVar(&f.balancesPath, "balances", "", "CSV `file` for index,balance of the development accounts")
	return command
}

func (f *auditFlags) runAudit(ctx context.Context, command *cobra.Command) (err error) {
	outputs := outputFiles{inputPaths: []string{f.getGenesisPath(), f.checkpointPath}}
	defer func() { err = errors.Join(err, outputs.closeFiles()) }()
	balances, err := outputs.openFile("balances", f.balancesPath, audit.BalancesHeader)
	if err != nil {
		return err
	}
	var accounts *audit.AccountIndex
	if f.balancesPath != "" {
		if accounts, err = audit.NewAccountIndex(ctx, f.genesis.DevelopmentAccountCount); err != nil {
			return err
		}
	}
	report, err := audit.Run(ctx, f.client, f.genesis, accounts, f.getTokens(ctx)...)
	if err != nil {
		return err
	}
	if balances != nil {
		err = report.WriteBalances(balances)
	}
	return errors.Join(err, PrintResult(command, report, f.asJSON), report.CheckSupply())
}
