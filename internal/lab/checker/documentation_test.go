package checker

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCoverageMapCitesExistingTests(t *testing.T) {
	repository := os.DirFS("../../..")
	var sources strings.Builder
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, _ error) error {
		if !strings.HasSuffix(path, "_test.go") {
			return nil
		}
		source, err := fs.ReadFile(repository, path)
		sources.Write(source)
		return err
	}))
	page, err := os.ReadFile("coverage.md")
	require.NoError(t, err)
	citations := regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, citations)
	for _, citation := range citations {
		assert.True(t, strings.Contains(sources.String(), "func "+citation[1]+"("), "coverage.md cites %s, which does not exist", citation[1])
	}

	guarantees, err := fs.ReadFile(repository, "docs/guarantees.md")
	require.NoError(t, err)
	rules := regexp.MustCompile(`(?m)^\| [SL]\d+ \|`)
	require.NotEmpty(t, rules.FindAllString(string(guarantees), -1))
	assert.Equal(t, rules.FindAllString(string(guarantees), -1), rules.FindAllString(string(page), -1), "the rules of docs/guarantees.md and coverage.md differ")
}
