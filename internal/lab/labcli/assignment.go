package labcli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/cli"
	"github.com/salvora/salvora/internal/lab/assignmentmodel"
	"github.com/salvora/salvora/protocol"
)

func newAssignmentCommand() *cobra.Command {
	var options assignmentmodel.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "assignment",
		Short: "Simulate committee assignment under an attack strategy",
		Long: "Simulate committee assignment under an attack strategy, with the product's scoring and assignment code.\n" +
			"The command reports statistics; a forgeable epoch does not change its exit code.",
		Example: "  salvora-lab assignment --validators 4000 --committees 40 --attackers 0.2 --strategy steer --epochs 10000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := assignmentmodel.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if isJSON {
				return cli.PrintJSON(command, report)
			}
			return writeAssignmentReport(command.OutOrStdout(), report)
		},
	}
	addAssignmentModelFlags(command, &options)
	flags := command.Flags()
	flags.StringVar(&options.Strategy, "strategy", "mimic", "attack strategy: "+strings.Join(assignmentmodel.ListStrategies(), ", "))
	flags.StringVar(&options.Rule, "rule", assignmentmodel.ProductRule, "assignment rule: "+strings.Join(assignmentmodel.ListRules(), ", "))
	cli.AddJSONFlag(command, &isJSON)
	return command
}

// addAssignmentModelFlags adds a flag for each option but the rule and the strategy.
func addAssignmentModelFlags(command *cobra.Command, options *assignmentmodel.Options) {
	flags := command.Flags()
	flags.IntVar(&options.ValidatorCount, "validators", 4000, "number of validators")
	flags.IntVar(&options.CommitteeCount, "committees", 40, "number of committees")
	flags.Float64Var(&options.AttackerShare, "attackers", protocol.AssumedAttackerShare, "share of validators that attackers control")
	flags.IntVar(&options.EpochCount, "epochs", 10000, "number of epochs")
	flags.Float64Var(&options.UnreliableShare, "unreliable", 0.1, "share of machines that miss up to 40% of their votes")
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed")
}

func writeAssignmentReport(output io.Writer, r *assignmentmodel.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Simulated %d epochs: %d validators, %d committees, %.4g%% attackers, rule %s, strategy %s\n",
		r.EpochCount, r.ValidatorCount, r.CommitteeCount, 100*r.AttackerShare, r.Rule, r.Strategy)
	fmt.Fprintf(table, "Most attackers in a committee\t%d\n", r.MaxAttackers)
	fmt.Fprintf(table, "Mean attackers in the target\t%.2f\n", r.TargetMeanAttackers)
	fmt.Fprintf(table, "Epochs with a committee over one third\t%.2f%% (standard error %.2f%%, binomial bound %.2f%%)\n",
		100*r.ShareOverThird, 100*r.ShareOverThirdError, 100*r.BinomialBound)
	fmt.Fprintf(table, "Epochs with a stallable committee\t%d\n", r.StallableEpochs)
	fmt.Fprintf(table, "Epochs with a forgeable committee\t%d\n", r.ForgeableEpochs)
	fmt.Fprintf(table, "Most validators moved in an epoch\t%.2f%%\n", 100*r.MaxMovedShare)
	fmt.Fprintf(table, "Largest deviation of a committee's mean\ttrust %.1f%%, capacity %.1f%%\n", 100*r.MaxTrustDeviation, 100*r.MaxCapacityDeviation)
	fmt.Fprintf(table, "Epochs with every committee within %g%%\t%.2f%%\n", 100*assignmentmodel.BalanceTolerance, 100*r.BalancedShare)
	return table.Flush()
}
