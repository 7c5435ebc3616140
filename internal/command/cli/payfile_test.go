package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

func TestNewPayoutFailsIfItsRecordCannotBeIndexed(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "payer.json")
	require.NoError(t, os.WriteFile(keyPath, nil, 0o600))
	t.Setenv("HOME", keyPath) // A file blocks the directory even for root.
	t.Setenv("XDG_CONFIG_HOME", "")
	var flags payFlags
	flags.keyPath, flags.isNew = keyPath, true
	_, _, err := flags.openPayoutIndex(protocol.Address{2})
	require.ErrorIs(t, err, syscall.ENOTDIR)
}

func TestPayoutWithAGenesisOfAnOldFormatHasAnUnknownOutcome(t *testing.T) {
	flags := payFlags{filePath: "rows.csv"}
	require.ErrorIs(t, flags.classifyFailure(nil, protocol.ErrOldFormat), client.ErrOutcomeUnknown)
}
