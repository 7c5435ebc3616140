package keys

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFilesRoundTripAndAreNeverOverwritten(t *testing.T) {
	t.Chdir(t.TempDir())
	validator := GenerateValidator()
	require.NoError(t, WriteValidator("validator", validator))
	require.NoError(t, WriteAccount("account", validator.Identity))
	require.ErrorIs(t, WriteAccount("validator", GenerateAccount()), fs.ErrExist)

	restored, err := ReadValidator("validator")
	require.NoError(t, err)
	require.Equal(t, validator.BuildInfo("", ""), restored.BuildInfo("", ""))
	for _, path := range []string{"account", "validator"} {
		account, err := ReadAccount(path)
		require.NoError(t, err)
		require.Equal(t, validator.Identity.Public(), account.Public())
	}
}

func TestKeyFileMayStartWithAByteOrderMark(t *testing.T) {
	key, path := GenerateAccount(), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, fmt.Appendf([]byte("\uFEFF"), `{"version":1,"signing_seed":"%x"}`, key.Seed()), 0o600))
	restored, err := ReadAccount(path)
	require.NoError(t, err)
	require.Equal(t, key.Public(), restored.Public())
}

func TestReadValidatorNamesTheCause(t *testing.T) {
	seed := strings.Repeat("ab", 32)
	for _, test := range []struct {
		content       string
		mode          fs.FileMode
		expectedError string
	}{
		{`{"version":1}`, 0o640, "mode 0640"},
		{`{"version":2}`, 0o600, "version is 2"},
		{`{"version":1,"signing_seed":"` + seed + `"}`, 0o600, "voting_key is missing"},
		{`{"version":1,"signing_seed":"` + seed + `0"}`, 0o600, "64 hexadecimal digits"},
		{`{"version":1,"voting_key":"` + strings.Repeat("0", 64) + `"}`, 0o600, "key is zero"},
		{strings.Repeat(" ", maxFileSize+1), 0o600, "at most 16384 bytes"},
	} {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
		require.NoError(t, os.Chmod(path, test.mode))
		_, err := ReadValidator(path)
		require.ErrorContains(t, err, test.expectedError)
		require.NotContains(t, err.Error(), seed[:8])
	}
}

func FuzzReadValidator(f *testing.F) {
	value := strings.Repeat("01", 32)
	f.Add([]byte(`{"version":1,"signing_seed":"` + value + `","voting_key":"` + value + `"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		validator, err := ReadValidator(path)
		require.Equal(t, err == nil, validator != nil)
	})
}
