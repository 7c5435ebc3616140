package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/service/paymentstore"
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
		Short: "Print an account's transfers from the store of a gateway from before a migration, newest first",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := protocol.ParseAddress(arguments[0])
			if err != nil {
				return err
			}
			page := new(client.PaymentPage)
			if source.directory == "" {
				err = appendStoredHistory(page, source.genesisPath, directory, address)
			} else {
				page, err = readEarlierHistory(source.directory, address)
			}
			if err != nil {
				return err
			}
			return PrintResult(command, newPageResult(address, page), asJSON)
		},
	}
	command.Flags().StringVar(&directory, "data", "", "the gateway's `directory`, with --genesis")
	command.Flags().StringVar(&source.directory, "dir", "", "`directory` of a migrated cluster")
	command.Flags().StringVar(&source.genesisPath, "genesis", "", "the earlier genesis `file`, instead of --dir")
	command.MarkFlagsOneRequired("dir", "genesis")
	command.MarkFlagsOneRequired("dir", "data")
	command.MarkFlagsMutuallyExclusive("dir", "genesis")
	command.MarkFlagsMutuallyExclusive("dir", "data")
	AddJSONFlag(command, &asJSON)
	return command
}

// readEarlierHistory reads the gateway stores that migrations have left in a cluster's directory, newest first.
func readEarlierHistory(clusterDirectory string, address protocol.Address) (*client.PaymentPage, error) {
	c, err := cluster.Open(clusterDirectory)
	if err != nil {
		return nil, err
	}
	page, err := new(client.PaymentPage), fmt.Errorf("cluster %s has no gateway store from before a migration", clusterDirectory)
	for _, predecessor := range slices.Backward(c.Genesis.Predecessors) {
		source := networkSource{directory: cluster.GetPredecessorDirectory(clusterDirectory, predecessor.Network)}
		directory := filepath.Join(source.directory, cluster.GatewayDirectoryName)
		if _, statErr := os.Stat(directory); errors.Is(statErr, fs.ErrNotExist) {
			continue
		}
		if err = appendStoredHistory(page, source.getGenesisPath(), directory, address); err != nil {
			break
		}
	}
	return page, err
}

func appendStoredHistory(page *client.PaymentPage, genesisPath, directory string, address protocol.Address) error {
	stored, parameters, err := readStoredEvents(genesisPath, directory, address)
	for _, entry := range stored {
		if entry.Transfer == nil {
			page.Payouts = append(page.Payouts, client.PayoutEvent{Amount: entry.Payout.Amount, Shard: entry.Shard, Offset: entry.Offset, Timestamp: entry.Timestamp})
			continue
		}
		event := client.PaymentEvent{Transfer: entry.Transfer, Status: client.StatusRejected, Timestamp: entry.Timestamp, Shard: entry.Shard, Offset: entry.Offset}
		if entry.Transfer.Payer == address {
			event.Fee = parameters.Fee * protocol.Amount(len(entry.Transfer.Payments))
			event.AccountPrice = parameters.AccountPrice * protocol.Amount(entry.NewPayeeCount)
		}
		if entry.Result == protocol.ResultCommitted {
			event.Status, event.Received = client.StatusCommitted, entry.Transfer.SumPaymentsTo(address)
			if entry.Transfer.Payer == address {
				event.Sent = entry.Transfer.Total()
			}
		}
		page.Events = append(page.Events, event)
	}
	return err
}

// readStoredEvents reads a store of any format, and the prices of its network.
func readStoredEvents(genesisPath, directory string, address protocol.Address) (events []paymentstore.Event, _ *protocol.Parameters, _ error) {
	current, err := protocol.ReadGenesis(genesisPath)
	if err == nil {
		events, err = paymentstore.ReadHistory(directory, len(current.Shards), address)
		return events, &current.Parameters, err
	}
	if !errors.Is(err, protocol.ErrOldFormat) {
		return nil, nil, err
	}
	old, err := legacy.ReadGenesis(genesisPath)
	if err != nil {
		return nil, nil, err
	}
	if old.Version != legacy.Format1 {
		events, err = paymentstore.ReadHistory(directory, len(old.Shards), address)
		return events, old.GetPrices(), err
	}
	stored, err := legacy.ReadHistory(directory, address)
	for _, entry := range stored {
		event := paymentstore.Event{Transfer: entry.Transfer, Timestamp: entry.Timestamp, Shard: entry.Shard, Offset: protocol.NewTransferOffset(entry.Height, entry.Index)}
		if !entry.IsCommitted {
			event.Result = protocol.ResultInsufficientFunds
		}
		events = append(events, event)
	}
	return events, old.GetPrices(), err
}
