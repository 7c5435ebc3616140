package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/protocol"
)

var errNoEarlierFiles = errors.New("no gateway store or validator data from before a migration")

func newStoredHistoryCommand() *cobra.Command {
	var (
		source                    networkSource
		directory, newGenesisPath string
		asJSON                    bool
	)
	command := &cobra.Command{
		Use:   "history (--dir D | --genesis FILE [--new-genesis FILE] [--data DIR]) ADDRESS [VALIDATOR_DATA_DIRECTORY...]",
		Short: "Print an account's transfers from before a migration, newest first",
		Long: `Print an account's transfers from before a migration, newest first.

They come from a gateway's store, and from the validators' data, which holds the last 24 hours.
With --genesis, pass --new-genesis and the data directories that "ledger export" got. Blocks that
no file holds are listed, and the command then fails unless they are the oldest of their shard.
It also fails unless the validators' data ends at the network's last root block.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := protocol.ParseAddress(arguments[0])
			if err != nil {
				return err
			}
			histories := make([]*migrate.History, 1)
			switch dataDirectories := arguments[1:]; {
			case source.directory != "" && len(dataDirectories) > 0:
				err = errors.New("validator data directories need --genesis instead of --dir")
			case source.directory != "":
				histories, err = readEarlierHistories(command.Context(), source.directory, address)
			case directory == "" && len(dataDirectories) == 0:
				err = errors.New("--genesis needs a gateway's --data, or the validators' data directories after the address")
			default:
				if len(dataDirectories) == 0 {
					command.PrintErrln("The last transfers before the stop may be missing. To include them, add --new-genesis, and the validators' data directories after the address.")
				}
				files := migrate.HistorySource{GenesisPath: source.genesisPath, GatewayDirectory: directory, DataDirectories: dataDirectories}
				histories[0], err = readNamedHistory(command.Context(), files, newGenesisPath, address)
			}
			if err != nil {
				return err
			}
			for _, history := range histories {
				if history.IsUnchecked {
					command.PrintErrf("If network %s has forked, use only the files of the chain that was moved. They are checked only from format 4 on, with the new genesis.\n", history.Network)
				}
			}
			result := newStoredPageResult(address, histories)
			return cmp.Or(PrintResult(command, result, asJSON), result.checkComplete())
		},
	}
	command.Flags().StringVar(&directory, "data", "", "the gateway's `directory`, with --genesis")
	command.Flags().StringVar(&source.directory, "dir", "", "`directory` of a migrated cluster")
	command.Flags().StringVar(&source.genesisPath, "genesis", "", "the earlier genesis `file`, instead of --dir")
	command.Flags().StringVar(&newGenesisPath, "new-genesis", "", "the genesis `file` that continues --genesis")
	command.MarkFlagsMutuallyExclusive("dir", "new-genesis")
	command.MarkFlagsOneRequired("dir", "genesis")
	command.MarkFlagsMutuallyExclusive("dir", "genesis")
	command.MarkFlagsMutuallyExclusive("dir", "data")
	AddJSONFlag(command, &asJSON)
	return command
}

// readNamedHistory reads the files of a command line. newGenesisPath may be empty.
func readNamedHistory(ctx context.Context, files migrate.HistorySource, newGenesisPath string, address protocol.Address) (_ *migrate.History, err error) {
	if err := migrate.CheckDataDirectories(files.DataDirectories); err != nil {
		return nil, err
	}
	if newGenesisPath != "" {
		files.SuccessorDirectory = filepath.Dir(newGenesisPath)
		if files.Successor, err = protocol.ReadGenesis(newGenesisPath); err != nil {
			return nil, fmt.Errorf("--new-genesis: %w", err)
		}
	} else if len(files.DataDirectories) > 0 {
		return nil, errors.New("validator data directories need --new-genesis, because only the genesis that continues a network shows where it ends")
	}
	return migrate.ReadHistory(ctx, files, address)
}

// missingBlocksResult is a run of an earlier network's blocks whose events are unknown.
type missingBlocksResult struct {
	Network protocol.NetworkID `json:"network"`
	export.BlockRange

	includesHead bool // Retention never deletes the newest block of a shard.
}

// truncatedNetworkResult is an earlier network whose events after RootHeight may be missing.
type truncatedNetworkResult struct {
	Network        protocol.NetworkID  `json:"network"`
	RootHeight     protocol.RootHeight `json:"root_height"`
	LastRootHeight protocol.RootHeight `json:"last_root_height"`
}

func (r missingBlocksResult) String() string {
	return fmt.Sprintf("heights %d to %d of shard %d of network %s", r.FirstHeight, r.LastHeight, r.Shard, r.Network)
}

// checkComplete accepts only the missing blocks that retention explains.
func (r *pageResult) checkComplete() error {
	if len(r.MissingNetworks) > 0 {
		return fmt.Errorf(`the history lacks network %s; restore its directory in predecessors/, or run "salvora ledger history --genesis" on its files`, r.MissingNetworks[0])
	}
	if len(r.TruncatedNetworks) > 0 {
		truncated := r.TruncatedNetworks[0]
		return fmt.Errorf(`the history may lack the last transfers of network %s: the validators' data ends at root height %d, expected %d; `+
			`use the machine that stopped last, or run "salvora ledger history --genesis" with the data directories that "ledger export" got`,
			truncated.Network, truncated.RootHeight, truncated.LastRootHeight)
	}
	for _, missing := range r.MissingBlocks {
		if missing.FirstHeight > 1 || missing.includesHead {
			return fmt.Errorf(`the history lacks %s; run "salvora ledger history --genesis" on another gateway's store, or with more validators' data`, missing)
		}
	}
	return nil
}

// readEarlierHistories reads the networks that migrations have left in a cluster's directory, newest first.
func readEarlierHistories(ctx context.Context, clusterDirectory string, address protocol.Address) (histories []*migrate.History, _ error) {
	c, err := cluster.Open(clusterDirectory)
	if err != nil {
		return nil, err
	}
	for _, predecessor := range slices.Backward(c.Genesis.Predecessors) {
		history, err := migrate.ReadPredecessorHistory(ctx, c.Genesis, clusterDirectory, predecessor.Network, address)
		if err != nil {
			return nil, err
		}
		histories = append(histories, history)
	}
	if !slices.ContainsFunc(histories, func(history *migrate.History) bool { return !history.IsMissing }) {
		return nil, fmt.Errorf("cluster %s has %w", clusterDirectory, errNoEarlierFiles)
	}
	return histories, nil
}

func newStoredPageResult(address protocol.Address, histories []*migrate.History) *pageResult {
	var page client.PaymentPage
	var missingBlocks []missingBlocksResult
	var missingNetworks []protocol.NetworkID
	var truncatedNetworks []truncatedNetworkResult
	for _, history := range histories {
		if history.IsMissing {
			missingNetworks = append(missingNetworks, history.Network)
		}
		if history.RootHeight < history.LastRootHeight {
			truncatedNetworks = append(truncatedNetworks, truncatedNetworkResult{history.Network, history.RootHeight, history.LastRootHeight})
		}
		appendStoredHistory(&page, history.Events, address)
		for _, heights := range history.MissingRanges {
			includesHead := int(heights.Shard) < len(history.ShardHeights) && heights.LastHeight >= history.ShardHeights[heights.Shard]
			missingBlocks = append(missingBlocks, missingBlocksResult{history.Network, heights, includesHead})
		}
	}
	result := newPageResult(address, &page)
	result.MissingBlocks, result.MissingNetworks, result.TruncatedNetworks = missingBlocks, missingNetworks, truncatedNetworks
	return result
}

func appendStoredHistory(page *client.PaymentPage, stored []export.Event, address protocol.Address) {
	for _, entry := range stored {
		if entry.Transfer == nil {
			page.Payouts = append(page.Payouts, client.PayoutEvent{Amount: entry.Payout.Amount, Shard: entry.Shard, Offset: entry.Offset, Timestamp: entry.Timestamp})
			continue
		}
		// These are the fields that a page prints.
		transfer := &protocol.Transfer{Payer: entry.Transfer.Payer, ID: entry.Transfer.ID, Reference: entry.Transfer.Reference, Payments: entry.Transfer.Payments}
		if entry.Transfer.Signed != nil {
			transfer = entry.Transfer.Signed
		}
		event := client.PaymentEvent{Transfer: transfer, Status: client.StatusRejected, Timestamp: entry.Timestamp, Shard: entry.Shard, Offset: entry.Offset}
		if transfer.Payer == address {
			event.Fee, event.AccountPrice = entry.Fee, entry.AccountPrice
		}
		if entry.Status == client.StatusCommitted {
			event.Status, event.Received = client.StatusCommitted, transfer.SumPaymentsTo(address)
			if transfer.Payer == address {
				event.Sent = transfer.Total()
			}
		}
		page.Events = append(page.Events, event)
	}
}
