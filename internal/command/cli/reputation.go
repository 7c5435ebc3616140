package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

type reputationResult struct {
	Validator      protocol.ValidatorID `json:"validator"`
	Address        protocol.Address     `json:"address"`
	Epoch          protocol.Epoch       `json:"epoch"`
	AsOf           time.Time            `json:"as_of,omitzero"`
	Committee      protocol.ShardID     `json:"committee"`
	HasSeat        bool                 `json:"has_seat"` // Without one, Committee means nothing.
	Cohort         int                  `json:"cohort"`
	IsCandidate    bool                 `json:"candidate"`
	IsRootMember   bool                 `json:"root_member"`
	IsBanned       bool                 `json:"banned"`
	HasEquivocated bool                 `json:"equivocated"`
	reputation.Score
	StratumScore reputation.Score    `json:"stratum_score"`
	Evidence     reputation.Evidence `json:"evidence"`

	trustReason, capacityReason string
}

func newReputationCommand() *cobra.Command {
	var f epochFlags
	command := f.newEpochCommand("reputation VALIDATOR --dir D [--epoch E]",
		"Explain the score of a validator, given by index or address, from its evidence",
		func(_ context.Context, command *cobra.Command, state *client.EpochState) error {
			id, err := state.LookUpValidator(command.Flags().Arg(0))
			if err = cmp.Or(err, state.VerifyScores()); err != nil {
				return err
			}
			result := describeReputation(state, id)
			result.AsOf = f.getAsOf()
			return PrintResult(command, result, f.asJSON)
		})
	command.Args = cobra.ExactArgs(1)
	return command
}

func describeReputation(state *client.EpochState, id protocol.ValidatorID) *reputationResult {
	validator := &state.Validators[id]
	result := &reputationResult{
		Validator: id, Address: validator.Identity, Epoch: state.Epoch, Cohort: validator.Cohort,
		IsBanned: validator.Penalty.IsBanned, HasEquivocated: validator.Penalty.HasEquivocated,
		Score: validator.Score, StratumScore: validator.StratumScore, Evidence: state.Evidence.GetEvidence(id),
		trustReason: state.ExplainTrust(id), capacityReason: state.ExplainCapacity(id),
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
	fmt.Fprintf(table, "Trust\t%d of %d (tier %d): %s\n", r.Trust, reputation.MaxTrust, r.Trust.GetTier(), r.trustReason)
	fmt.Fprintf(table, "Work share\t%d of %d (tier %d): rewards and root seats follow it\n", r.WorkShare, reputation.MaxTrust, r.WorkShare.GetTier())
	fmt.Fprintf(table, "  votes\t%d on %d sample blocks\n", evidence.Votes, evidence.Samples)
	fmt.Fprintf(table, "  terms\t%d completed, %d ended by a timeout; each of those counts as %d missed votes\n",
		evidence.LedTerms, evidence.FailedTerms, reputation.FailedTermWeight)
	fmt.Fprintf(table, "  seated\tfor %d of the window's %d epochs\n", evidence.RegisteredEpochs, evidence.WindowEpochs)
	fmt.Fprintf(table, "Leadership\tcandidate: %t\n", r.IsCandidate)
	fmt.Fprintf(table, "Capacity\t%d kB/s: %s\n", r.Capacity, r.capacityReason)
	for _, measurement := range evidence.Measurements {
		fmt.Fprintf(table, "  leader %d\t%d kB/s\n", measurement.Leader, measurement.Rate)
	}
	fmt.Fprintf(table, "Stratum score\ttrust %d, work share %d, capacity %d kB/s\n", r.StratumScore.Trust, r.StratumScore.WorkShare, r.StratumScore.Capacity)
	return table.Flush()
}
