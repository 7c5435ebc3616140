package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/query"
	"github.com/salvora/salvora/internal/rootchain"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func (s *service) getHealth(ctx context.Context) (*query.Health, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	return callLoop(ctx, s.QueryLoop, func(done func(*query.Health, error)) { done(s.Query.GetHealth()) })
}

// serveReady answers 200, or 503 with one problem on each line.
func (s *service) serveReady(writer http.ResponseWriter, request *http.Request) {
	switch health, err := s.getHealth(request.Context()); {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case len(health.Problems) > 0:
		http.Error(writer, strings.Join(health.Problems, "\n"), http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(writer, "ready")
	}
}

func (s *service) GetNetworkStatus(ctx context.Context, request *salvorav1.GetNetworkStatusRequest) (*salvorav1.GetNetworkStatusResponse, error) {
	health, err := s.getHealth(ctx)
	if err != nil {
		return nil, err
	}
	root := health.Root
	response := &salvorav1.GetNetworkStatusResponse{
		NetworkId:       s.network.String(),
		Validator:       uint32(health.Self),
		Committee:       uint32(health.Shard),
		CaughtUp:        health.IsCaughtUp,
		Ready:           len(health.Problems) == 0,
		Problems:        health.Problems,
		Epoch:           uint64(root.Epoch),
		RootHeight:      uint64(root.Height),
		RootTimestampMs: uint64(root.Timestamp),
		RootLeader:      uint32(health.RootLeader),
	}
	for _, entry := range root.GetAssignmentHashes() {
		response.AssignmentHashes = append(response.AssignmentHashes, &salvorav1.AssignmentHash{Epoch: uint64(entry.Epoch), Hash: entry.Hash.String()})
	}
	for shard := range root.Shards {
		response.Shards = append(response.Shards, describeShard(root, protocol.ShardID(shard)))
	}
	if request.GetIncludeValidators() {
		response.Validators = describeValidators(root)
	}
	return response, nil
}

func describeShard(root *rootchain.State, shard protocol.ShardID) *salvorav1.ShardStatus {
	record := root.Shards[shard]
	status := &salvorav1.ShardStatus{
		Shard:         uint32(shard),
		Leader:        uint32(record.Term.Leader),
		Term:          uint64(record.Term.Number),
		Height:        uint64(record.Head.Height),
		CreditBacklog: uint64(root.GetCreditBacklog(shard)),
		Stalled:       root.IsStalled(shard),
	}
	for _, member := range root.Assignment.Shards[shard].Members {
		status.Members = append(status.Members, uint32(member))
	}
	return status
}

func describeValidators(root *rootchain.State) []*salvorav1.ValidatorStatus {
	statuses := make([]*salvorav1.ValidatorStatus, len(root.Validators))
	for id := range root.Validators {
		validator := &root.Validators[id]
		statuses[id] = &salvorav1.ValidatorStatus{
			Id: uint32(id), Unseated: true, Trust: uint32(validator.Trust), Capacity: uint64(validator.Capacity), ApiUrl: validator.APIURL,
		}
	}
	for shard, committee := range root.Assignment.Shards {
		for _, member := range committee.Members {
			statuses[member].Committee, statuses[member].Unseated = uint32(shard), false
			statuses[member].Leaving = root.NextAssignment != nil && !slices.Contains(root.NextAssignment.Shards[shard].Members, member)
		}
	}
	return statuses
}
