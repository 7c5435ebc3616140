package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
)

func TestAttackersAreComparedWithinTheirClass(t *testing.T) {
	honest := []leaderResult{{"server", false, 10_000, 8}, {"home", false, 8000, 1}, {"home", false, 8000, 3}}
	for name, test := range map[string]struct {
		attacker       leaderResult
		violationCount int
	}{
		"lower in both":       {leaderResult{"home", true, 7000, 1}, 0},
		"never led":           {leaderResult{"home", true, 10_000, 0}, 0},
		"equal work share":    {leaderResult{"home", true, 8000, 1}, 1},
		"equal terms":         {leaderResult{"home", true, 7000, 2}, 1},
		"below only a server": {leaderResult{"home", true, 9000, 4}, 2},
	} {
		report := &Report{Report: new(bench.Report)}
		checkLostWork(report, append([]leaderResult{test.attacker}, honest...))
		require.Len(t, report.Violations, test.violationCount, name)
	}
}
