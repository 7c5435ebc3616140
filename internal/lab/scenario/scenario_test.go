package scenario

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const minimalScenario = `
cluster = { shape = "small", accounts = 50 }
workload = { rate = 10, duration = "20s" }
`

func TestShippedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := ReadFile(path)
		require.NoError(t, err)
	}
}

func TestDefaultsAreApplied(t *testing.T) {
	s, err := parseScenario([]byte("\uFEFF" + minimalScenario + `limits.latency = [{ settle_p99 = "3s" }]`))
	require.NoError(t, err)
	require.Equal(t, Cluster{Shape: "small", ValidatorCount: 100, CommitteeCount: 4, AccountCount: 50}, s.Cluster)
	require.Equal(t, "retail", s.Workload.Name)
	require.Equal(t, 20*time.Second, s.Limits.Latency[0].Until.Duration)
}

func TestInvalidClusterOrWorkloadNamesKey(t *testing.T) {
	for _, test := range []struct{ valid, invalid, expectedError string }{
		{`"small"`, `"huge"`, `cluster.shape is "huge"`},
		{`shape = "small"`, `committees = 2`, "cluster.validators is 0"},
		{`accounts = 50`, `validators = 1001`, "cluster.validators is 1001"},
		{`accounts = 50`, `committees = 101`, "cluster.committees is 101"},
		{`accounts = 50`, `epoch = "-1s"`, `key "epoch"`},
		{`rate = 10,`, ``, "workload.rate is 0"},
		{`rate = 10`, `rate = "fast"`, `key "rate"`},
		{`rate = 10`, `rate = 10, name = "zipf"`, `workload.name is "zipf"`},
		{`"20s"`, `"\u0032"`, `key "duration"`},
		{`"20s"`, `20`, `key "duration"`},
	} {
		_, err := parseScenario([]byte(strings.Replace(minimalScenario, test.valid, test.invalid, 1)))
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestInvalidSectionNamesKey(t *testing.T) {
	for section, expectedError := range map[string]string{
		"[limits]\nresume = 1":           `line 5: unknown key "limits.resume"`,
		`faults = [{ action = "stop" }]`: `faults[0].action is "stop"`,
		`faults = [{ action = "kill" }]`: "faults[0].targets is required",

		`faults = [{ action = "rollback" }]`:                             "no unused backup precedes it",
		`faults = [{ action = "heal", at = "21s" }]`:                     "faults[0].at is 21s",
		`faults = [{ action = "heal", at = "2s" }, { action = "heal" }]`: "faults[1].at is 0s",
		`faults = [{ action = "heal", targets = { count = 1 } }]`:        "faults[0].targets does not apply",
		`faults = [{ action = "audit", peers = { count = 1 } }]`:         "faults[0].peers does not apply",

		`faults = [{ action = "kill", targets = {} }]`:                       "faults[0].targets needs one of",
		`faults = [{ action = "kill", targets = { share = 10 } }]`:           "faults[0].targets.share is 10",
		`faults = [{ action = "kill", targets = { share = nan } }]`:          "faults[0].targets.share is NaN",
		`faults = [{ action = "kill", targets = { share = 1, count = 1 } }]`: "both share and count",
		`faults = [{ action = "kill", targets = { committee = 4 } }]`:        "faults[0].targets.committee is 4",
		`faults = [{ action = "kill", targets = { indices = [0, 100] } }]`:   "faults[0].targets.indices[1] is 100",

		`faults = [{ action = "kill", targets = { count = 1, include = [{ role = "x" }] } }]`: `include[0].role is "x"`,

		`attackers = { count = 100 }`:         "attackers.count is 100",
		`attackers = { count = 1 }`:           "attackers.behaviors",
		`limits.latency = [{ from = "1s" }]`:  "limits.latency[0].settle_p99 is 0s",
		`limits.latency = [{ from = "20s" }]`: "limits.latency[0].from is 20s",
	} {
		_, err := parseScenario([]byte(minimalScenario + section))
		require.ErrorContains(t, err, expectedError, section)
	}
}

func FuzzParseScenario(f *testing.F) {
	f.Add(minimalScenario + `faults = [{ at = "1s", action = "kill", targets = { share = 0.5 } }]`)
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := parseScenario([]byte(text)); err == nil {
			require.Positive(t, s.Cluster.CommitteeCount)
		}
	})
}
