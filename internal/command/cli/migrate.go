package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func addLostPaymentsFlag(command *cobra.Command, overrides *migrate.Overrides) {
	command.Flags().BoolVar(&overrides.AcceptsLostPayments, "accept-lost-payments", false, "continue although a file shows later blocks, or a shard's last blocks have no copy; the later confirmed payments are then undone")
	overrides.OnRollback = func(description string) { command.PrintErrln(description) }
}

func addUnknownOutcomesFlag(command *cobra.Command, overrides *migrate.Overrides) {
	command.Flags().BoolVar(&overrides.AcceptsUnknownOutcomes, "accept-unknown-outcomes", false, "continue although no file will show whether some interrupted payments were paid")
}

func addChangeFlags(command *cobra.Command, changes *migrate.Changes) {
	addUnknownOutcomesFlag(command, &changes.Overrides)
	command.Flags().IntVar(&changes.CommitteeCount, "committees", 0, "new number of committees (default: unchanged)")
	command.Flags().IntVar(&changes.CommitteeSize, "committee-size", 0, "new seats for each committee, whose number then follows the seats (default: unchanged)")
	command.Flags().IntVar(&changes.MaxCommitteeCount, "max-committees", 0, "new highest number of committees with --committee-size (default: unchanged, or 64)")
	command.Flags().DurationVar(&changes.EpochDuration, "epoch", 0, "new time between reshuffles (default: unchanged)")
	addAmountFlag := func(name, usage string, amount **protocol.Amount) {
		command.Flags().Func(name, usage, func(text string) error {
			*amount = new(protocol.Amount)
			return (*amount).UnmarshalText([]byte(text))
		})
	}
	addAmountFlag("fee", "new `amount` charged for each payee (default: unchanged)", &changes.Fee)
	addAmountFlag("account-price", "new `amount` that an account costs (default: unchanged)", &changes.AccountPrice)
	changes.Now = time.Now()
	addGenesisTimeFlag(command.Flags(), &changes.GenesisTime, "1 ms after the last root block")
	command.Flags().Func("remove-validator", "identity `address` of a validator that gets no seat, because its keys are lost; repeatable", func(text string) error {
		var identity protocol.Address
		err := identity.UnmarshalText([]byte(text))
		changes.RemovedValidators = append(changes.RemovedValidators, identity)
		return err
	})
	command.PreRunE = func(*cobra.Command, []string) error {
		return checkPositiveFlags(command, "committees", "committee-size", "max-committees", "epoch")
	}
}

func readExport(path string) (*export.Ledger, error) {
	exported, err := export.ReadFile(storage.NewReadOnlyDirectory(""), path)
	if err != nil {
		return nil, err
	}
	migrate.AddArchives(exported, migrate.GetExportArchivesPath(path))
	return exported, nil
}

func newMigrateCommand() *cobra.Command {
	var (
		directory, exportPath string
		changes               migrate.Changes
		asJSON                bool
	)
	command := &cobra.Command{
		Use:   "migrate --dir D",
		Short: "Convert a stopped cluster of any released format, so that \"cluster up\" continues it",
		Long: `Convert a stopped cluster of any released format, so that "cluster up" continues it.

The ledger continues under a new genesis and network id, and the old cluster moves to
D/predecessors. A cluster of the current format changes only if a flag sets a new
parameter. After an interruption, repeat the command.

A cluster with --hosts, or with other validators in its genesis or as a root quorum,
needs --from on each machine. Copy D only before this command or after "cluster up":
in a copy from between them, each validator needs "validator first-start", and the
original must never start.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			var exported *export.Ledger
			if command.Flags().Changed("from") {
				if exported, err = readExport(exportPath); err != nil {
					return err
				}
			}
			isMigrated, err := migrate.ConvertCluster(command.Context(), directory, exported, changes)
			if err != nil {
				return err
			}
			c, err := cluster.Open(directory)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("Cluster %s has the current format; nothing was changed", directory)
			if isMigrated {
				old := c.Genesis.Predecessors[len(c.Genesis.Predecessors)-1]
				text = fmt.Sprintf("Migrated cluster %s at root height %d to network %s. Its old files are in %s",
					directory, old.RootHeight, c.Genesis.NetworkID(), cluster.GetPredecessorDirectory(directory, old.Network))
			}
			return printFields(command, map[string]any{"migrated": isMigrated, "network": c.Genesis.NetworkID(), "supply": c.Genesis.Supply}, text, asJSON)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "cluster `directory`")
	command.Flags().StringVar(&exportPath, "from", "", "`file` from \"salvora ledger export\", for a cluster on several machines")
	addChangeFlags(command, &changes)
	addLostPaymentsFlag(command, &changes.Overrides)
	AddJSONFlag(command, &asJSON)
	RequireFlags(command, "dir")
	return command
}
