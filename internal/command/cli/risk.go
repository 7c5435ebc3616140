package cli

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

type riskResult struct {
	ValidatorCount int     `json:"validators"`
	CommitteeCount int     `json:"committees"`
	RootSize       int     `json:"root_size"`
	AttackerShare  float64 `json:"attackers"`
	protocol.Risk
	IsProductionSafe bool `json:"production_safe"`
}

func newRiskCommand() *cobra.Command {
	var result riskResult
	var asJSON bool
	command := &cobra.Command{
		Use:   "risk [--validators N] [--committees M] [--attackers SHARE]",
		Short: "Print the probabilities of a forgery, a stall and a fork in one epoch",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPositiveFlags(command, "validators", "committees", "root-size"); err != nil {
				return err
			}
			if err := result.computeRisk(); err != nil {
				return err
			}
			return PrintResult(command, &result, asJSON)
		},
	}
	flags := command.Flags()
	flags.IntVar(&result.ValidatorCount, "validators", 4000, "number of validators")
	flags.IntVar(&result.CommitteeCount, "committees", 40, "number of committees")
	flags.IntVar(&result.RootSize, "root-size", 0, "seats of the root committee (default: as for a new network)")
	flags.Float64Var(&result.AttackerShare, "attackers", protocol.AssumedAttackerShare,
		"share of validators that attackers control; for the risk of a stall, add the share that is offline")
	AddJSONFlag(command, &asJSON)
	return command
}

func (r *riskResult) computeRisk() error {
	if err := protocol.ValidateAttackerShare(r.AttackerShare); err != nil {
		return err
	}
	parameters := genesis.Shape{CommitteeCount: r.CommitteeCount, RootSize: r.RootSize}.GetParameters(r.ValidatorCount)
	if err := parameters.ValidateFor(r.ValidatorCount); err != nil {
		return err
	}
	parameters.Development = true // Takes --root-size as exact.
	r.RootSize, r.Risk = parameters.GetRootSize(r.ValidatorCount), parameters.ComputeRisk(r.ValidatorCount, r.AttackerShare)
	r.IsProductionSafe = parameters.ComputeEpochRisk(r.ValidatorCount) <= protocol.MaxEpochRisk
	return nil
}

// WriteText shows the thresholds of the smallest committee.
func (r *riskResult) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d validators, %d committees, root of %d, %.4g%% attackers\n\n", r.ValidatorCount, r.CommitteeCount, r.RootSize, 100*r.AttackerShare)
	fmt.Fprintln(table, "EVENT\tATTACKERS NEEDED\tBOUND PER EPOCH")
	writeRow := func(event string, getThreshold func(seatCount int) int, seatCount int, probability float64) {
		fmt.Fprintf(table, "%s\t%d of %d\t%.1e\n", event, getThreshold(seatCount), seatCount, probability)
	}
	committeeSize := r.ValidatorCount / r.CommitteeCount
	writeRow("Some committee has over one third (harmless)", protocol.CountOverThird, committeeSize, r.OverThird)
	writeRow("Some committee can be stalled", protocol.TimeoutQuorum, committeeSize, r.CommitteeStall)
	writeRow("Some committee can forge a block", protocol.ShardQuorum, committeeSize, r.Forgery)
	if groupCount := protocol.CountCheckGroups(r.RootSize); groupCount > 1 {
		writeRow("Some check group can pass a forged header", protocol.CheckQuorum, r.RootSize/groupCount, r.RootForgery)
	}
	writeRow("The root can be stalled", protocol.CountRootStallSeats, r.RootSize, r.RootStall)
	writeRow("The root can fork", protocol.CountRootForkSeats, r.RootSize, r.RootFork)
	comparison, conclusion := "exceeds", "only a development network may use this shape"
	if r.IsProductionSafe {
		comparison, conclusion = "is within", "a production network may use this shape"
	}
	fmt.Fprintf(table, "\nAt %g%% attackers, forgery plus fork %s %.0e: %s.\n", 100*protocol.AssumedAttackerShare, comparison, protocol.MaxEpochRisk, conclusion)
	return table.Flush()
}
