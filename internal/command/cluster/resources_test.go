package cluster

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/hardware"
)

func TestResourceCheckNamesTheShortage(t *testing.T) {
	machine := resources{memoryBytes: 128e9, diskBytes: 200e9, fileCount: 4096}
	for name, test := range map[string]struct {
		options       Options
		expectedError string
	}{
		"fits":          {Options{ValidatorCount: 1000, CommitteeCount: 40, AccountCount: 30e6}, ""},
		"memory":        {Options{ValidatorCount: 1000, CommitteeCount: 10, AccountCount: 30e6}, "of memory on this machine, but 128.0 GB"},
		"disk":          {Options{ValidatorCount: 1000, CommitteeCount: 5, AccountCount: 30e6}, "of disk space on this machine, but 200.0 GB"},
		"several hosts": {Options{ValidatorCount: 1000, CommitteeCount: 10, AccountCount: 30e6, Hosts: []string{"a", "b", "c"}}, ""},
		"files":         {Options{ValidatorCount: 2000, CommitteeCount: 40, AccountCount: 1}, "6128 open files"},
	} {
		t.Run(name, func(t *testing.T) {
			if err := estimateResources(test.options).checkWithin(machine); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestCreateWritesNothingWithoutResources(t *testing.T) {
	directory := t.TempDir()
	_, err := Create(t.Context(), directory, Options{ValidatorCount: 1000, CommitteeCount: 1, AccountCount: 300e6})
	require.ErrorContains(t, err, "GB of memory")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestHostsRunRangesOfValidators(t *testing.T) {
	addresses, err := assignHostAddresses(Options{ValidatorCount: 8, Hosts: []string{"a", "b", "c"}})
	require.NoError(t, err)
	for index, address := range addresses {
		require.Equal(t, "aaabbbcc"[index:index+1], address.host)
	}
}

func TestMachineWithoutValidatorsKnowsTheUnderprovisionedOnes(t *testing.T) {
	options := Options{
		ValidatorCount: 10, CommitteeCount: 1, AccountCount: 1, Profile: hardware.Profile{Hardware: "mixed"},
		Hosts: []string{loopbackHost}, HostIndex: -1, GenesisTime: time.Now(),
	}
	c, err := Create(t.Context(), t.TempDir(), options)
	require.NoError(t, err)
	require.Empty(t, c.ListLocal())
	for index, limits := range options.Profile.AssignLimits(options.ValidatorCount, options.Seed) {
		require.Equal(t, limits.Class == "weak", c.IsUnderprovisioned(index))
	}
}
