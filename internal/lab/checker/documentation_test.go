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

func TestGuaranteesPageCitesExistingTests(t *testing.T) {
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
	page, err := fs.ReadFile(repository, "docs/guarantees.md")
	require.NoError(t, err)
	citations := regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, citations)
	for _, citation := range citations {
		assert.True(t, strings.Contains(sources.String(), "func "+citation[1]+"("), "docs/guarantees.md cites %s, which does not exist", citation[1])
	}
}
