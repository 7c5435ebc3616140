package payerrecord

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// groupVersion 1 lacks rowsHash.
	groupVersion    = 2
	groupSuffix     = ".payouts"
	groupSize       = 128
	maxFileNameSize = 4096
	// expirySuffix is that of a file which names the network by whose genesis a transfer is expired.
	expirySuffix = ".expiry"
	// entryDirectory has, in each replica, a file with each record's path, and a directory with its group counts.
	entryDirectory = "records"
)

var errOtherPayer = errors.New("the record belongs to another key")

// attempt is a signed transfer of a payout row.
type attempt struct {
	transfer *legacy.Transfer
	status   client.Status
	group    *group // Not stored.
}

// Code implements codec.Value.
func (a *attempt) Code(c *codec.Codec) {
	codec.Required(c, &a.transfer)
	codec.Enum(c, &a.status, client.StatusPruned)
}

// group is the attempts that were sent together. It is one file of a payout record.
type group struct {
	version  uint8
	rowsHash protocol.Hash // HashRows of the payout file when the group was signed.
	fileName []byte        // Of the payout file.
	attempts []*attempt
}

// Code implements codec.Value.
func (g *group) Code(c *codec.Codec) {
	if codec.Enum(c, &g.version, groupVersion); g.version == groupVersion {
		g.rowsHash.Code(c)
	}
	c.Bytes(&g.fileName, maxFileNameSize)
	codec.PointerList(c, &g.attempts, groupSize)
}

// getPayoutID is the same for all groups that were signed for one version of a payout file.
func (g *group) getPayoutID() protocol.Hash {
	if g.version < groupVersion {
		return sha256.Sum256(g.fileName)
	}
	return g.rowsHash
}

// HashRows returns a digest of a payout file's rows that does not depend on their sequence.
func HashRows(rows []Contents) protocol.Hash {
	lines := make([]string, len(rows))
	for index, row := range rows {
		lines[index] = fmt.Sprintf("%x %d %q\n", row.Payee[:], row.Amount, row.Reference)
	}
	slices.Sort(lines)
	return sha256.Sum256([]byte(strings.Join(lines, "")))
}

// countFile holds the number of a record's groups on one network.
type countFile struct{ groupCount uint64 }

// Code implements codec.Value.
func (f *countFile) Code(c *codec.Codec) {
	c.Version("payout count file", 1)
	codec.Uint(c, &f.groupCount)
}

// readAttempts returns the attempts of the payout record at recordPath, oldest first. It fails if the index counts more.
func (r *Reader) readAttempts(recordPath string) (attempts []*attempt, err error) {
	filesystem := storage.NewUnlockedDirectory(recordPath)
	for _, network := range r.listNetworks() {
		numbers, err := storage.ListNumberedFiles(filesystem, network.String(), groupSuffix)
		if err != nil && !storage.IsAbsent(err) {
			return nil, err
		}
		for number := range uint64(len(numbers)) { // A gap in the numbers fails as a missing file.
			name := path.Join(network.String(), storage.FormatNumberedName(number, groupSuffix))
			g, err := r.readGroup(filesystem, name)
			if err != nil {
				return nil, fmt.Errorf("file %s: %w", name, err)
			}
			attempts = append(attempts, g.attempts...)
		}
		if err := r.checkGroupCount(recordPath, network, uint64(len(numbers)), attempts); err != nil {
			return nil, err
		}
	}
	return attempts, nil
}

func (r *Reader) readGroup(filesystem storage.FS, name string) (*group, error) {
	data, err := storage.ReadFile(filesystem, name)
	if err != nil {
		return nil, err
	}
	g := new(group)
	if err := codec.Decode(data, g); err != nil {
		return nil, err
	}
	for _, a := range g.attempts {
		if a.transfer.Payer != r.Payer {
			return nil, fmt.Errorf("%w: the payer is %s, expected %s", errOtherPayer, a.transfer.Payer, r.Payer)
		}
		if len(a.transfer.Payments) != 1 {
			return nil, fmt.Errorf("a transfer has %d payments, expected 1", len(a.transfer.Payments))
		}
		a.group = g
	}
	return g, nil
}

// checkGroupCount compares groupCount with the index. The count for the record's path reveals a deletion. The count for its
// first transfer, which all copies share, reveals an older copy at any path.
func (r *Reader) checkGroupCount(recordPath string, network protocol.NetworkID, groupCount uint64, attempts []*attempt) error {
	for _, replica := range r.listReplicas() {
		countPaths := []string{filepath.Join(replica.getEntryPath(entryDirectory, recordPath), network.String())}
		if len(attempts) > 0 {
			countPaths = append(countPaths, filepath.Join(replica.directory, entryDirectory, fmt.Sprintf("%s-%s.count", network, attempts[0].transfer.ID)))
		}
		for _, countPath := range countPaths {
			var stored countFile
			data, err := storage.ReadFile(storage.NewUnlockedDirectory(filepath.Dir(countPath)), filepath.Base(countPath))
			if storage.IsAbsent(err) || !replica.isVisible() {
				continue
			} else if err == nil {
				err = codec.Decode(data, &stored)
			}
			if err != nil {
				return fmt.Errorf("read the payer's index %q: %w", countPath, err)
			}
			if groupCount < stored.groupCount {
				return fmt.Errorf("it has lost transfers: it has %d files, and the payer's index counts %d in %q, which you may delete if you have moved the record", groupCount, stored.groupCount, countPath)
			}
		}
	}
	return nil
}
