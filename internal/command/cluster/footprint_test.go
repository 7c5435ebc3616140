package cluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/node"
)

func TestReadLogIncludesTheRotatedFile(t *testing.T) {
	validator, expected := &Validator{Directory: t.TempDir()}, ""
	for _, name := range []string{logFileName, logFileName + node.BackupLogSuffix} {
		require.NoError(t, os.WriteFile(validator.getPath(name), []byte(name+"\n"), 0o600))
		expected = name + "\n" + expected
		text, err := validator.ReadLog()
		require.NoError(t, err)
		require.Equal(t, expected, string(text))
	}
}
