package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/protocol"
)

// ClientFlood describes abusive clients of the scenario's own validators, active throughout the load.
type ClientFlood struct {
	TargetCount int `toml:"validators"` // those with the lowest indices
	Rate        int `toml:"rate"`       // calls of each kind per second and validator
}

func (f *ClientFlood) validate(shape *Cluster) error {
	if f == nil {
		return nil
	}
	return errors.Join(
		checkRange("client_flood.validators", f.TargetCount, 1, shape.ValidatorCount),
		checkRange("client_flood.rate", f.Rate, 1, maxRate),
	)
}

// runClientFlood floods from another process, so that the flood does not slow down the measured client.
func (r *runner) runClientFlood(ctx context.Context) (results []adversary.ClientFloodResult, err error) {
	flood := r.scenario.ClientFlood
	if flood == nil {
		return nil, nil
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable, "flood", "--dir", r.cluster.Directory, "--validators", strconv.Itoa(flood.TargetCount),
		"--rate", strconv.Itoa(flood.Rate), "--duration", r.scenario.Workload.Duration.String())
	// Linux shares CPU time by session, and each validator has its own too.
	command.Stderr, command.SysProcAttr = r.cluster.Progress, &syscall.SysProcAttr{Setsid: true}
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("client_flood: %w", err)
	}
	err = json.Unmarshal(output, &results)
	return results, err
}

// FloodCluster floods the cluster in directory for duration, and returns one result for each target.
func (f *ClientFlood) FloodCluster(ctx context.Context, directory string, duration time.Duration) ([]adversary.ClientFloodResult, error) {
	target, err := cluster.Open(directory)
	if err != nil {
		return nil, err
	}
	genesis := target.Genesis
	if err := f.validate(&Cluster{ValidatorCount: len(genesis.Validators)}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	results := make([]adversary.ClientFloodResult, f.TargetCount)
	var floods sync.WaitGroup
	for index := range results {
		floods.Go(func() { results[index] = adversary.FloodAPI(ctx, genesis, protocol.ValidatorID(index), f.Rate) })
	}
	floods.Wait()
	return results, nil
}
