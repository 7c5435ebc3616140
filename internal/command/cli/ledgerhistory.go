package cli

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/protocol"
)

func newStoredHistoryCommand() *cobra.Command {
	var (
		source    networkSource
		directory string
		asJSON    bool
	)
	command := &cobra.Command{
		Use:   "history (--dir D | --genesis FILE --data DIR) ADDRESS",
		Short: "Print an account's transfers from the store of a gateway of format 1, newest first",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := protocol.ParseAddress(arguments[0])
			if err != nil {
				return err
			}
			if source.directory != "" {
				if source.directory, err = findFormat1Directory(source.directory); err != nil {
					return err
				}
			}
			page, err := readStoredHistory(source.getGenesisPath(), cmp.Or(directory, filepath.Join(source.directory, cluster.GatewayDirectoryName)), address)
			if err != nil {
				return err
			}
			return PrintResult(command, newPageResult(address, page), asJSON)
		},
	}
	command.Flags().StringVar(&directory, "data", "", "the gateway's `directory` (default with --dir: that of the cluster)")
	command.Flags().StringVar(&source.directory, "dir", "", "`directory` of a migrated cluster")
	command.Flags().StringVar(&source.genesisPath, "genesis", "", "genesis `file` of format 1, instead of --dir")
	command.MarkFlagsOneRequired("dir", "genesis")
	command.MarkFlagsOneRequired("dir", "data")
	command.MarkFlagsMutuallyExclusive("dir", "genesis")
	AddJSONFlag(command, &asJSON)
	return command
}

func findFormat1Directory(directory string) (string, error) {
	c, err := cluster.Open(directory)
	if err != nil {
		return "", err
	}
	if !continuesFormat1(c.Genesis) {
		return "", fmt.Errorf("cluster %s was not migrated from format 1", directory)
	}
	return cluster.GetPredecessorDirectory(directory, c.Genesis.Predecessors[0].Network), nil
}

func continuesFormat1(genesis *protocol.Genesis) bool {
	return len(genesis.Predecessors) > 0 && genesis.Predecessors[0].Version == legacy.Version
}

func readStoredHistory(genesisPath, directory string, address protocol.Address) (*client.PaymentPage, error) {
	genesis, err := legacy.ReadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	stored, err := legacy.ReadHistory(directory, address)
	page := new(client.PaymentPage)
	for _, entry := range stored {
		event := client.PaymentEvent{
			Transfer: entry.Transfer, Status: client.StatusRejected, Timestamp: entry.Timestamp,
			Shard: entry.Shard, Offset: protocol.NewTransferOffset(entry.Height, entry.Index),
		}
		if entry.Transfer.Payer == address {
			event.Fee = protocol.Amount(genesis.Parameters["fee"]) * protocol.Amount(len(entry.Transfer.Payments))
		}
		if entry.IsCommitted {
			event.Status, event.Received = client.StatusCommitted, entry.Transfer.SumPaymentsTo(address)
			if entry.Transfer.Payer == address {
				event.Sent = entry.Transfer.Total()
			}
		}
		page.Events = append(page.Events, event)
	}
	return page, err
}
