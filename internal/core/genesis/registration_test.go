package genesis

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// FuzzReadRegistrations also covers the decoder of BLS public keys.
func FuzzReadRegistrations(f *testing.F) {
	key := crypto.NewBLSSecretKey([32]byte{1})
	valid := protocol.ValidatorInfo{VotingKey: key.Public(), Possession: key.ProvePossession(), PeerAddress: "127.0.0.1:1"}
	seed, err := json.Marshal(&valid)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "registration.json")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		validators, err := ReadRegistrations([]string{path})
		if err != nil {
			require.NotEqual(t, seed, data, err)
			return
		}
		require.Equal(t, validators[0].VotingKey == valid.VotingKey, validators[0].Possession == valid.Possession)
	})
}
