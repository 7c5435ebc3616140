package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/hardware"
)

func parseFault(keys string) (*Scenario, error) {
	return parseScenario([]byte(minimalScenario + `faults = [{ targets = { count = 1 }, ` + keys + ` }]`))
}

func TestThrottleChangesOnlyTheGivenLimits(t *testing.T) {
	before := hardware.Limits{Class: "rack", CPUCores: 2, UploadMbps: 1000, Network: hardware.WAN}
	for keys, expected := range map[string]hardware.Limits{
		`send_delay = "1s"`:                {Class: "rack", CPUCores: 2, UploadMbps: 1000, SendDelay: time.Second},
		`cpu_cores = 0, download_mbps = 3`: {Class: "rack", DownloadMbps: 3, UploadMbps: 1000},
		`class = "weak", upload_mbps = 7`:  {Class: "weak", CPUCores: 0.03, DownloadMbps: 5, UploadMbps: 7},
	} {
		s, err := parseFault(`action = "throttle", hardware = { ` + keys + ` }`)
		require.NoError(t, err)
		after, err := s.Faults[0].Hardware.mergeLimits(before)
		require.NoError(t, err)
		expected.Network = hardware.WAN
		require.Equal(t, expected, after, keys)
	}
}

func TestInvalidThrottleNamesKey(t *testing.T) {
	for keys, expectedError := range map[string]string{
		`action = "throttle"`:                                  "faults[0].hardware is required",
		`action = "kill", hardware = { cpu_cores = 1 }`:        "faults[0].hardware does not apply",
		`action = "throttle", hardware = { class = "laptop" }`: `faults[0].hardware: class is "laptop"`,
		`action = "throttle", hardware = { cpu_cores = -1 }`:   "faults[0].hardware: cpu_cores is -1",
	} {
		_, err := parseFault(keys)
		require.ErrorContains(t, err, expectedError)
	}
}
