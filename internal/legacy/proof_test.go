package legacy_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/legacy/legacytest"
)

func TestProofFailsAfterAnyByteChanges(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for _, name := range []string{"load", "move", "format-2-load", "format-2-move", "format-3-load", "format-3-move"} {
		directory := legacytest.Extract(t, name)
		genesis, err := legacy.ReadGenesis(filepath.Join(directory, "cluster", "genesis.json"))
		require.NoError(t, err)
		file, err := os.Open(filepath.Join(directory, "proof.json"))
		require.NoError(t, err)
		proof, err := receipt.ReadPaymentProof(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		requireTamperingDetected(t, name, genesis, proof)
	}
}

func requireTamperingDetected(t *testing.T, name string, genesis *legacy.Genesis, proof *receipt.PaymentProof) {
	verifyProof := func() error {
		_, _, err := (*legacy.PaymentProof)(proof).Verify(genesis.Network, 0, genesis.DrawFirstRoot())
		return err
	}
	require.NoError(t, verifyProof(), name)
	for _, field := range append(proof.Transitions, proof.Transfer, proof.HeaderProof, proof.TransferProof, proof.BlockProof, proof.TransferGroup) {
		for index := 0; index < len(field); index += 19 {
			field[index] ^= 1
			require.Error(t, verifyProof(), "%s: byte %d of %d", name, index, len(field))
			field[index] ^= 1
		}
	}
}
