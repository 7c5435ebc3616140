package legacy

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/legacy/legacytest"
)

func TestProofFailsAfterAnyByteChanges(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"load", "move"} {
		directory := legacytest.Extract(t, name)
		genesis, err := ReadGenesis(filepath.Join(directory, "cluster", "genesis.json"))
		require.NoError(t, err)
		text, err := os.ReadFile(filepath.Join(directory, "proof.json"))
		require.NoError(t, err)
		var file struct {
			Transfer      []byte
			HeaderProof   []byte `json:"header_proof"`
			TransferProof []byte `json:"transfer_proof"`
			Transitions   [][]byte
		}
		require.NoError(t, json.Unmarshal(text, &file))
		proof := PaymentProof{readTransfer(&reader{data: file.Transfer}), file.HeaderProof, file.TransferProof, file.Transitions}
		verifyProof := func() error {
			_, _, err := proof.Verify(genesis.Network, 0, genesis.DrawFirstRoot())
			return err
		}
		require.NoError(t, verifyProof())
		for _, field := range append(proof.Transitions, proof.HeaderProof, proof.TransferProof) {
			for index := 0; index < len(field); index += 19 {
				field[index] ^= 1
				require.Error(t, verifyProof(), "%s: byte %d of %d", name, index, len(field))
				field[index] ^= 1
			}
		}
	}
}
