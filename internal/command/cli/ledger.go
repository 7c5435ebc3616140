package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func newLedgerCommand() *cobra.Command {
	return NewCommandGroup("ledger", "Move a stopped network's ledger to a new genesis",
		newExportCommand(), newImportCommand(), newStoredHistoryCommand())
}

func newExportCommand() *cobra.Command {
	var (
		request       migrate.ExportRequest
		minRootHeight uint64
		asJSON        bool
	)
	command := &cobra.Command{
		Use:   "export --genesis FILE --out FILE DATA_DIRECTORY...",
		Short: "Verify a stopped network of any released format, and write its whole ledger to a file",
		Long: `Verify a stopped network of any released format, and write its whole ledger to a file.

Pass the data directories of its validators, or copies of them. One validator holds one
shard, so they must include an up-to-date member of each committee. The newest root block
is sure to be among them if they include over a third of the root committee. With fewer
than all directories, --root-height is required.

The blocks in their archives go to the directory FILE.archives. Keep it beside FILE: it gives
the outcomes and proofs of the last 24 hours after the move. The command stops if those blocks
are incomplete, or if a file shows that the network ran on after the exported ledger.

Of a root member, root/, simplex/ and ancestry/ suffice. In epoch 0, keep genesis-state beside
the genesis file. The new network id does not depend on the archives. To shorten the stop,
convert without them and with --accept-unknown-outcomes, and later publish the archives/ of
a second conversion.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, dataDirectories []string) error {
			if err := storage.CheckAbsent(request.OutputPath, request.OutputPath+storage.TemporarySuffix); err != nil {
				return fmt.Errorf("--out: %w", err)
			}
			if request.DataDirectories = dataDirectories; command.Flags().Changed("root-height") {
				request.MinRootHeight = new(protocol.RootHeight(minRootHeight))
			}
			ledger, err := migrate.WriteExport(command.Context(), request)
			if err != nil {
				return err
			}
			source := ledger.GetSource()
			text := fmt.Sprintf("Exported %d accounts and %d validators at root height %d to %s", ledger.CountAccounts(), len(ledger.Validators), source.RootHeight, request.OutputPath)
			return printFields(command, map[string]any{
				"network": source.Network, "root_height": source.RootHeight, "account_count": ledger.CountAccounts(), "supply": ledger.Supply,
			}, text, asJSON)
		},
	}
	command.Flags().StringVar(&request.GenesisPath, "genesis", "", "genesis `file` of the stopped network")
	command.Flags().StringVar(&request.OutputPath, "out", "", "`file` to create")
	command.Flags().Uint64Var(&minRootHeight, "root-height", 0, "fail unless the ledger reaches this root `height`")
	addLostPaymentsFlag(command, &request.Overrides)
	addUnknownOutcomesFlag(command, &request.Overrides)
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "genesis", "out")
	return command
}

func newImportCommand() *cobra.Command {
	var (
		outputDirectory string
		changes         migrate.Changes
		asJSON          bool
	)
	command := &cobra.Command{
		Use:   "import FILE --out DIR",
		Short: "Write the genesis that continues an exported ledger; equal arguments give equal files",
		Long: `Write the genesis that continues an exported ledger; equal arguments give equal files.

Publish the whole directory. Each validator keeps its key file, and sets genesis_file,
genesis_state_directory and an empty data_directory; then it runs "salvora validator
first-start" and starts. A gateway needs an empty --data. A client needs genesis.json,
with the .outcomes files and archives/ beside it to finish or prove an earlier payment.
Those files never expire; delete an archive's segments/ once its payments are resolved.

Validators that have exited get no seat, so ids can shift. If the seats are too few, or none
has a peer address, released validators get seats; pass --remove-validator for dead ones.
A production network may continue with under 64 validators. If the import is refused for
its risk or its outbound-only validators, lower --committees.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ledger, err := readExport(arguments[0])
			if err != nil {
				return err
			}
			created, err := migrate.Import(command.Context(), ledger, changes, outputDirectory)
			if err != nil {
				return err
			}
			return printNetwork(command, created, outputDirectory, asJSON)
		},
	}
	command.Flags().StringVar(&outputDirectory, "out", "", "`directory` to create")
	addChangeFlags(command, &changes)
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "out")
	return command
}
