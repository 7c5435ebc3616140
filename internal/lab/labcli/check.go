package labcli

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/lab/checker"
)

type checkFlags struct {
	historyPath, directory string
	timeout                time.Duration
	asJSON                 bool
}

func newCheckCommand() *cobra.Command {
	var f checkFlags
	command := &cobra.Command{
		Use:   "check --dir D --history FILE",
		Short: "Check a benchmark's history and the final blocks against the promises P1-P5",
		Long: "Check a benchmark's history and the final blocks against the promises P1-P5.\n\n" +
			"It reads the shards' block logs, which hold one to two epochs, and not the archive.\n" +
			"Start it while the benchmark is running: it follows the history and the blocks\nuntil the run ends.",
		Example: "  salvora-lab check --dir net --history history.jsonl",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runCheck(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.historyPath, "history", "", "history `file` of salvora bench")
	flags.StringVar(&f.directory, "dir", "", "`directory` of the running cluster from which to download the final blocks")
	flags.DurationVar(&f.timeout, "timeout", 5*time.Minute, "longest wait for the next record or the last blocks")
	cli.AddJSONFlag(command, &f.asJSON)
	cli.RequireFlags(command, "dir", "history")
	return command
}

func (f *checkFlags) runCheck(command *cobra.Command) error {
	history, err := os.Open(f.historyPath)
	if err != nil {
		return err
	}
	defer history.Close()
	input, err := f.collectInput(command.Context(), history)
	if err != nil {
		return err
	}
	report, err := checker.Check(input)
	if err != nil {
		return err
	}
	if err = cli.PrintResult(command, report, f.asJSON); err == nil && !report.Passed {
		err = errors.New("the history violates the promises")
	}
	return err
}

func (f *checkFlags) collectInput(ctx context.Context, history *os.File) (input checker.Input, err error) {
	network, err := cluster.Open(f.directory)
	if err == nil {
		err = network.CheckRunning()
	}
	if err != nil {
		return input, err
	}
	observer, err := client.New(client.Options{Genesis: network.Genesis})
	if err != nil {
		return input, err
	}
	defer observer.Close()
	return blockrecord.CollectInput(ctx, observer, history, f.timeout)
}
