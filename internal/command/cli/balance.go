package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/protocol"
)

type balanceResult struct {
	Address    protocol.Address    `json:"address"`
	Balance    protocol.Amount     `json:"balance"`
	Held       protocol.Amount     `json:"held"` // Not part of Balance.
	Exists     bool                `json:"exists"`
	Shard      protocol.ShardID    `json:"shard"`
	Height     protocol.Height     `json:"height"`
	RootHeight protocol.RootHeight `json:"root_height"`
	AsOf       time.Time           `json:"as_of"`
	Token      protocol.Token      `json:"token"`
}

func (r *balanceResult) WriteText(writer io.Writer) error {
	_, err := fmt.Fprintln(writer, r.Balance)
	return err
}

func newBalanceCommand() *cobra.Command {
	var c connection
	command := c.newCommand("balance --dir D ADDRESS", "Print an account's balance, verified against the root chain", defaultReadTimeout,
		func(ctx context.Context, command *cobra.Command) error {
			address, err := protocol.ParseAddress(command.Flags().Arg(0))
			if err != nil {
				return err
			}
			balance, err := c.client.GetBalance(ctx, address, c.getTokens(ctx)...)
			if err != nil {
				return err
			}
			if !balance.Exists {
				command.PrintErrf("Account %s does not exist; its first credit creates it\n", address)
			}
			if balance.Held > 0 && !c.asJSON {
				command.PrintErrf("Holds reserve a further %d\n", balance.Held)
			}
			return PrintResult(command, &balanceResult{
				Address: address, Balance: balance.Amount, Held: balance.Held, Exists: balance.Exists,
				Shard: balance.Shard, Height: balance.Height, RootHeight: balance.RootHeight, AsOf: balance.Timestamp.Time(), Token: balance.GetToken(),
			}, c.asJSON)
		})
	command.Args = cobra.ExactArgs(1)
	c.addAfterFlag(command)
	c.addAcceptFrozenFlag(command)
	addCheckpointFlag(command, &c.checkpointPath)
	return command
}
