package cluster

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/platform/realtime"
)

// WaitForCapacityScores returns once leaders are drawn by measured capacity. In a network's first epoch, slow
// machines lead as often as fast ones. A cluster without a hardware profile has none, and does not wait.
func (c *Cluster) WaitForCapacityScores(ctx context.Context) error {
	if limits, err := c.GetLimits(0); err != nil || limits.Class == "" {
		return err
	}
	parameters, hasWaited := &c.Genesis.Parameters, false
	for index := 0; ; index = (index + 1) % len(c.Validators) {
		switch status := c.queryValidator(ctx, &c.Validators[index]); {
		case status.Report.GetEpoch() > 0:
			// The terms of the first epoch end with the next handover.
			if !hasWaited || realtime.Sleep(ctx, 2*parameters.LeaderTimeout) {
				return nil
			}
		case status.Ready && !hasWaited:
			hasWaited = true
			reportProgress(c.Progress, "Waiting for the first epoch (%v), which measures the validators' capacity", parameters.ShortEpochDuration)
		}
		if !realtime.Sleep(ctx, parameters.RootInterval) {
			return fmt.Errorf("wait for the first capacity scores: %w", context.Cause(ctx))
		}
	}
}
