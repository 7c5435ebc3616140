package x402

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func openTestdata(t *testing.T, name string) (*store, []sessionRecord, error) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/"+name)))
	return openStore(directory, func(filesystem storage.FS) storage.FS { return filesystem })
}

// The server of format 4 has captured 3 requests of one hold, served 2 more, failed 1, and was killed during 4. It has closed another hold.
func TestDirectoryOfFormat4Continues(t *testing.T) {
	store, records, err := openTestdata(t, "format4-go")
	require.NoError(t, err)
	require.NoError(t, store.close())
	require.Len(t, records, 2)
	for _, record := range records {
		terms, err := protocol.ParseHold(record.Hold)
		require.NoError(t, err)
		session := newSession(record, terms)
		if terms.Amount == 10 {
			require.True(t, session.IsClosed)
			continue
		}
		require.Equal(t, []protocol.Amount{25, 15, 7}, []protocol.Amount{session.Charged, session.Captured, session.ChargeReserve})
		require.Len(t, record.Unfinished, 4)
		for sequence := range record.Unfinished {
			request, reason := session.acceptRequest(&protocol.Voucher{Sequence: sequence, Amount: 30}, 5)
			require.Empty(t, reason)
			request.startCharge()
			request.finishCharge(true)
			request.finishRequest(true)
		}
		require.EqualValues(t, 45, newSession(session.sessionRecord, terms).Charged)
		_, reason := session.acceptRequest(record.Voucher, 5)
		require.Equal(t, reasonSequence, reason)
	}
}

func TestDirectoryOfATypeScriptServerIsRefused(t *testing.T) {
	_, _, err := openTestdata(t, "format4-typescript")
	require.ErrorContains(t, err, "vouchers of a TypeScript server")
}
