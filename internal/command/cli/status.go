package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func newStatusCommand() *cobra.Command {
	var c connection
	var includeValidators bool
	command := c.newCommand("status --dir D [--validators]",
		"Show one node's view of the committees, worst first, and of the validators' scores", defaultReadTimeout,
		func(ctx context.Context, command *cobra.Command) error {
			status, err := c.client.GetNetworkStatus(ctx, includeValidators)
			if err != nil {
				return err
			}
			if expected := c.client.GetNetworkID().String(); status.GetNetworkId() != expected {
				return fmt.Errorf("the node serves network %.64q, expected %q", status.GetNetworkId(), expected)
			}
			// A stale view is printed too, because it names the cause of a halt.
			return cmp.Or(PrintResult(command, statusResult{status}, c.asJSON), c.client.CheckAge(protocol.Timestamp(status.GetRootTimestampMs())))
		})
	command.Flags().BoolVar(&includeValidators, "validators", false, "list each validator's committee, trust and capacity")
	c.addAcceptFrozenFlag(command)
	return command
}

type statusResult struct {
	*salvorav1.GetNetworkStatusResponse
}

// MarshalJSON returns the API's JSON form, with snake_case keys and zero values.
func (r statusResult) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(r.GetNetworkStatusResponse)
}

func (r statusResult) WriteText(writer io.Writer) error {
	state := "ready"
	if !r.GetReady() {
		state = "not ready: " + strings.Join(r.GetProblems(), "; ")
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	if health := r.GetHealth(); r.GetStale() {
		fmt.Fprintf(table, "Not current: %s\n", strings.Join(r.GetProblems(), "; "))
		state = "not ready"
	} else if len(health) > 0 {
		fmt.Fprintf(table, "Worst committee: %d (%s)\n", health[0].GetCommittee(), health[0].GetCondition())
	}
	fmt.Fprintf(table, "Repair in progress: %s\n", cmp.Or(strings.Join(r.GetRepairs(), "; "), "none"))
	fmt.Fprintf(table, "Network %s, according to validator %d (%s)\n", r.GetNetworkId(), r.GetValidator(), state)
	fmt.Fprintf(table, "Epoch %d, root height %d, root leader %d, as of %s\n",
		r.GetEpoch(), r.GetRootHeight(), r.GetRootLeader(), protocol.Timestamp(r.GetRootTimestampMs()).Time().Format(time.RFC3339))
	writeUpgradeStatus(table, r.GetUpgrade())
	writeSeatStatus(table, r.GetSeats())
	if !r.GetStale() {
		writeHealthTable(table, r.GetHealth())
	}
	fmt.Fprintln(table, "\nCOMMITTEE\tHEIGHT\tTERM\tLEADER\tMEMBERS")
	for _, shard := range r.GetShards() {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\n", shard.GetShard(), shard.GetHeight(), shard.GetTerm(), shard.GetLeader(), len(shard.GetMembers()))
	}
	if len(r.GetValidators()) > 0 {
		fmt.Fprintln(table, "\nVALIDATOR\tCOMMITTEE\tTRUST\tWORK SHARE\tCAPACITY")
	}
	for _, validator := range r.GetValidators() {
		committee := formatCommittee(validator.GetCommittee(), !validator.GetUnseated())
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\n", validator.GetId(), committee, validator.GetTrust(), validator.GetWorkShare(), validator.GetCapacity())
	}
	return table.Flush()
}

func writeHealthTable(table io.Writer, committees []*salvorav1.CommitteeHealth) {
	fmt.Fprintln(table, "\nCOMMITTEE\tCONDITION\tRATE\tOLDEST QUEUED\tCREDIT BACKLOG\tREFUSALS\tCOMMIT P99\tQUORUM CAPACITY\tHOTTEST SLOTS")
	for _, health := range committees {
		var slots []string
		for _, hot := range health.GetHotSlots() {
			slots = append(slots, fmt.Sprintf("%d (%d/s)", hot.GetSlot(), hot.GetTransfersPerSecond()))
		}
		fmt.Fprintf(table, "%d\t%s\t%d/s\t%d ms\t%d\t%d/s\t%d ms\t%d kB/s\t%s\n",
			health.GetCommittee(), health.GetCondition(), health.GetTransfersPerSecond(), health.GetQueueAgeMs(), health.GetCreditBacklog(),
			health.GetRefusalsPerSecond(), health.GetCommitP99Ms(), health.GetQuorumCapacity(), cmp.Or(strings.Join(slots, ", "), "none"))
	}
}

func formatCommittee(committee uint32, hasSeat bool) string {
	if !hasSeat {
		return "none"
	}
	return fmt.Sprint(committee)
}
