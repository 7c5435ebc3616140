package hardware

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestAssignLimitsGivesEachClassItsShare(t *testing.T) {
	profile := Profile{Hardware: Mixed, Network: WAN}
	for _, validatorCount := range []int{1, 7, 60, 1000} {
		counts := make(map[string]int)
		for _, limits := range profile.AssignLimits(validatorCount, 1) {
			require.NoError(t, limits.Validate())
			require.Equal(t, WAN, limits.Network)
			counts[limits.Class]++
		}
		require.NotContains(t, counts, "")
		for _, class := range ListClasses() {
			require.InDelta(t, float64(validatorCount*class.Percent)/100, counts[class.Limits.Class], 0.99)
		}
	}
	require.Equal(t, profile.AssignLimits(60, 1), profile.AssignLimits(60, 1))
	require.NotEqual(t, Profile{Hardware: Mixed}.AssignLimits(60, 1), Profile{Hardware: Mixed}.AssignLimits(60, 2))
	require.Equal(t, make([]Limits, 3), Profile{}.AssignLimits(3, 1))
}

func TestUnknownNamesAreRefused(t *testing.T) {
	require.ErrorContains(t, Profile{Hardware: "fast"}.Validate(), `hardware profile is "fast"`)
	require.ErrorContains(t, Profile{Network: "lan"}.Validate(), `network profile is "lan"`)
	require.ErrorContains(t, new(Limits).SetClass("laptop"), `class is "laptop"`)
}

func TestRoundTripsAreSymmetricAndHaveTheStatedMean(t *testing.T) {
	const validatorCount = 1000
	var sum time.Duration
	lowest, highest := time.Hour, time.Duration(0)
	for a := range protocol.ValidatorID(validatorCount) {
		require.Equal(t, ComputeRoundTrip(1, a, 0), ComputeRoundTrip(1, 0, a))
		for b := range a {
			roundTrip := ComputeRoundTrip(1, a, b)
			sum, lowest, highest = sum+roundTrip, min(lowest, roundTrip), max(highest, roundTrip)
		}
	}
	require.InDelta(t, 0.100, sum.Seconds()/(validatorCount*(validatorCount-1)/2), 0.004)
	require.InDelta(t, 0.022, lowest.Seconds(), 0.002)
	require.InDelta(t, 0.198, highest.Seconds(), 0.002)
}

func TestLimitsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "limits.json")
	limits, err := ReadLimits(path)
	require.NoError(t, err)
	require.Zero(t, limits)

	expected := Limits{Class: "home", CPUCores: 0.15, SendDelay: time.Second, Network: WAN, NetworkSeed: math.MaxUint64}
	require.NoError(t, expected.WriteFile(path))
	require.ErrorContains(t, Limits{CPUCores: math.NaN()}.WriteFile(path), "cpu_cores is NaN")
	limits, err = ReadLimits(path)
	require.NoError(t, err)
	require.Equal(t, expected, limits)

	for content, expectedError := range map[string]string{
		`{"cpu_cores": -1}`:       "cpu_cores is -1",
		`{"upload_mbps": 1e-9}`:   "upload_mbps is 1e-09",
		`{"download_mbps": 1e99}`: "download_mbps is 1e+99",
		`{"send_delay_ns": 300}`:  "send_delay is 300ns",
		`{"network": "lan"}`:      `"lan"`,
		`{"cores": 1}`:            `unknown field "cores"`,
		`{`:                       "unexpected EOF",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		_, err := ReadLimits(path)
		require.ErrorContains(t, err, expectedError)
	}
}
