package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/statement"
	"github.com/salvora/salvora/protocol"
)

// statementResult is the JSON output of the statement command.
type statementResult struct {
	From           time.Time           `json:"from"`
	To             time.Time           `json:"to"`
	OpeningBalance string              `json:"opening_balance"`
	ClosingBalance string              `json:"closing_balance"`
	EventCount     int                 `json:"event_count"`
	Cursor         protocol.FeedCursor `json:"cursor"`
}

func newStatementCommand() *cobra.Command {
	r := accountReader{isFeed: true, cursorText: "genesis"}
	var fromText, toText, path string
	command := r.newReadCommand("statement --dir D ADDRESS", "Write an account's events of a period as CSV, with the proof that none is missing", defaultReadTimeout,
		func(_ context.Context, command *cobra.Command) (err error) {
			from, fromErr := parsePeriodFlag("from", fromText, 0)
			to, toErr := parsePeriodFlag("to", toText, 1)
			if err := errors.Join(fromErr, toErr); err != nil {
				return err
			}
			if r.asJSON && path == "" {
				return errors.New("--json needs --out, because the CSV would share standard output with it")
			}
			outputs := outputFiles{inputPaths: []string{r.getGenesisPath(), r.checkpointPath}}
			defer func() { err = errors.Join(err, outputs.closeFiles()) }()
			output, err := outputs.openFile("out", path, statement.Header)
			if err != nil {
				return err
			} else if output == nil {
				output = command.OutOrStdout()
			}
			proved, err := statement.Read(command.Context(), statement.Request{
				Genesis: r.genesis, Ledger: r.client, Gateway: r.gateway, Address: r.address, Start: r.cursor, From: from, To: to, Timeout: r.timeout,
			})
			if err != nil {
				return fmt.Errorf("no statement was written: %w", err)
			}
			if err := proved.WriteCSV(output); err != nil {
				return err
			}
			return printStatementResult(command, proved, r.asJSON)
		})
	command.Long = command.Short + `.

The column type is opening, received, sent, rejected, payout, hold_open, hold_void or closing.
balance includes held funds. A batch has a row for each payee, and its charges in the first.
reference and id are quoted, so that a spreadsheet takes them for text.`
	command.Flags().StringVar(&fromText, "from", "", "start of the period: a UTC date such as 2027-01-01, or an RFC 3339 `time` (default: the cursor)")
	command.Flags().StringVar(&toText, "to", "", "end of the period: its last UTC date, or the RFC 3339 `time` after it (default: now)")
	command.Flags().StringVar(&path, "out", "", "CSV `file` to write (default: standard output)")
	command.Flag("cursor").Usage = "genesis, or a `cursor` from before the period, from an earlier statement or from watch"
	command.Flag("timeout").Usage = "time without progress after which the command fails"
	return command
}

// parsePeriodFlag returns 0 for empty text. It adds dayCount days to a date.
func parsePeriodFlag(name, text string, dayCount int) (protocol.Timestamp, error) {
	if text == "" {
		return 0, nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if date, dateErr := time.Parse(time.DateOnly, text); dateErr == nil {
		parsed, err = date.AddDate(0, 0, dayCount), nil
	}
	if err != nil {
		return 0, fmt.Errorf("--%s is %.80q, expected a date such as 2027-01-31, or a time with its zone such as 2027-01-31T18:00:00Z", name, text)
	}
	return protocol.Timestamp(max(parsed.UnixMilli(), 1)), nil
}

func printStatementResult(command *cobra.Command, proved *statement.Statement, asJSON bool) error {
	result := statementResult{proved.From.Time().UTC(), proved.To.Time().UTC(), proved.Opening.String(), proved.Closing.String(), len(proved.Entries), proved.Cursor}
	if asJSON {
		return PrintJSON(command, result)
	}
	command.PrintErrf("Proved complete: %d events from %s until %s\nThe next statement can start with --cursor %s\n",
		result.EventCount, result.From.Format(statement.TimeLayout), result.To.Format(statement.TimeLayout), result.Cursor)
	return nil
}
