package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/protocol"
)

// defaultReadTimeout is the default of --timeout for a single read.
const defaultReadTimeout = 15 * time.Second

const acceptFrozenFlag = "accept-frozen"

// connection is a command's access to a network, and the flags that configure it.
type connection struct {
	networkSource
	client  *client.Client
	genesis *protocol.Genesis
	asJSON  bool

	cluster        *cluster.Cluster // Nil with --genesis.
	checkpointPath string
	acceptsFrozen  bool
	after          []protocol.Token
	timeout        time.Duration
}

// newCommand returns a command that connects, and calls run with a context that ends at --timeout.
func (c *connection) newCommand(use, summary string, timeout time.Duration, run func(ctx context.Context, command *cobra.Command) error) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPositiveFlags(command, "timeout"); err != nil {
				return err
			}
			if err := c.openClient(); err != nil {
				return err
			}
			defer c.client.Close()
			ctx, cancel := applyTimeoutFlag(command, c.timeout)
			defer cancel()
			err := run(ctx, command)
			if errors.Is(err, client.ErrFrozen) && command.Flags().Lookup(acceptFrozenFlag) != nil {
				return fmt.Errorf("%w. To read that state although it may be outdated, add --%s", err, acceptFrozenFlag)
			}
			return err
		},
	}
	c.addSourceFlags(command)
	command.Flags().DurationVar(&c.timeout, "timeout", timeout, "time after which the command stops waiting")
	AddJSONFlag(command, &c.asJSON)
	return command
}

// addAcceptFrozenFlag is for commands that only print a state.
func (c *connection) addAcceptFrozenFlag(command *cobra.Command) {
	command.Flags().BoolVar(&c.acceptsFrozen, acceptFrozenFlag, false, "read the nodes' newest state however old it is, as during a halt of the network")
}

func (c *connection) addAfterFlag(command *cobra.Command) {
	command.Flags().Func("after", "comma-separated read `tokens` of earlier payments to wait for", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			token, err := protocol.ParseToken(text)
			if err != nil {
				return err
			}
			c.after = append(c.after, token)
		}
		return nil
	})
}

func (c *connection) openClient() (err error) {
	if c.genesisPath != "" {
		c.genesis, err = protocol.ReadGenesis(c.genesisPath)
	} else if c.cluster, err = cluster.Open(c.directory); err == nil {
		c.genesis, err = c.cluster.Genesis, c.cluster.CheckRunning()
	}
	var checkpoint *client.Checkpoint
	if err == nil && c.checkpointPath != "" {
		checkpoint, err = parseFile(c.checkpointPath, readCheckpoint)
	}
	if err == nil && checkpoint != nil && c.genesis.FindPredecessor(checkpoint.Network) != nil {
		err = fmt.Errorf("--checkpoint: %s is from before a migration; replace it with the output of \"salvora checkpoint\"", c.checkpointPath)
	}
	if err == nil {
		c.client, err = client.New(client.Options{
			Genesis: c.genesis, Checkpoint: checkpoint, URLs: c.urls, DisableDirect: len(c.urls) > 0, AcceptFrozen: c.acceptsFrozen,
		})
	}
	return err
}

// getTokens returns what a read must reflect, besides the root height that the client has verified.
func (c *connection) getTokens(context.Context) []protocol.Token { return c.after }
