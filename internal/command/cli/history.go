package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// defaultWatchTimeout outlasts the restart of a gateway.
const defaultWatchTimeout = time.Minute

// accountReader holds what the history, watch and statement commands share.
type accountReader struct {
	connection
	gatewayURL, cursorText string

	gateway *client.Gateway
	address protocol.Address
	cursor  protocol.FeedCursor
	// isFeed makes the cursor "now" that of the account's proof, and not of the heads.
	isFeed bool
}

func (r *accountReader) newReadCommand(use, summary string, timeout time.Duration, run func(context.Context, *cobra.Command) error) *cobra.Command {
	command := r.newCommand(use, summary, timeout, func(ctx context.Context, command *cobra.Command) error {
		if err := r.parseArguments(ctx, command); err != nil {
			return err
		}
		err := run(ctx, command)
		if gap, isGap := errors.AsType[*client.GapError](err); isGap {
			return fmt.Errorf("%w. Ask another gateway, or accept the loss with --cursor %s", err, gap.ResumeCursor)
		}
		return err
	})
	command.Args = cobra.ExactArgs(1)
	addCheckpointFlag(command, &r.checkpointPath)
	r.addAcceptFrozenFlag(command)
	command.Flags().StringVar(&r.gatewayURL, "gateway", "http://"+defaultGatewayAddress, "`URL` of the gateway")
	command.Flags().StringVar(&r.cursorText, "cursor", cmp.Or(r.cursorText, "now"), "where to start: now, genesis, or a `cursor` from earlier output")
	return command
}

func (r *accountReader) parseArguments(ctx context.Context, command *cobra.Command) (err error) {
	if r.address, err = protocol.ParseAddress(command.Flags().Arg(0)); err != nil {
		return err
	}
	if r.gateway, err = r.client.NewGateway(r.gatewayURL, r.timeout); err != nil {
		return fmt.Errorf("--gateway: %w", err)
	}
	switch shardCount := r.genesis.Parameters.ShardCount; r.cursorText {
	case "now":
		if r.isFeed {
			r.cursor, err = r.gateway.GetAccountCursor(ctx, r.address)
		} else {
			r.cursor, err = r.gateway.GetFeedCursor(ctx, r.getTokens(ctx)...)
		}
	case "genesis":
		r.cursor = protocol.NewGenesisCursor(shardCount)
	default:
		r.cursor, err = protocol.ParseFeedCursor(r.cursorText, shardCount)
	}
	return err
}

func newHistoryCommand() *cobra.Command {
	var r accountReader
	var limit uint32
	var reference string
	command := r.newReadCommand("history --dir D ADDRESS", "Print a page of an account's verified transfers from a gateway, newest first", defaultReadTimeout,
		func(ctx context.Context, command *cobra.Command) error {
			if command.Flags().Changed("reference") {
				return r.printMatches(ctx, command, reference, limit)
			}
			page, err := r.gateway.GetHistory(ctx, r.address, r.cursor, limit)
			if page == nil {
				return err
			}
			if page.Cursor != nil && !r.asJSON {
				defer command.PrintErrf("The last page proves that none is missing. For older transfers, add --cursor %s\n", page.Cursor)
			}
			if page.Cursor == nil && !page.IsBalanceChecked && err == nil {
				defer command.PrintErrln("The history lacks the events of the skipped blocks")
			}
			result := newPageResult(r.address, page)
			result.IsBalanceChecked = page.IsBalanceChecked
			if err != nil {
				return cmp.Or(PrintResult(command, result, r.asJSON), err)
			}
			return r.printPage(command, result, "")
		})
	command.Flags().Uint32Var(&limit, "limit", 100, "most transfers in the page, up to 1,000")
	command.Flags().StringVar(&reference, "reference", "", "print only the transfers with this `text` as their reference; an omitted one is then not noticed")
	r.addAfterFlag(command)
	return command
}

// printMatches reads pages until it has limit transfers with reference, or has reached the oldest stored block.
func (r *accountReader) printMatches(ctx context.Context, command *cobra.Command, reference string, limit uint32) error {
	matches := &client.PaymentPage{Cursor: r.cursor}
	for limit = max(limit, 1); matches.Cursor != nil && len(matches.Events) < int(limit); {
		page, err := r.gateway.FindPayments(ctx, r.address, []byte(reference), matches.Cursor, limit-uint32(len(matches.Events)))
		if _, isGap := errors.AsType[*client.GapError](err); isGap && len(matches.Events) > 0 {
			printWarning(command, err)
			break
		} else if err != nil {
			return err
		}
		matches.Events, matches.Cursor = append(matches.Events, page.Events...), page.Cursor
	}
	return r.printPage(command, newPageResult(r.address, matches), reference)
}

// printPage adds the events from before the migrations to the last page. Unless reference is empty, it selects among them.
func (r *accountReader) printPage(command *cobra.Command, result *pageResult, reference string) (err error) {
	if result.Cursor == nil && len(r.genesis.Predecessors) > 0 {
		result.BeforeMigration, err = r.readEarlierPage(command)
	}
	earlier := result.BeforeMigration
	if earlier != nil && reference != "" {
		earlier.Events = slices.DeleteFunc(earlier.Events, func(event eventResult) bool { return string(event.ReferenceBytes) != reference })
		earlier.Payouts, earlier.OpeningBalance = earlier.Payouts[:0], nil
	}
	if err := cmp.Or(PrintResult(command, result, r.asJSON), err); err != nil || earlier == nil {
		return err
	}
	return earlier.checkComplete()
}

// readEarlierPage returns the events from before the migrations. Without their stores, it says so and returns nil.
func (r *accountReader) readEarlierPage(command *cobra.Command) (*pageResult, error) {
	if r.directory == "" {
		command.PrintErrln(`For the transfers before the migration, run "salvora ledger history" on the gateway's machine`)
		return nil, nil
	}
	histories, err := readEarlierHistories(command.Context(), r.directory, r.address)
	if errors.Is(err, errNoEarlierFiles) {
		command.PrintErrln("The transfers before the migration are not shown:", err)
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("the transfers before the migration are not shown: %w", err)
	}
	return newStoredPageResult(r.address, histories), nil
}

func newWatchCommand() *cobra.Command {
	r := accountReader{isFeed: true}
	command := r.newReadCommand("watch --dir D ADDRESS", "Print an account's verified transfers from a gateway as they settle", defaultWatchTimeout,
		func(_ context.Context, command *cobra.Command) error {
			command.PrintErrf("Watching from cursor %s\n", r.cursor)
			err := r.gateway.WatchPayments(command.Context(), r.address, r.cursor, func(page *client.PaymentPage) (err error) {
				if result := newPageResult(r.address, page); r.asJSON {
					err = json.NewEncoder(command.OutOrStdout()).Encode(result)
				} else {
					err = result.WriteText(command.OutOrStdout())
				}
				if err == nil {
					r.cursor = page.Cursor
				}
				return err
			})
			command.PrintErrf("Stopped at cursor %s\n", r.cursor)
			if command.Context().Err() != nil {
				return nil
			}
			return err
		})
	command.Flag("timeout").Usage = "time without an answer from the gateway, or without a missing event, after which the command fails"
	command.Flag("json").Usage = "print one line of JSON for each page"
	return command
}
