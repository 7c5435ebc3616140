package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

type assignmentFlags struct {
	epochFlags
	mustVerify bool
}

type assignmentResult struct {
	Epoch      protocol.Epoch           `json:"epoch"`
	AsOf       time.Time                `json:"as_of,omitzero"`
	Hash       protocol.Hash            `json:"hash"`
	Seed       protocol.Hash            `json:"seed"`
	IsVerified bool                     `json:"verified"`
	Committees [][]protocol.ValidatorID `json:"committees"`
	Root       []protocol.ValidatorID   `json:"root"`
}

func newAssignmentCommand() *cobra.Command {
	var f assignmentFlags
	command := f.newEpochCommand("assignment --dir D [--epoch E] [--verify]", "Print the committees of an epoch, or derive them again", f.runAssignment)
	command.Flags().BoolVar(&f.mustVerify, "verify", false, "derive the assignment again from the previous epoch's state and the seed, and fail if it differs")
	return command
}

func (f *assignmentFlags) runAssignment(ctx context.Context, command *cobra.Command, state *client.EpochState) error {
	assignment := state.Assignment
	if f.mustVerify && state.Epoch > 0 { // The client derives epoch 0 from the genesis in any case.
		previous, err := f.client.GetEpochState(ctx, state.Epoch-1)
		if err != nil {
			return err
		}
		if err := errors.Join(previous.VerifyScores(), previous.VerifyNextAssignment(assignment)); err != nil {
			return err
		}
	}
	result := &assignmentResult{
		Epoch: state.Epoch, AsOf: f.getAsOf(), Hash: assignment.Hash(), Seed: protocol.Hash(assignment.Seed),
		IsVerified: f.mustVerify, Root: assignment.Root.Members,
	}
	for _, committee := range assignment.Shards {
		result.Committees = append(result.Committees, committee.Members)
	}
	for last := len(result.Committees) - 1; len(result.Committees[last]) == 0; last-- { // Those of inactive shards.
		result.Committees = result.Committees[:last]
	}
	return PrintResult(command, result, f.asJSON)
}

// WriteText lists the members of each committee.
func (r *assignmentResult) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Epoch\t%d\nHash\t%s\nSeed\t%s\n\nCOMMITTEE\tSEATS\tMEMBERS\n", r.Epoch, r.Hash, r.Seed)
	writeRow := func(name any, members []protocol.ValidatorID) {
		fmt.Fprintf(table, "%v\t%d\t%s\n", name, len(members), strings.Trim(fmt.Sprint(members), "[]"))
	}
	for shard, members := range r.Committees {
		writeRow(shard, members)
	}
	writeRow("root", r.Root)
	if r.IsVerified {
		fmt.Fprintln(table, "\nVerified: deriving the assignment locally gives the same hash.")
	}
	return table.Flush()
}
