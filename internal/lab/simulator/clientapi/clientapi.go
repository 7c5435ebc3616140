// Package clientapi stands in for the HTTP API between a retry.Tracker and simulated validators.
package clientapi

import (
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/validator"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// MembershipInterval is the time between two downloads of the committees, as in package client.
const MembershipInterval = 2 * time.Second

// SetMembers gives tracker the committees of root. A node's ID is its validator ID.
func SetMembers(tracker *retry.Tracker, root *rootchain.State) {
	for shard, committee := range root.Assignment.Shards {
		var members []retry.Member
		for _, id := range committee.Members {
			isLeaving := root.NextAssignment != nil && !root.NextAssignment.Shards[shard].HasMember(id)
			members = append(members, retry.Member{
				Node: retry.NodeID(id), Capacity: uint64(root.Validators[id].Capacity), IsLeaving: isLeaving, IsLeader: id == root.Shards[shard].Term.Leader,
			})
		}
		tracker.SetMembers(protocol.ShardID(shard), members)
	}
}

// SubmitBatch does what the call of that name does for package client. It must run on the query loop.
func SubmitBatch(node *validator.Validator, batch []*retry.Transfer, after []protocol.Token, onReport func(*protocol.HeaderProof, []retry.Event)) {
	transfers := make([]*protocol.Transfer, len(batch))
	for index, transfer := range batch {
		transfers[index] = transfer.Signed
	}
	options := ingress.StreamOptions{Timeout: query.MaxTimeout, ReportPending: true, EndAtCommit: true, OnReport: func(report *ingress.Report) {
		events := make([]retry.Event, len(report.Events))
		for index, event := range report.Events {
			events[index] = retry.Event{BodyHash: event.BodyHash, Result: event.Result, RetryAfter: event.RetryAfter, Proof: event.Proof}
			events[index].BusyReason = salvorav1.BusyReason(event.BusyReason)
		}
		onReport(report.Final, events)
	}}
	node.Ingress.OpenStream(options).Add(transfers, after)
}
