package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

type reputationResult struct {
	Validator    protocol.ValidatorID `json:"validator"`
	Address      protocol.Address     `json:"address"`
	Epoch        protocol.Epoch       `json:"epoch"`
	Committee    protocol.ShardID     `json:"committee"`
	HasSeat      bool                 `json:"has_seat"` // Without one, Committee means nothing.
	Cohort       int                  `json:"cohort"`
	IsCandidate  bool                 `json:"candidate"`
	IsRootMember bool                 `json:"root_member"`
	IsBanned     bool                 `json:"banned"`
	// PenaltyEndEpoch is the first epoch in which conflicting votes no longer set trust to 0.
	PenaltyEndEpoch protocol.Epoch `json:"penalty_end_epoch"`
	reputation.Score
	StratumScore reputation.Score    `json:"stratum_score"`
	Evidence     reputation.Evidence `json:"evidence"`
}

func newReputationCommand() *cobra.Command {
	var f epochFlags
	command := f.newEpochCommand("reputation VALIDATOR --dir D [--epoch E]",
		"Explain the score of a validator, given by index or address, from its evidence",
		func(_ context.Context, command *cobra.Command, state *client.EpochState) error {
			id, err := findValidator(state, command.Flags().Arg(0))
			if err = cmp.Or(err, state.VerifyScores()); err != nil {
				return err
			}
			return PrintResult(command, describeReputation(state, id), f.asJSON)
		})
	command.Args = cobra.ExactArgs(1)
	return command
}

func findValidator(state *client.EpochState, text string) (protocol.ValidatorID, error) {
	if index, err := strconv.Atoi(text); err == nil && index >= 0 && index < len(state.Validators) {
		return protocol.ValidatorID(index), nil
	}
	if address, err := protocol.ParseAddress(text); err == nil {
		for id := range state.Validators {
			if state.Validators[id].Identity == address {
				return protocol.ValidatorID(id), nil
			}
		}
	}
	return 0, fmt.Errorf("validator is %q, expected an index below %d or a validator's address", text, len(state.Validators))
}

func describeReputation(state *client.EpochState, id protocol.ValidatorID) *reputationResult {
	validator := &state.Validators[id]
	result := &reputationResult{
		Validator: id, Address: validator.Identity, Epoch: state.Epoch, Cohort: validator.Cohort,
		IsBanned: validator.Penalty.IsBanned, PenaltyEndEpoch: validator.Penalty.EndEpoch,
		Score: validator.Score, StratumScore: validator.StratumScore, Evidence: state.Evidence.GetEvidence(id),
	}
	result.Committee, result.HasSeat = state.Assignment.FindShard(id)
	result.IsCandidate = slices.Contains(schedule.SelectCandidates(state, state.Assignment.Shards[result.Committee]), id)
	_, result.IsRootMember = state.Assignment.Root.FindSeat(id)
	slices.SortStableFunc(result.Evidence.Measurements, func(a, b reputation.Measurement) int { return cmp.Compare(a.Rate, b.Rate) })
	return result
}

// WriteText shows each part of the score above its evidence.
func (r *reputationResult) WriteText(output io.Writer) error {
	table, evidence := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), &r.Evidence
	fmt.Fprintf(table, "Validator\t%d (%s)\n", r.Validator, r.Address)
	fmt.Fprintf(table, "Epoch\t%d: committee %s, cohort %d, root member: %t\n", r.Epoch, formatCommittee(uint32(r.Committee), r.HasSeat), r.Cohort, r.IsRootMember)
	fmt.Fprintf(table, "Trust\t%d of %d (tier %d): %s\n", r.Trust, reputation.MaxTrust, r.Trust.GetTier(), r.explainTrust())
	fmt.Fprintf(table, "  votes\t%d on %d sample blocks\n", evidence.Votes, evidence.Samples)
	fmt.Fprintf(table, "  terms\t%d led on time, %d failed by withholding work; a failure counts as %d missed votes\n",
		evidence.LedTerms, evidence.FailedTerms, reputation.FailedTermWeight)
	fmt.Fprintf(table, "  seated\tfor %d of the window's %d epochs\n", evidence.RegisteredEpochs, evidence.WindowEpochs)
	fmt.Fprintf(table, "Leadership\tcandidate: %t; %d terms ended by a timeout or a resignation, which costs no trust\n", r.IsCandidate, evidence.InterruptedTerms)
	source := "the network's median, because too few leaders have measured it"
	if _, isMeasured := evidence.ComputeCapacity(); isMeasured {
		source = fmt.Sprintf("the median of %d leaders' measurements", len(evidence.Measurements))
	}
	fmt.Fprintf(table, "Capacity\t%d kB/s: %s\n", r.Capacity, source)
	for _, measurement := range evidence.Measurements {
		fmt.Fprintf(table, "  leader %d\t%d kB/s\n", measurement.Leader, measurement.Rate)
	}
	fmt.Fprintf(table, "Stratum score\ttrust %d, capacity %d kB/s\n", r.StratumScore.Trust, r.StratumScore.Capacity)
	return table.Flush()
}

func (r *reputationResult) explainTrust() string {
	switch {
	case r.IsBanned:
		return "banned for proven misbehavior"
	case r.Epoch < r.PenaltyEndEpoch:
		return fmt.Sprintf("penalized for conflicting votes until epoch %d", r.PenaltyEndEpoch)
	}
	return "the share of duties performed"
}
