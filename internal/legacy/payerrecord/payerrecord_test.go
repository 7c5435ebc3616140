package payerrecord

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

var (
	format2Network, format3Network, discardedNetwork = protocol.NetworkID{2}, protocol.NetworkID{3}, protocol.NetworkID{9}

	errLost = errors.New("lost")
)

// fixture is a Ledger whose files show the outcomes in statuses.
type fixture struct {
	*Reader
	t             *testing.T
	statuses      map[protocol.TransferID]client.Status
	warnings      []error
	transferCount byte
}

func newFixture(t *testing.T) *fixture {
	t.Chdir(t.TempDir())
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("TMPDIR", t.TempDir())
	f := &fixture{t: t, statuses: make(map[protocol.TransferID]client.Status)}
	f.Reader = &Reader{
		KeyPath: "payer.json", Payer: protocol.Address{7}, Ledger: f, OnWarning: func(err error) { f.warnings = append(f.warnings, err) },
		Genesis: &protocol.Genesis{Predecessors: []protocol.Predecessor{{Network: format2Network, Version: legacy.Format2}, {Network: format3Network, Version: legacy.Format3}}},
	}
	return f
}

func (f *fixture) ResolveLegacyTransfer(_ context.Context, transfer *legacy.Transfer, recorded client.Status) (client.Status, error) {
	switch status, isShown := f.statuses[transfer.ID]; {
	case isShown && recorded == client.StatusCommitted && status != recorded:
		return client.StatusUnknown, errLost
	case isShown:
		return status, nil
	case recorded != client.StatusUnknown:
		return recorded, nil
	}
	return client.StatusUnknown, client.ErrOutcomeUnknown
}

func newContents(amount protocol.Amount) Contents {
	return Contents{Payment: protocol.Payment{Payee: protocol.Address{2}, Amount: amount}}
}

func (f *fixture) newTransfer(network protocol.NetworkID, amount protocol.Amount) *legacy.Transfer {
	f.transferCount++
	return &legacy.Transfer{Network: network, Payer: f.Payer, ID: protocol.TransferID{f.transferCount}, Payments: []protocol.Payment{newContents(amount).Payment}}
}

// writePayment takes the record's further JSON fields, each after a comma.
func (f *fixture) writePayment(path string, transfer *legacy.Transfer, fields string) {
	encoding, err := json.Marshal(codec.Encode(transfer))
	require.NoError(f.t, errors.Join(err, storage.WritePlainFile(path, fmt.Appendf(nil, `{"payment_version": 1, "transfer": %s%s}`, encoding, fields))))
}

// writeGroup writes to the record "march".
func (f *fixture) writeGroup(number uint64, attempts ...*attempt) {
	name := attempts[0].transfer.Network.String() + "/" + storage.FormatNumberedName(number, groupSuffix)
	require.NoError(f.t, storage.WriteFile(storage.NewUnlockedDirectory("march"), name, codec.Encode(&group{version: groupVersion, attempts: attempts})))
}

// getEntryPath returns that of the replica beside the key file.
func (f *fixture) getEntryPath(subdirectory, record string) string {
	path, err := storage.ResolvePath(record)
	require.NoError(f.t, err)
	return f.listReplicas()[0].getEntryPath(subdirectory, path)
}

func TestStoredExpiryCountsOnlyIfItsSourceIsKnown(t *testing.T) {
	const proved, fromFiles = `, "result": {"status": "expired"}`, `, "result": {"status": "expired", "reason": "` + migrationReason + `"}`
	for _, test := range []struct {
		fields          string
		shown, expected client.Status
		expectedError   error
	}{
		{fields: "", expectedError: client.ErrOutcomeUnknown},
		{fields: proved, expected: client.StatusExpired},
		{fields: fromFiles, expectedError: client.ErrOutcomeUnknown},
		{fields: fromFiles + `, "result_network": "` + format3Network.String() + `"`, expected: client.StatusExpired},
		{fields: fromFiles + `, "result_network": "` + discardedNetwork.String() + `"`, expectedError: client.ErrOutcomeUnknown},
		{fields: fromFiles, shown: client.StatusCommitted, expected: client.StatusCommitted},
		{fields: `, "result": {"status": "settled"}`, expected: client.StatusCommitted},
		{fields: `, "result": {"status": "settled"}`, shown: client.StatusExpired, expected: client.StatusExpired, expectedError: errLost},
	} {
		f := newFixture(t)
		transfer := f.newTransfer(format2Network, 5)
		if f.writePayment("order", transfer, test.fields); test.shown != 0 {
			f.statuses[transfer.ID] = test.shown
		}
		payment, err := f.FindPayment("order", newContents(5))
		require.NoError(t, err)
		status, err := payment.GetStatus(t.Context())
		require.ErrorIs(t, err, test.expectedError, test.fields)
		require.Equal(t, cmp.Or(test.expected, client.StatusUnknown), status, test.fields)
	}
}

func TestNamedPaymentIsFoundInTheIndexOrStopsOnlyItsName(t *testing.T) {
	f := newFixture(t)
	transfer := f.newTransfer(format3Network, 5)
	f.writePayment(f.getEntryPath("payments", "deleted")+"-"+f.hashContents(newContents(5), format3Network)+".json", transfer, "")
	payment, err := f.FindPayment("./deleted", newContents(5))
	require.NoError(t, err)
	require.Equal(t, transfer.ID, payment.Transfer.ID)

	f.writePayment("other", f.newTransfer(format3Network, 6), "")
	f.writePayment("unlisted", f.newTransfer(discardedNetwork, 5), "")
	require.NoError(t, errors.Join(os.WriteFile("damaged", []byte(`{"payment_`), 0o600), os.WriteFile("empty", nil, 0o600)))
	for name, expectedError := range map[string]string{"other": ErrOtherPayment.Error(), "unlisted": "does not list", "damaged": "no valid payment record"} {
		_, err := f.FindPayment(name, newContents(5))
		require.ErrorContains(t, err, expectedError)
	}
	for _, name := range []string{"empty", "absent", ".", "damaged/order", strings.Repeat("x", 300)} {
		payment, err := f.FindPayment(name, newContents(5))
		require.NoError(t, err, name)
		require.Nil(t, payment)
	}
}

func TestDamagedDefaultRecordStopsOnlyThePaymentThatItShows(t *testing.T) {
	f := newFixture(t)
	getFormat1Path := func(digit string) string {
		return filepath.Join(os.TempDir(), defaultPrefix+strings.Repeat(digit, 32)+".json")
	}
	f.writePayment(getFormat1Path("a"), f.newTransfer(format2Network, 5), ", damage")
	require.NoError(t, os.WriteFile(getFormat1Path("b"), []byte("damage"), 0o600))
	require.NoError(t, storage.WritePlainFile("payer.json.payments/"+defaultPrefix+f.hashContents(newContents(6), format3Network)+"-00.json"+pendingSuffix, nil))
	for _, amount := range []protocol.Amount{5, 6} {
		_, err := f.FindInterruptedPayment(newContents(amount))
		require.ErrorContains(t, err, "damaged or missing")
	}
	f.warnings = nil
	path, err := f.FindInterruptedPayment(newContents(7))
	require.NoError(t, err)
	require.Empty(t, path)
	require.ErrorContains(t, errors.Join(f.warnings...), getFormat1Path("b"))
}

func TestPayoutExpiryOfAnUnknownSourceIsUnknown(t *testing.T) {
	f := newFixture(t)
	newExpired := func(network protocol.NetworkID, amount protocol.Amount) *attempt {
		return &attempt{transfer: f.newTransfer(network, amount), status: client.StatusExpired}
	}
	repaid := &attempt{transfer: f.newTransfer(format2Network, 1), status: client.StatusCommitted}
	unsourced, listed, discarded, paid := newExpired(format2Network, 2), newExpired(format2Network, 3), newExpired(format2Network, 4), newExpired(format2Network, 5)
	f.writeGroup(0, newExpired(format2Network, 1), unsourced, listed, discarded, paid)
	f.writeGroup(1, repaid)
	f.writeGroup(0, newExpired(format3Network, 6))
	for a, source := range map[*attempt]protocol.NetworkID{listed: format3Network, discarded: discardedNetwork} {
		require.NoError(t, storage.WriteFile(storage.NewUnlockedDirectory("march"), format2Network.String()+"/"+a.transfer.ID.String()+expirySuffix, []byte(source.String())))
	}
	f.statuses[paid.transfer.ID] = client.StatusCommitted
	transfers, err := f.ReadPayout(t.Context(), "march")
	require.NoError(t, err)
	statuses := make(map[protocol.TransferID]client.Status)
	for _, transfer := range transfers {
		statuses[transfer.ID] = transfer.Status
	}
	require.Equal(t, map[protocol.TransferID]client.Status{
		repaid.transfer.ID: client.StatusCommitted, paid.transfer.ID: client.StatusCommitted,
		unsourced.transfer.ID: client.StatusUnknown, discarded.transfer.ID: client.StatusUnknown,
	}, statuses)
}

func TestIncompletePayoutRecordStopsOnlyItsOwnPayout(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"last file deleted": os.Remove,
		"record deleted":    func(string) error { return os.RemoveAll("march") },
		"file damaged":      func(path string) error { return os.Truncate(path, 20) },
	} {
		f := newFixture(t)
		for number := range uint64(2) {
			f.writeGroup(number, &attempt{transfer: f.newTransfer(format3Network, 5), status: client.StatusUnknown})
		}
		entryPath := f.getEntryPath(entryDirectory, "march")
		entry := storage.NewUnlockedDirectory(entryPath)
		require.NoError(t, errors.Join(storage.WriteFile(entry, format3Network.String(), codec.Encode(&countFile{2})), storage.WriteFile(entry, "unfinished", nil),
			storage.WritePlainFile(entryPath+".path", []byte("march"))))
		require.Len(t, f.ListOtherPayouts(t.Context(), "april")[0].Transfers, 2)

		require.NoError(t, damage(filepath.Join("march", format3Network.String(), storage.FormatNumberedName(1, groupSuffix))))
		_, err := f.ReadPayout(t.Context(), "march")
		require.ErrorContains(t, err, "Restore the complete record", name)
		transfers, err := f.ReadPayout(t.Context(), "april")
		require.NoError(t, err)
		require.Empty(t, transfers)
		f.ListOtherPayouts(t.Context(), "april")
		require.ErrorContains(t, errors.Join(f.warnings...), "march")
	}
}

func TestFinishedPayoutCountsOnlyForAPayoutWithoutAnotherName(t *testing.T) {
	f := newFixture(t)
	unresolved := &attempt{transfer: f.newTransfer(format3Network, 5), status: client.StatusUnknown}
	f.writeGroup(0, unresolved)
	f.statuses[unresolved.transfer.ID] = client.StatusCommitted
	require.NoError(t, storage.WritePlainFile(f.getEntryPath(entryDirectory, "march")+".path", []byte("march")))
	countOthers := func(name string) (count int) {
		for _, other := range f.ListOtherPayouts(t.Context(), name) {
			count += len(other.Transfers)
		}
		return count
	}
	require.Equal(t, 1, countOthers("april"))
	transfers, err := f.ReadPayout(t.Context(), "march")
	require.NoError(t, errors.Join(err, MarkFinished([]*Transfer{&transfers[0]})))
	require.Equal(t, []int{0, 0, 1, 1}, []int{countOthers("april"), countOthers("march"), countOthers(""), countOthers("elsewhere/march")})
}

func FuzzGroup(f *testing.F) {
	codectest.Fuzz(f, &group{version: groupVersion, fileName: []byte("a.csv"), attempts: []*attempt{{transfer: new(legacy.Transfer), status: client.StatusCommitted}}})
}

func TestIdempotencyKeyIgnoresAFileThatIsNoRecord(t *testing.T) {
	f := newFixture(t)
	path := filepath.Join(t.TempDir(), "invoice")
	for text, mayBeRecord := range map[string]bool{`{"invoice": 7}`: false, "%PDF-1.7": false, "{\n  \"paym": true, `{"payment_version": 1, "tr`: true, "\x00\x00": true} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		for _, f.IsNameNoPath = range []bool{false, true} {
			_, err := f.FindPayment(path, newContents(5))
			require.Equal(t, mayBeRecord || !f.IsNameNoPath, err != nil, "%q", text)
		}
	}
}
