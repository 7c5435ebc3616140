package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/service/gateway"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

const (
	defaultGatewayAddress = "127.0.0.1:7480"
	defaultRetention      = 24 * time.Hour
	// accountRetention is the default with --account, and stands for no limit.
	accountRetention = 50 * 365 * 24 * time.Hour
)

func newGatewayCommand() *cobra.Command {
	var config gateway.Config
	var source networkSource
	var address, certificatePath, keyPath, stateDirectory string
	var trustedProxies []netip.Prefix
	rateLimit := new(uint32)
	command := &cobra.Command{
		Use:   "gateway (--dir D | --genesis FILE --data DIRECTORY)",
		Short: "Run a non-voting node with account history, payment feeds and a dashboard",
		Long: `Run a non-voting node with account history, payment feeds and a dashboard.

--retention counts block time, of which a halt of the network uses at most an hour.
With --account, the gateway still downloads every block. It refuses reads of other accounts,
and cannot be a --peer. Removing an account makes its stored history unreadable.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := checkPositiveFlags(command, "retention"); err != nil {
				return err
			}
			if len(config.Accounts) > 0 && !command.Flags().Changed("retention") {
				config.Retention = accountRetention
			}
			prepareDaemon(command)
			if source.directory != "" {
				config.DataDirectory = cmp.Or(config.DataDirectory, filepath.Join(source.directory, cluster.GatewayDirectoryName))
			}
			if config.DataDirectory == "" {
				return errors.New("--data is required without --dir")
			}
			if config.Genesis, err = protocol.ReadGenesis(source.getGenesisPath()); err != nil {
				return err
			}
			if !command.Flags().Changed("rate-limit") {
				rateLimit = nil
			}
			if config.Access, err = node.NewAccess(config.Genesis, certificatePath, keyPath, rateLimit); err != nil {
				return fmt.Errorf("--tls-certificate and --tls-key: %w", err)
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			defer listener.Close()
			config.URLs, config.Access.TrustedProxies = source.urls, trustedProxies
			stateDirectory = cmp.Or(stateDirectory, filepath.Join(filepath.Dir(source.getGenesisPath()), genesis.StateDirectoryName))
			config.LoadGenesisState = func(shard protocol.ShardID) (*ledger.State, error) {
				return genesisfiles.ReadState(stateDirectory, config.Genesis, shard)
			}
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return gateway.Run(command.Context(), config, listener)
		},
	}
	source.addSourceFlags(command)
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data", "", "`directory` of the history (default with --dir: D/gateway)")
	flags.StringVar(&address, "listen", defaultGatewayAddress, "`host:port` of the API and the dashboard")
	flags.StringVar(&certificatePath, "tls-certificate", "", "PEM `file` with the certificate chain, to serve HTTPS")
	flags.StringVar(&keyPath, "tls-key", "", "PEM `file` with the certificate's private key")
	flags.Uint32Var(rateLimit, "rate-limit", 0, "`requests` per second from one client, or 0 for no limit (default: 500, or 0 on a development network)")
	flags.StringArrayVar(&config.PeerURLs, "peer", nil, "`URL` of another gateway, for history that validators no longer have; repeatable")
	flags.StringVar(&stateDirectory, "genesis-state", "", "`directory` of the genesis state, for opening balances (default: genesis-state beside the genesis file)")
	flags.Func("trusted-proxy", "address `prefix` of a reverse proxy that sets X-Forwarded-For; repeatable", func(text string) error {
		prefix, err := netip.ParsePrefix(text)
		trustedProxies = append(trustedProxies, prefix)
		return err
	})
	flags.DurationVar(&config.Retention, "retention", defaultRetention, "time for which transfers are kept; with --account, the default is no limit")
	addAddressFlag(command, "account", "keep only the transfers of this `address`; repeatable", func(address protocol.Address) { config.Accounts = append(config.Accounts, address) })
	flags.Func("accounts-file", "`file` with one --account on each line; repeatable", func(path string) error {
		addresses, err := parseFile(path, parseAddresses)
		config.Accounts = append(config.Accounts, addresses...)
		return err
	})
	return command
}

// parseAddresses refuses an empty list, which would stand for all accounts.
func parseAddresses(reader io.Reader) (addresses []protocol.Address, _ error) {
	text, err := io.ReadAll(reader)
	for field := range strings.FieldsSeq(strings.TrimPrefix(string(text), "\ufeff")) {
		address, err := protocol.ParseAddress(field)
		if err != nil {
			return nil, fmt.Errorf("address %d: %w", len(addresses)+1, err)
		}
		addresses = append(addresses, address)
	}
	if len(addresses) == 0 {
		return nil, cmp.Or(err, errors.New("the file has no address"))
	}
	return addresses, err
}
