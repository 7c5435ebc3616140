package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/protocol"
)

func newClusterCommand() *cobra.Command {
	return NewCommandGroup("cluster", "Run a development cluster in the background",
		newClusterUpCommand(), newClusterAddCommand(), newClusterStatusCommand(), newClusterDownCommand())
}

// newClusterSubcommand returns a command with the flags that all cluster commands share.
func newClusterSubcommand(use, summary string, run func(command *cobra.Command, directory string, asJSON bool) error) *cobra.Command {
	var directory string
	var asJSON bool
	command := &cobra.Command{
		Use:   use,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return run(command, directory, asJSON) },
	}
	command.Flags().StringVar(&directory, "dir", "", "cluster `directory`")
	RequireFlags(command, "dir")
	AddJSONFlag(command, &asJSON)
	return command
}

func newClusterUpCommand() *cobra.Command {
	var options cluster.Options
	var network networkFlags
	var timeout time.Duration
	command := newClusterSubcommand("up --dir D [--validators N --committees M --accounts A]",
		"Create a cluster or start its stopped validators, and wait until payments work",
		func(command *cobra.Command, directory string, asJSON bool) error {
			if err := checkPositiveFlags(command, "validators", "committees", "max-committees", "accounts", "epoch", "root-size", "round", "upgrade-notice", "base-port", "timeout"); err != nil {
				return err
			}
			if options.BasePort != 0 && len(options.Hosts) == 0 {
				return errors.New("--base-port needs --hosts")
			}
			options.CommitteeCount, options.EpochDuration = network.CommitteeCount, network.EpochDuration
			options.RootSize, options.RootInterval, options.GenesisTime = network.RootSize, network.RootInterval, network.genesisTime
			options.Fee, options.Bond, options.AccountPrice = network.Fee, network.Bond, network.AccountPrice
			options.UpgradeNotice, options.CommitteeSize, options.MaxCommitteeCount = network.UpgradeNotice, network.CommitteeSize, network.MaxCommitteeCount
			options.Progress = command.ErrOrStderr()
			c, err := openOrCreateCluster(command.Context(), directory, options)
			if err != nil {
				return err
			}
			ctx, cancel := applyTimeoutFlag(command, timeout)
			defer cancel()
			if err := c.Up(ctx); err != nil {
				return err
			}
			if err := c.WaitForCapacityScores(ctx); err != nil {
				return err
			}
			if asJSON {
				return printClusterStatus(command, c, true)
			}
			status, err := c.GetStatus(ctx)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Cluster %s is ready: %d validators in %d committees. Validator 0 serves the API at %s\n",
				directory, len(c.Validators), status.CommitteeCount, c.Validators[0].APIURL)
			return err
		})
	network.addFlags(command)
	flags := command.Flags()
	flags.BoolVar(&options.HasProductionDefaults, "production-defaults", false, "use the epoch lengths and the account price of a production network")
	flags.IntVar(&options.ValidatorCount, "validators", 0, "number of validators, one process each")
	flags.IntVar(&options.OutboundOnlyCount, "outbound-only", 0, "number of validators that accept no peer connections, at most half")
	flags.Uint64Var(&options.AccountCount, "accounts", 0, "number of development accounts, with 1,000,000 units each")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the validator keys, and of --hardware and --network")
	flags.StringVar(&options.Profile.Hardware, "hardware", "", "limit each validator's CPU and bandwidth by a `profile`: mixed")
	flags.StringVar(&options.Profile.Network, "network", "", "delay the traffic between validators by a `profile`: wan")
	flags.BoolVar(&options.IsVerbose, "debug-log", false, "set each validator's log_level to debug, which times the steps of each root view")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "`names` of the machines that share the validators (default: loopback only)")
	flags.IntVar(&options.HostIndex, "host-index", 0, "this machine's index in --hosts, or -1 to run no validator")
	flags.IntVar(&options.BasePort, "base-port", 0, fmt.Sprintf("lowest port on --hosts (default %d)", cluster.DefaultBasePort))
	flags.DurationVar(&timeout, "timeout", 5*time.Minute, "time for the validators to become ready")
	command.MarkFlagsRequiredTogether("hosts", "host-index")
	return command
}

func openOrCreateCluster(ctx context.Context, directory string, options cluster.Options) (*cluster.Cluster, error) {
	switch c, err := cluster.Open(directory); {
	case err == nil:
		c.Progress = options.Progress
		return c, c.CheckOptions(options)
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case options.ValidatorCount == 0 || options.CommitteeCount == 0 || options.AccountCount == 0:
		return nil, fmt.Errorf("%s holds no cluster; creating one needs --validators, --committees and --accounts", directory)
	}
	return cluster.Create(ctx, directory, options)
}

func newClusterAddCommand() *cobra.Command {
	var count int
	var timeout time.Duration
	command := newClusterSubcommand("add --dir D --validators N", "Join and start further validators, which then wait for their seats",
		func(command *cobra.Command, directory string, asJSON bool) error {
			if err := checkPositiveFlags(command, "validators", "timeout"); err != nil {
				return err
			}
			c, err := cluster.Open(directory)
			if err != nil {
				return err
			}
			c.Progress = command.ErrOrStderr()
			ctx, cancel := applyTimeoutFlag(command, timeout)
			defer cancel()
			if err := c.Add(ctx, count); err != nil {
				return err
			}
			return printClusterStatus(command, c, asJSON)
		})
	command.Flags().IntVar(&count, "validators", 0, "number of validators to add, one process each")
	command.Flags().DurationVar(&timeout, "timeout", defaultMembershipTimeout, "time for the validators to join and become ready")
	RequireFlags(command, "validators")
	return command
}

func newClusterStatusCommand() *cobra.Command {
	return newClusterSubcommand("status --dir D", "Show each validator's process, committee and readiness",
		func(command *cobra.Command, directory string, asJSON bool) error {
			c, err := cluster.Open(directory)
			if err != nil {
				return err
			}
			return printClusterStatus(command, c, asJSON)
		})
}

func newClusterDownCommand() *cobra.Command {
	return newClusterSubcommand("down --dir D", "Stop the cluster's processes on this machine, and keep their data",
		func(command *cobra.Command, directory string, asJSON bool) error {
			c, err := cluster.Open(directory)
			if errors.Is(err, protocol.ErrOldFormat) {
				if err := cluster.StopAnyFormat(directory); err != nil {
					return err
				}
				return printFields(command, map[string]any{"needs_migration": true}, fmt.Sprintf("Cluster %s is stopped, and needs \"salvora migrate\"", directory), asJSON)
			} else if err != nil {
				return err
			}
			if err := c.Down(); err != nil {
				return err
			}
			if asJSON {
				return printClusterStatus(command, c, true)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Cluster %s is stopped\n", directory)
			return err
		})
}

func printClusterStatus(command *cobra.Command, c *cluster.Cluster, asJSON bool) error {
	status, err := c.GetStatus(command.Context())
	if err != nil {
		return err
	}
	if asJSON {
		return PrintJSON(command, status)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Epoch %d, root height %d\nINDEX\tPID\tCOMMITTEE\tAPI\tSTATE\n", status.Epoch, status.RootHeight)
	for _, validator := range status.Validators {
		pid, committee, state := "-", "-", validator.Problem
		if validator.PID != 0 {
			pid = strconv.Itoa(validator.PID)
		}
		if validator.Committee != cluster.UnknownCommittee {
			committee = strconv.Itoa(validator.Committee)
		}
		if validator.Ready {
			state = "ready"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", validator.Index, pid, committee, validator.APIURL, state)
	}
	return table.Flush()
}
