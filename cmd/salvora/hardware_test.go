package main

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

func TestClusterUpWithProfiles(t *testing.T) {
	t.Parallel()
	directory := newClusterDirectory(t)
	up := []string{"cluster", "up", "--dir", directory, "--validators", "4", "--committees", "1", "--accounts", "10", "--seed", "3"}
	clitest.RequireFailure(t, `hardware profile is "fast"`, append(up, "--hardware", "fast")...)
	clitest.RunCommand(t, append(up, "--hardware", "mixed", "--network", "wan")...)
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	for index, expected := range (hardware.Profile{Hardware: hardware.Mixed, Network: hardware.WAN}).AssignLimits(4, 3) {
		limits, err := c.GetLimits(index)
		require.NoError(t, err)
		require.Equal(t, expected, limits)
	}
	clitest.RequireFailure(t, `does not have the network profile "wan"`, "cluster", "up", "--dir", createCluster(t, 1).Directory, "--network", "wan")
}

func TestUploadLimitAppliesToARunningValidator(t *testing.T) {
	t.Parallel()
	const megabitsPerSecond = 0.01
	c := createCluster(t, 1)
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)
	require.ErrorContains(t, c.SetLimits(0, hardware.Limits{UploadMbps: -1}), "upload_mbps is -1")
	require.ErrorContains(t, c.SetLimits(1, hardware.Limits{}), "no validator 1")
	require.NoError(t, c.SetLimits(0, hardware.Limits{UploadMbps: megabitsPerSecond}))
	require.Eventually(t, func() bool {
		return strings.Contains(readText(t, c.Validators[0].Directory+"/log"), "hardware limits changed")
	}, time.Minute, 10*time.Millisecond)

	start := time.Now()
	response, err := http.Post(c.Validators[0].APIURL+salvorav1connect.LedgerServiceGetNetworkStatusProcedure, "application/json", strings.NewReader("{}"))
	require.NoError(t, err)
	defer response.Body.Close()
	byteCount, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.False(t, response.Uncompressed)
	require.Positive(t, byteCount)
	require.LessOrEqual(t, float64(8*byteCount)/1e6/time.Since(start).Seconds(), megabitsPerSecond)
}

func TestS15ValidatorWithoutCPUTimeForSeveralEpochsKeepsItsTrust(t *testing.T) {
	t.Parallel()
	const slowID, epochCount = 7, 12
	n := startOpenNetwork(t, 10)
	require.NoError(t, n.SetLimits(slowID, hardware.Limits{CPUCores: 0.001}))
	observer := apitest.NewClient(t, client.Options{Genesis: n.Genesis, URLs: []string{n.Validators[0].APIURL}})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var trustValues []reputation.Trust
	_, err := observer.AwaitEpochState(ctx, func(state *rootchain.State) (bool, error) {
		require.Equal(t, n.Genesis.Parameters.Bond, state.Validators[slowID].Membership.Bond)
		trustValues = append(trustValues, state.Validators[slowID].Trust)
		return len(trustValues) == epochCount, nil
	})
	require.NoError(t, err)
	require.Equal(t, reputation.MaxTrust, slices.Min(trustValues))
}
