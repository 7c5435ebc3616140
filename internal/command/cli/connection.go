package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/protocol"
)

// defaultReadTimeout is the default of --timeout for a single read.
const defaultReadTimeout = 15 * time.Second

const (
	acceptFrozenFlag = "accept-frozen"
	maxAgeFlag       = "max-age"
)

// connection is a command's access to a network, and the flags that configure it.
type connection struct {
	networkSource
	client  *client.Client
	genesis *protocol.Genesis
	asJSON  bool

	cluster        *cluster.Cluster // Nil with --genesis.
	checkpointPath string
	acceptsFrozen  bool
	maxAge         time.Duration
	onStale        func(*client.StaleError)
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
			if err := checkPositiveFlags(command, "timeout", maxAgeFlag); err != nil {
				return err
			}
			var warning sync.Once
			c.onStale = func(stale *client.StaleError) { warning.Do(func() { command.PrintErrln("Waiting:", stale) }) }
			if err := c.openClient(); err != nil {
				return err
			}
			defer c.client.Close()
			ctx, cancel := applyTimeoutFlag(command, c.timeout)
			defer cancel()
			return addNextStep(command, run(ctx, command))
		},
	}
	c.addSourceFlags(command)
	command.Flags().DurationVar(&c.timeout, "timeout", timeout, "time after which the command stops waiting")
	addMaxAgeFlag(command, &c.maxAge)
	AddJSONFlag(command, &c.asJSON)
	return command
}

func addMaxAgeFlag(command *cobra.Command, maxAge *time.Duration) {
	command.Flags().DurationVar(maxAge, maxAgeFlag, 0, fmt.Sprintf("fail as stale if the proved root time is further from the local clock (default %v)", client.DefaultMaxAge))
}

// addNextStep names what the user can do about a stale or forked read.
func addNextStep(command *cobra.Command, err error) error {
	switch {
	case errors.Is(err, client.ErrForked):
		return fmt.Errorf("%w. A root quorum has been reverted: check each recent payment again, and replace old tokens, cursors and checkpoints", err)
	case errors.Is(err, client.ErrStale) && command.Flags().Lookup(acceptFrozenFlag) != nil:
		return fmt.Errorf("%w. To read that state although it may be outdated, add --%s, or raise --%s", err, acceptFrozenFlag, maxAgeFlag)
	}
	return err
}

// getAsOf returns the time of the newest root block that the client has accepted, or zero.
func (c *connection) getAsOf() time.Time {
	if root := c.client.GetRootBlock(); !root.IsZero() {
		return root.Timestamp.Time()
	}
	return time.Time{}
}

// addAcceptFrozenFlag is for commands that only print a state.
func (c *connection) addAcceptFrozenFlag(command *cobra.Command) {
	command.Flags().BoolVar(&c.acceptsFrozen, acceptFrozenFlag, false, "read the nodes' newest state however old it is, as during a halt of the network")
	command.MarkFlagsMutuallyExclusive(acceptFrozenFlag, maxAgeFlag)
}

func (c *connection) addAfterFlag(command *cobra.Command) {
	command.Flags().Func("after", "comma-separated read `tokens` of earlier payments to wait for; repeatable", func(list string) error {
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
	urls := c.urls
	if c.genesisPath != "" {
		c.genesis, err = protocol.ReadGenesis(c.genesisPath)
	} else if c.cluster, err = cluster.Open(c.directory); err == nil {
		c.genesis, err = c.cluster.Genesis, c.cluster.CheckRunning()
		if len(urls) == 0 {
			urls = c.cluster.ListEntryURLs()
		}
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
			Genesis: c.genesis, Checkpoint: checkpoint, URLs: urls, DisableDirect: len(c.urls) > 0,
			MaxAge: c.maxAge, AcceptFrozen: c.acceptsFrozen, OnStale: c.onStale,
		})
	}
	return err
}

// getTokens returns what a read must reflect, besides the root height that the client has verified.
func (c *connection) getTokens(context.Context) []protocol.Token { return c.after }
