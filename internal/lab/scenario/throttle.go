package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/schedule"
)

// Throttle is a change of emulated hardware. An absent key keeps its limit, and 0 removes it. The other
// keys override those of Class.
type Throttle struct {
	Class        string    `toml:"class"`
	CPUCores     *float64  `toml:"cpu_cores"`
	DownloadMbps *float64  `toml:"download_mbps"`
	UploadMbps   *float64  `toml:"upload_mbps"`
	SendDelay    *Duration `toml:"send_delay"`
}

func (t *Throttle) validate(key string, action Action) error {
	switch {
	case t == nil && action != ActionThrottle:
		return nil
	case action != ActionThrottle:
		return fmt.Errorf("%s does not apply to action %q", key, action)
	case t == nil || *t == Throttle{}:
		return fmt.Errorf("%s is required for action %q", key, action)
	}
	if _, err := t.mergeLimits(hardware.Limits{}); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

func (t *Throttle) mergeLimits(limits hardware.Limits) (_ hardware.Limits, classErr error) {
	if t.Class != "" {
		classErr = limits.SetClass(t.Class)
	}
	limits.CPUCores = *cmp.Or(t.CPUCores, &limits.CPUCores)
	limits.DownloadMbps = *cmp.Or(t.DownloadMbps, &limits.DownloadMbps)
	limits.UploadMbps = *cmp.Or(t.UploadMbps, &limits.UploadMbps)
	if t.SendDelay != nil {
		limits.SendDelay = t.SendDelay.Duration
	}
	return limits, errors.Join(classErr, limits.Validate())
}

func (t *Throttle) applyLimits(network *cluster.Cluster, targets []int) error {
	for _, index := range targets {
		limits, err := network.GetLimits(index)
		if err != nil {
			return err
		}
		if limits, err = t.mergeLimits(limits); err != nil {
			return err
		}
		if err := network.SetLimits(index, limits); err != nil {
			return err
		}
	}
	return nil
}

// GenesisThrottle limits the hardware of Targets before they first start.
type GenesisThrottle struct {
	Targets  Selector  `toml:"targets"`
	Hardware *Throttle `toml:"hardware"`
}

func validateThrottles(shape *Cluster) (err error) {
	for index, t := range shape.Throttles {
		key := fmt.Sprintf("cluster.throttles[%d]", index)
		err = errors.Join(err, t.Targets.validate(key+".targets", shape), t.Hardware.validate(key+".hardware", ActionThrottle))
	}
	return err
}

func (t *GenesisThrottle) applyLimits(network *cluster.Cluster, random *rand.Rand) error {
	root := schedule.NewGenesisState(network.Genesis)
	duties := &topology{
		validatorCount: len(root.Validators),
		rootMembers:    blockrecord.ConvertIntegers[int](root.Assignment.Root.Members),
		rootLeader:     int(root.Assignment.GetRootLeader(1)),
	}
	for _, record := range root.Shards {
		duties.committees = append(duties.committees, blockrecord.ConvertIntegers[int](record.Term.Committee.Members))
		duties.shardLeaders = append(duties.shardLeaders, int(record.Term.Leader))
	}
	targets := t.Targets.selectValidators(duties, random)
	if len(targets) == 0 {
		return errors.New("an entry of cluster.throttles selects no validator at genesis")
	}
	return t.Hardware.applyLimits(network, targets)
}
