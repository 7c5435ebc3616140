package labcli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/lab/assignmentmodel"
	"github.com/salvora/salvora/protocol"
)

func newAssignmentCommand() *cobra.Command {
	var options assignmentmodel.Options
	var asJSON bool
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
			return cli.PrintResult(command, report, asJSON)
		},
	}
	addAssignmentModelFlags(command, &options)
	flags := command.Flags()
	flags.StringVar(&options.Strategy, "strategy", "mimic", "attack strategy: "+strings.Join(assignmentmodel.ListStrategies(), ", "))
	flags.StringVar(&options.Rule, "rule", assignmentmodel.ProductRule, "assignment rule: "+strings.Join(assignmentmodel.ListRules(), ", "))
	cli.AddJSONFlag(command, &asJSON)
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
