package main

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
)

func TestRiskMatchesExactTails(t *testing.T) {
	result := clitest.RunJSONCommand[map[string]any](t, "risk")
	for key, expected := range map[string]float64{"over_third": 2.95e-2, "committee_stall": 1.7e-7, "forgery": 4.8e-13} {
		require.InEpsilon(t, expected, result[key], 0.03, key)
	}
	require.Equal(t, true, result["production_safe"])
	require.InDelta(t, 1, clitest.RunJSONCommand[map[string]any](t, "risk", "--attackers", "0.99")["root_fork"], 1e-9)
	require.Zero(t, clitest.RunJSONCommand[map[string]any](t, "risk", "--attackers", "0")["forgery"])
	require.Contains(t, string(clitest.RunCommand(t, "risk", "--validators", "1000")), "only a development network")
	clitest.RequireFailure(t, "attacker share is 20", "risk", "--attackers", "20")
	clitest.RequireFailure(t, "root size 101", "risk", "--validators", "100", "--root-size", "101")
}

func TestAssignmentAndReputationAreDerivedFromTheRootChain(t *testing.T) {
	c := startCluster(t)
	for _, epoch := range []string{"0", "1", "2"} { // Each call waits for the next epoch.
		assignment := clitest.RunJSONCommand[map[string]any](t, "assignment", "--genesis", getGenesisPath(c.Directory), "--url", c.Validators[0].APIURL, "--epoch", epoch, "--verify")
		require.Equal(t, true, assignment["verified"])
		require.Len(t, assignment["committees"], 2)
	}
	readReputation := func(validator string, epoch int) []byte {
		clitest.RunCommand(t, "assignment", "--genesis", getGenesisPath(c.Directory), "--epoch", strconv.Itoa(epoch))
		return clitest.RunCommand(t, "reputation", validator, "--genesis", getGenesisPath(c.Directory), "--epoch", strconv.Itoa(epoch))
	}
	// A committee that starts slowly may have no counted sample in its first epochs.
	epoch, hasSamples := 2, regexp.MustCompile(`votes +\d+ on [1-9]\d* sample blocks`).Match
	byIndex := readReputation("3", epoch)
	for ; !hasSamples(byIndex); byIndex = readReputation("3", epoch) {
		require.Less(t, epoch, 6, "%s", byIndex)
		epoch++
	}
	require.Equal(t, byIndex, readReputation(c.Genesis.Validators[3].Identity.String(), epoch))
	clitest.RequireFailure(t, "expected an index below 8", "reputation", "8", "--genesis", getGenesisPath(c.Directory))
	clitest.RequireFailure(t, "epoch 1000 has not begun", "assignment", "--genesis", getGenesisPath(c.Directory), "--epoch", "1000")
}
