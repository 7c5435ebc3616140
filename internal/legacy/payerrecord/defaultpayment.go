package payerrecord

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// A default record is that of a payment without a name. In formats 2 and 3 it is in each replica, and has a marker until its outcome
// is reported. In format 1 it is in the temporary directory, and later releases have marked it once it was reported.
const (
	defaultPrefix  = "salvora-payment-"
	pendingSuffix  = ".pending"
	reportedSuffix = ".reported"
)

var (
	defaultName = regexp.MustCompile(`^` + defaultPrefix + `[0-9a-f]{32}(-[0-9a-f]+)?\.json$`)
	// transferField matches paymentFile.Transfer in a file that need not be valid JSON.
	transferField = regexp.MustCompile(`"transfer":\s*"([^"]*)"`)
)

func isDefaultRecord(path string) bool { return defaultName.MatchString(filepath.Base(path)) }

func isFormat1Name(name string) bool {
	match := defaultName.FindStringSubmatch(name)
	return match != nil && match[1] == ""
}

// listUnreported returns the default records whose outcomes no command has reported.
func (r *Reader) listUnreported() (paths []string, err error) {
	for _, replica := range r.listReplicas() {
		names, listErr := storage.ListDirectory(replica.paymentDirectory)
		err = errors.Join(err, listErr)
		for _, name := range names {
			if name, isMarker := strings.CutSuffix(name, pendingSuffix); isMarker && isDefaultRecord(name) {
				paths = append(paths, filepath.Join(replica.paymentDirectory, name))
			}
		}
	}
	for _, directory := range slices.Compact([]string{os.TempDir(), "/tmp"}) {
		names, _ := fs.Glob(os.DirFS(directory), defaultPrefix+"*.json") // The pattern is valid.
		for _, name := range names {
			// Any user can create files here.
			if path := filepath.Join(directory, name); isFormat1Name(name) && storage.IsUserFile(path) && !storage.IsUserFile(path+reportedSuffix) {
				paths = append(paths, path)
			}
		}
	}
	return paths, err
}

// FindInterruptedPayment returns the path of an unreported default record with contents, or "". A damaged record is an error only
// if its name or its remains show contents.
func (r *Reader) FindInterruptedPayment(contents Contents) (string, error) {
	if len(r.listNetworks()) == 0 {
		return "", nil
	}
	paths, err := r.listUnreported()
	for _, path := range paths {
		payment, readErr := r.readPayment(path)
		isNamedEqual := slices.ContainsFunc(r.listNetworks(), func(network protocol.NetworkID) bool {
			return strings.HasPrefix(filepath.Base(path), defaultPrefix+r.hashContents(contents, network))
		})
		switch remains := readRemains(path); {
		case payment != nil && r.matchesTransfer(payment.Transfer, contents):
			return path, nil
		case isNamedEqual || remains != nil && r.matchesTransfer(remains, contents):
			err = errors.Join(err, readErr, fmt.Errorf("an equal payment was interrupted and may be paid, but its record %q is damaged or missing\n"+
				"If \"salvora ledger history\" shows that it is unpaid, pass --new", path))
		case readErr != nil && remains == nil && isFormat1Name(filepath.Base(path)):
			r.OnWarning(fmt.Errorf("%w; if it was an interrupted payment, look that up with \"salvora ledger history\", and delete the file", readErr))
		}
	}
	return "", err
}

// readRemains returns the transfer of a record that may be damaged elsewhere, or nil.
func readRemains(path string) *legacy.Transfer {
	data, _ := readText(path) // The caller has the error.
	match, transfer := transferField.FindSubmatch(data), new(legacy.Transfer)
	if match == nil {
		return nil
	}
	if encoding, err := base64.StdEncoding.AppendDecode(nil, match[1]); err != nil || codec.Decode(encoding, transfer) != nil {
		return nil
	}
	return transfer
}

// MayHaveInterruptedPayment reports whether an unreported default record has contents, for any payer and network. It serves a
// command that cannot read its key or its genesis.
func MayHaveInterruptedPayment(keyPath string, contents Contents) bool {
	paths, err := (&Reader{KeyPath: keyPath}).listUnreported()
	return err != nil || slices.ContainsFunc(paths, func(path string) bool {
		transfer := readRemains(path)
		return transfer != nil && len(transfer.Payments) == 1 && getContents(transfer) == contents
	})
}

// MarkReported makes an equal payment without a name a new one. The record stays, because the user has named it.
func (p *Payment) MarkReported() (err error) {
	name := filepath.Base(p.path)
	if isFormat1Name(name) {
		return storage.WritePlainFile(p.path+reportedSuffix, nil)
	}
	// The user may have named a copy.
	suffix := fmt.Sprintf("-%s.json", p.Transfer.ID)
	paths, _ := p.reader.listUnreported() // An unreadable replica stops the next equal payment in any case.
	for _, path := range paths {
		if strings.HasSuffix(path, suffix) && !isFormat1Name(filepath.Base(path)) {
			err = errors.Join(err, os.Remove(path+pendingSuffix))
		}
	}
	return err
}
