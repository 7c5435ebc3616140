package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxStatusRate keeps the status reads of all clients to a few percent of a core, so that they delay no block.
	maxStatusRate = 500
	// validatorsPerStatusRead is the number of listed validators that cost as much as a read without them.
	validatorsPerStatusRead = 100
)

func newStatusLimiter() *turnLimiter { return newTurnLimiter("status reads", maxStatusRate, maxCalls) }

// FetchHealth asks the query loop for its view of the network.
func (c *Config) FetchHealth(ctx context.Context) (*query.Health, error) {
	ctx, cancel := context.WithTimeout(ctx, query.DefaultTimeout)
	defer cancel()
	return callLoop(ctx, c.QueryLoop, func(done func(*query.Health, error)) { done(c.Query.GetHealth()) })
}

func (s *service) fetchHealthInTurn(ctx context.Context, client string) (*query.Health, error) {
	if err := s.statusLimiter.awaitTurn(ctx, client, 1); err != nil {
		return nil, convertError(err)
	}
	return s.FetchHealth(ctx)
}

// serveReady answers 200 with the worst committee, or 503 with one problem on each line. An overloaded
// committee is no problem: a load balancer would drop every validator while most payments work.
func (s *service) serveReady(writer http.ResponseWriter, request *http.Request) {
	switch health, err := s.fetchHealthInTurn(request.Context(), connlimit.IdentifyClient(request.RemoteAddr)); {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case len(health.Problems) > 0:
		http.Error(writer, strings.Join(health.Problems, "\n"), http.StatusServiceUnavailable)
	default:
		fmt.Fprintf(writer, "ready\nworst: %v\n", &health.Ranking[0])
		if health.IsLight {
			fmt.Fprintf(writer, "light: this machine is too slow for shard %d, and casts no votes there\n", health.Shard)
		}
	}
}

func (s *service) GetNetworkStatus(ctx context.Context, request *salvorav1.GetNetworkStatusRequest) (*salvorav1.GetNetworkStatusResponse, error) {
	health, err := s.fetchHealthInTurn(ctx, getClient(ctx))
	if err != nil {
		return nil, err
	}
	root := health.Root
	response := &salvorav1.GetNetworkStatusResponse{
		NetworkId:       s.network.String(),
		Validator:       uint32(health.Self),
		Committee:       uint32(health.Shard),
		CaughtUp:        health.IsCaughtUp,
		Light:           health.IsLight,
		Ready:           len(health.Problems) == 0,
		Stale:           !health.IsCurrent,
		Fee:             root.Parameters.Fee.String(),
		Problems:        health.Problems,
		Repairs:         rootchain.DescribeRepairs(root),
		Epoch:           uint64(root.Epoch),
		RootHeight:      uint64(root.Height),
		RootTimestampMs: uint64(root.Timestamp),
		RootLeader:      uint32(health.RootLeader),
		Upgrade:         describeUpgrade(root, s.Release),
		Seats:           describeSeats(root),
	}
	for _, entry := range root.GetAssignmentHashes() {
		response.AssignmentHashes = append(response.AssignmentHashes, &salvorav1.AssignmentHash{Epoch: uint64(entry.Epoch), Hash: entry.Hash.String()})
	}
	for shard := range root.ListOpenShards() {
		response.Shards = append(response.Shards, describeShard(root, protocol.ShardID(shard)))
	}
	for _, committee := range health.Ranking {
		response.Health = append(response.Health, describeHealth(&committee))
	}
	if listWeight := len(root.Validators) / validatorsPerStatusRead; listWeight > 0 && (request.GetIncludeValidators() || request.GetDescribeValidator() != "") {
		if err := s.statusLimiter.awaitTurn(ctx, getClient(ctx), listWeight); err != nil {
			return nil, convertError(err)
		}
	}
	if request.GetIncludeValidators() {
		response.Validators = describeValidators(root)
	}
	if text := request.GetDescribeValidator(); text != "" {
		response.ValidatorDetails = describeScore(root, text)
	}
	return response, nil
}

func describeShard(root *rootchain.State, shard protocol.ShardID) *salvorav1.ShardStatus {
	record := root.Shards[shard]
	status := &salvorav1.ShardStatus{
		Shard:  uint32(shard),
		Leader: uint32(record.Term.Leader),
		Term:   uint64(record.Term.GetIndex()),
		Height: uint64(record.Head.Height),
	}
	for _, member := range root.Assignment.Shards[shard].Members {
		status.Members = append(status.Members, uint32(member))
	}
	if root.NextAssignment != nil {
		next := root.NextAssignment.Shards[shard].Members
		for _, member := range next {
			if !slices.Contains(status.Members, uint32(member)) {
				status.IncomingCount++
			}
		}
		// Members that stay are ready from the start.
		status.IncomingReadyCount = status.IncomingCount - uint32(len(next)-record.Ready.Count())
	}
	return status
}

func describeHealth(health *rootchain.ShardHealth) *salvorav1.CommitteeHealth {
	message := &salvorav1.CommitteeHealth{
		Committee:          uint32(health.Shard),
		Condition:          health.Condition.String(),
		HeadAgeMs:          uint64(health.HeadAge.Milliseconds()),
		QueuedPayments:     health.Load.QueuedPayments,
		QueueAgeMs:         health.Load.QueueAgeMillis,
		CreditBacklog:      uint64(health.CreditBacklog),
		CreditAgeMs:        uint64(health.CreditAge.Milliseconds()),
		RefusalsPerSecond:  health.Load.RefusalRate,
		CommitP99Ms:        health.Load.CommitP99Millis,
		CertifyMs:          health.Load.CertifyMillis,
		BlockLimit:         health.Load.BlockLimit,
		QuorumCapacity:     uint32(health.QuorumCapacity),
		TransfersPerSecond: uint32(health.Rate / rootchain.RateScale),
	}
	for _, hot := range health.HotSlots {
		message.HotSlots = append(message.HotSlots, &salvorav1.HotSlot{Slot: uint32(hot.Slot), TransfersPerSecond: uint32(hot.Rate / rootchain.RateScale)})
	}
	return message
}

func describeValidators(root *rootchain.State) []*salvorav1.ValidatorStatus {
	statuses := make([]*salvorav1.ValidatorStatus, len(root.Validators))
	for id := range root.Validators {
		validator := &root.Validators[id]
		statuses[id] = &salvorav1.ValidatorStatus{
			Id: uint32(id), Unseated: true, Trust: uint32(validator.Trust), WorkShare: uint32(validator.WorkShare),
			Capacity: uint64(validator.Capacity), ApiUrl: validator.APIURL,
		}
	}
	for shard, committee := range root.Assignment.Shards {
		for _, member := range committee.Members {
			statuses[member].Committee, statuses[member].Unseated = uint32(shard), false
			statuses[member].Leaving = root.NextAssignment != nil && !root.NextAssignment.Shards[shard].HasMember(member)
		}
	}
	for _, member := range root.Assignment.Root.Members {
		statuses[member].RootMember = true
	}
	return statuses
}

// describeScore returns nil unless text is the index or address of a validator.
func describeScore(root *rootchain.State, text string) *salvorav1.ValidatorDetails {
	id, err := root.LookUpValidator(text)
	if err != nil {
		return nil
	}
	validator, evidence := &root.Validators[id], root.Evidence.GetEvidence(id)
	return &salvorav1.ValidatorDetails{
		Status: describeValidators(root)[id], Address: validator.Identity.String(), Bond: validator.Membership.Bond.String(),
		TrustReason: root.ExplainTrust(id), CapacityReason: root.ExplainCapacity(id),
		SampleCount: evidence.Samples, VoteCount: evidence.Votes,
		LedTermCount: evidence.LedTerms, FailedTermCount: evidence.FailedTerms,
		SeatedEpochCount: uint32(evidence.RegisteredEpochs), WindowEpochCount: uint32(evidence.WindowEpochs),
	}
}
