package cluster

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// UnknownCommittee is ValidatorStatus.Committee when no validator answers.
const UnknownCommittee = -1

const (
	statusTimeout       = 2 * time.Second
	maxParallelRequests = 128
)

// Status is the state of a cluster, according to the validator with the highest root height.
type Status struct {
	Epoch          uint64            `json:"epoch"`
	RootHeight     uint64            `json:"root_height"`
	CommitteeCount int               `json:"committee_count"`
	Validators     []ValidatorStatus `json:"validators"`
}

// ValidatorStatus is the state of one validator.
type ValidatorStatus struct {
	Index     int    `json:"index"`
	PID       int    `json:"pid"` // 0 if stopped or on another machine
	Committee int    `json:"committee"`
	APIURL    string `json:"api_url"`
	Ready     bool   `json:"ready"`
	Problem   string `json:"problem,omitempty"` // why it is not ready

	// Report is the validator's own answer, or nil if it gave none.
	Report *salvorav1.GetNetworkStatusResponse `json:"-"`
}

// GetStatus queries every validator. One that does not answer is reported as not ready.
func (c *Cluster) GetStatus(ctx context.Context) (*Status, error) {
	status := &Status{Validators: c.queryValidators(ctx, c.Validators)}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var newest *salvorav1.GetNetworkStatusResponse
	for _, validator := range status.Validators {
		if newest == nil || validator.Report.GetRootHeight() > newest.GetRootHeight() {
			newest = validator.Report
		}
	}
	status.Epoch, status.RootHeight = newest.GetEpoch(), newest.GetRootHeight()
	status.CommitteeCount = int(newest.GetSeats().GetCommitteeCount())
	for _, shard := range newest.GetShards() {
		for _, id := range shard.GetMembers() {
			if int(id) < len(status.Validators) {
				status.Validators[id].Committee = int(shard.GetShard())
			}
		}
	}
	return status, nil
}

// QueryValidators returns the statuses of the validators at indices, without their Committee.
func (c *Cluster) QueryValidators(ctx context.Context, indices []int) []ValidatorStatus {
	validators := make([]Validator, len(indices))
	for position, index := range indices {
		validators[position] = c.Validators[index]
	}
	return c.queryValidators(ctx, validators)
}

func (c *Cluster) queryValidators(ctx context.Context, validators []Validator) []ValidatorStatus {
	statuses := make([]ValidatorStatus, len(validators))
	var requests errgroup.Group
	requests.SetLimit(maxParallelRequests)
	for position := range validators {
		requests.Go(func() error {
			statuses[position] = c.queryValidator(ctx, &validators[position])
			return nil
		})
	}
	_ = requests.Wait() // Failures are part of the statuses.
	return statuses
}

// GetRegistryStatus returns the status of the validator at index, with its registry.
func (c *Cluster) GetRegistryStatus(ctx context.Context, index int) (*salvorav1.GetNetworkStatusResponse, error) {
	return c.Validators[index].requestStatus(ctx, &salvorav1.GetNetworkStatusRequest{IncludeValidators: true})
}

func (v *Validator) requestStatus(ctx context.Context, request *salvorav1.GetNetworkStatusRequest) (*salvorav1.GetNetworkStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	service := salvorav1connect.NewLedgerServiceClient(httpClient, v.APIURL, connect.WithReadMaxBytes(protocol.MaxMessageSize))
	return service.GetNetworkStatus(ctx, request)
}

func (c *Cluster) queryValidator(ctx context.Context, validator *Validator) ValidatorStatus {
	status := ValidatorStatus{Index: validator.Index, PID: validator.FindPID(), Committee: UnknownCommittee, APIURL: validator.APIURL}
	if validator.Local && status.PID == 0 {
		status.Problem = "stopped"
		return status
	}
	switch report, err := validator.requestStatus(ctx, &salvorav1.GetNetworkStatusRequest{}); {
	case err != nil:
		status.Problem = err.Error()
	case report.GetNetworkId() != c.network.String():
		status.Problem = fmt.Sprintf("serves network %q, expected %q", report.GetNetworkId(), c.network)
	default:
		status.Report, status.Ready, status.Problem = report, report.GetReady(), strings.Join(report.GetProblems(), "; ")
	}
	return status
}

// CheckRunning returns an error if every validator is on this machine and stopped.
func (c *Cluster) CheckRunning() error {
	for index := range c.Validators {
		if validator := &c.Validators[index]; !validator.Local || validator.FindPID() != 0 {
			return nil
		}
	}
	return fmt.Errorf("no validator of cluster %s is running; start them with salvora cluster up", c.Directory)
}
