package cluster

import (
	"fmt"
	"path/filepath"

	"github.com/salvora/salvora/internal/platform/hardware"
)

// Below these limits, a validator may not keep up with the root chain or catch up with its shard.
const (
	minSufficientCPUCores     = 0.1
	minSufficientDownloadMbps = 10
)

// IsUnderprovisioned reports whether the limits of the validator at index may keep it from ever
// being ready. Payments work without such validators.
func (c *Cluster) IsUnderprovisioned(index int) bool {
	limits, err := c.GetLimits(index)
	isBelow := func(limit, minimum float64) bool { return limit != 0 && limit < minimum }
	return err == nil && (isBelow(limits.CPUCores, minSufficientCPUCores) || isBelow(limits.DownloadMbps, minSufficientDownloadMbps))
}

// getLimitsPath returns the file with a local validator's limits, or this machine's record of another one's.
func getLimitsPath(directory string, index int, isLocal bool) string {
	if isLocal {
		return filepath.Join(getValidatorDirectory(directory, index), limitsFileName)
	}
	return getValidatorDirectory(directory, index) + "-" + limitsFileName
}

func (c *Cluster) findLimitsPath(index int) (string, error) {
	if index < 0 || index >= len(c.Validators) {
		return "", fmt.Errorf("cluster %s has no validator %d", c.Directory, index)
	}
	return getLimitsPath(c.Directory, index, c.Validators[index].Local), nil
}

// GetLimits returns the emulated hardware of the validator at index.
func (c *Cluster) GetLimits(index int) (hardware.Limits, error) {
	path, err := c.findLimitsPath(index)
	if err != nil {
		return hardware.Limits{}, err
	}
	return hardware.ReadLimits(path)
}

// SetLimits replaces the emulated hardware of the validator at index. A running process applies it as
// soon as it handles the signal, and it lasts across restarts. For a validator of another machine,
// only the result of GetLimits changes.
func (c *Cluster) SetLimits(index int, limits hardware.Limits) error {
	path, err := c.findLimitsPath(index)
	if err == nil {
		err = limits.WriteFile(path)
	}
	if err != nil {
		return fmt.Errorf("set the limits of validator %d: %w", index, err)
	}
	if !c.Validators[index].Local {
		return nil
	}
	return c.Signal(hardware.ReloadSignal, index)
}

// checkProfile reports a nonempty field of profile that does not apply to every local validator.
func (c *Cluster) checkProfile(profile hardware.Profile) error {
	if err := profile.Validate(); err != nil {
		return err
	}
	for _, index := range c.ListLocal() {
		switch limits, err := c.GetLimits(index); {
		case err != nil:
			return err
		case profile.Hardware != "" && limits.Class == "":
			return fmt.Errorf("its validator %d does not have the hardware profile %q", index, profile.Hardware)
		case profile.Network != "" && limits.Network != profile.Network:
			return fmt.Errorf("its validator %d does not have the network profile %q", index, profile.Network)
		}
	}
	return nil
}
