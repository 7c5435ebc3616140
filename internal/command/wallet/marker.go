package wallet

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// The ledger cannot tell the repetition of a payment without a name from a second payment. So such a payment gets a generated
// name, and a marker file from before it is signed until a command has reported its outcome. Its command holds the marker's
// lock, so an unlocked marker identifies an interrupted payment.
const (
	generatedPrefix = "salvora-payment-"
	markerSuffix    = ".pending"
	markerSeparator = "_"
)

// generateName returns a random name that states its creation time, so that a repetition needs no earlier debit.
func generateName(blockTime protocol.Timestamp) string {
	return fmt.Sprintf("%s%d-%s", generatedPrefix, blockTime, strings.ToLower(rand.Text()))
}

// parseCreationTime returns the zero time unless name is from generateName.
func parseCreationTime(name string) time.Time {
	suffix, isGenerated := strings.CutPrefix(name, generatedPrefix)
	digits, random, _ := strings.Cut(suffix, "-")
	milliseconds, err := strconv.ParseInt(digits, 10, 64)
	if !isGenerated || err != nil || len(random) != len(rand.Text()) {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds)
}

// marker is an empty file in a journal root, whose name holds these fields.
type marker struct{ path, payer, network, name string }

func hashOrder(payment protocol.Payment, reference []byte) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", payment.Payee, payment.Amount, reference))
	return fmt.Sprintf("%x", hash[:16])
}

// hashName replaces hashOrder in the markers of the commands that may have signed under name. Each has a random name of its own.
func hashName(name string) string { return hashOrder(protocol.Payment{}, []byte(name)) }

// listMarkers returns the markers of all payments with orderHash, for any payer and network.
func listMarkers(roots []string, orderHash string) (markers []marker, err error) {
	for _, root := range roots {
		fileNames, listErr := storage.ListDirectory(root)
		err = errors.Join(err, listErr)
		for _, fileName := range fileNames {
			text, isMarker := strings.CutSuffix(fileName, markerSuffix)
			if fields := strings.Split(text, markerSeparator); isMarker && len(fields) == 4 && fields[0] == orderHash {
				markers = append(markers, marker{path: filepath.Join(root, fileName), payer: fields[1], network: fields[2], name: fields[3]})
			}
		}
	}
	return markers, err
}

// MayHaveInterruptedPayment reports whether an equal payment without a name was interrupted, or whether that is unreadable. It
// ignores the payer and the network, for a command that cannot read its key or whose genesis may be outdated.
func MayHaveInterruptedPayment(keyPath string, payment protocol.Payment, reference []byte) bool {
	j := Journal{roots: listJournalRoots(keyPath)}
	name, err := j.findInterrupted(hashOrder(payment, reference), func(marker) bool { return true })
	return name != "" || err != nil
}

// findInterrupted returns the name of an interrupted payment with orderHash whose marker isRelevant, or "".
func (j *Journal) findInterrupted(orderHash string, isRelevant func(marker) bool) (string, error) {
	markers, err := listMarkers(j.listAllRoots(), orderHash)
	for _, m := range slices.DeleteFunc(markers, func(m marker) bool { return !isRelevant(m) }) {
		isAbandoned, checkErr := storage.IsAbandoned(m.path)
		if isAbandoned {
			return m.name, nil
		}
		err = errors.Join(err, checkErr)
	}
	return "", err
}

// createMarkers returns the locks of a payment's durable markers. Nothing else can reveal its interruption, so it has one beside
// the key file, and one where a copy of that file finds it.
func (j *Journal) createMarkers(ctx context.Context, orderHash string, network protocol.NetworkID, name string) (locks []*os.File, err error) {
	fileName := strings.Join([]string{orderHash, j.payer.String(), network.String(), name}, markerSeparator) + markerSuffix
	for index, root := range j.listAllRoots() {
		if index == len(j.roots) && len(locks) > 0 {
			break
		}
		if lock, createErr := createLockedFile(ctx, filepath.Join(root, fileName)); createErr == nil {
			locks = append(locks, lock)
		} else {
			err = errors.Join(err, createErr)
		}
	}
	if len(locks) == 0 {
		return nil, errors.Join(err, errors.New("cannot store the payment's generated name; pass --idempotency-key"))
	}
	return locks, nil
}

// createLockedFile locks the file before it appears at path.
func createLockedFile(ctx context.Context, path string) (*os.File, error) {
	if err := storage.CreateDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	lock, err := storage.LockFile(ctx, path+storage.TemporarySuffix)
	if err != nil {
		return nil, err
	}
	if err := storage.MovePath(lock.Name(), path); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// removeMarkers removes all with orderHash if name is empty.
func (j *Journal) removeMarkers(orderHash, name string) (err error) {
	markers, _ := listMarkers(j.listAllRoots(), orderHash) // An unreadable root stops the next equal payment in any case.
	for _, m := range markers {
		if name != "" && m.name != name || m.payer != j.payer.String() {
			continue
		}
		if removeErr := os.Remove(m.path); !storage.IsAbsent(removeErr) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
