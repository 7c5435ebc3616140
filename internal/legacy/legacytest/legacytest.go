// Package legacytest holds directories that released versions wrote. testdata/generate describes their contents.
// In the first two, cluster is a network of 6 validators in 2 committees that was killed under load:
//
//   - "load" has fees, bonds and several epochs. It also holds a gateway store, a proof, a checkpoint, and the
//     records of finished and interrupted payments and payouts from account 0 to account 1.
//   - "move" is in epoch 0 and in the last step of a slot move. It also holds a proof.
//   - "membership" has run for 3 minutes, with a join, an exit, a ban and an unclaimed deposit.
//   - "first-epoch" has the same events within epoch 0.
//
// Those are of format 1. "format-2-load", "format-2-move" and "format-2-membership" are their counterparts, the first with an
// account price, and "format-2-continued" is "load" after a migration to format 2. Each of these four also holds
// expected.ledger, which "salvora ledger export" of that format wrote.
//
// Format 3 has the same four, with the replicas of the payer's index. "format-3-continued" follows "format-2-load", and has
// the default records of an interrupted payment and payout. "format-3-rules" has reused ids, deferred account prices and a
// completed slot move, and lists their outcomes in outcomes.json. "format-3-carried" follows "first-epoch".
// "format-3-fork" holds only the genesis and root/ of validators 0 and 1. Validator 0 stayed down while the other four were
// reverted by 5 s, and settled a payment on a second chain.
//
// "format-4-changes" was killed under load after a key replacement, a join, three exits and the retirement of shard 1. It
// also holds an open hold, a gateway store, a payer's journal, a proof, and expected.ledger with its archives.
package legacytest

import (
	"archive/tar"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/protocol"
)

//go:embed testdata/*.tar.zst
var archives embed.FS

// Extract returns a temporary directory with the contents of the named fixture.
func Extract(t testing.TB, name string) string {
	t.Helper()
	file, err := archives.Open("testdata/" + name + ".tar.zst")
	require.NoError(t, err)
	decompressed, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decompressed.Close()
	directory, archive := t.TempDir(), tar.NewReader(decompressed)
	for entry, err := archive.Next(); err != io.EOF; entry, err = archive.Next() {
		require.NoError(t, err)
		path := filepath.Join(directory, entry.Name)
		if entry.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(path, 0o700))
			continue
		}
		data, err := io.ReadAll(archive)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	return directory
}

// SentTransfer is a transfer of the load, without its signature.
type SentTransfer struct {
	Transfer       *legacy.Transfer
	IsAcknowledged bool // Its client saw it committed.
}

// ReadTransfers returns the load of the fixture in directory. It uses neither account 0 nor account 1.
func ReadTransfers(t testing.TB, directory string) (sent []SentTransfer) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, "transfers.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &sent))
	return sent
}

// HashFiles returns the hash of each file under directory. It omits empty files, which are locks and markers.
func HashFiles(t testing.TB, directory string) map[string]protocol.Hash {
	hashes := map[string]protocol.Hash{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		if data, _ := os.ReadFile(filepath.Join(directory, path)); len(data) > 0 {
			hashes[path] = sha256.Sum256(data)
		}
		return err
	}))
	return hashes
}
