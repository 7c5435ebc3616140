package payout

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// groupVersion 1 lacks rowsHash.
	groupVersion = 2
	groupSuffix  = ".payouts"
	// expirySuffix is that of a file which names the network by whose genesis a predecessor's transfer is expired.
	expirySuffix = ".expiry"
	// groupSize bounds the transfers in flight, and so the outcomes that a crash leaves unrecorded.
	groupSize       = 128
	maxFileNameSize = 4096
)

var errOtherPayer = errors.New("the record belongs to another key")

// attempt is a signed transfer that may have been sent.
type attempt struct {
	transfer *protocol.Transfer
	status   client.Status

	// Not stored.
	group     *group
	isResumed bool  // An earlier run signed it.
	cause     error // Why this run did not see it committed.
}

// Code implements codec.Value.
func (a *attempt) Code(c *codec.Codec) {
	codec.Required(c, &a.transfer)
	codec.Enum(c, &a.status, client.StatusPruned)
}

func (a *attempt) getOrder() Order {
	return Order{Payment: a.transfer.Payments[0], Reference: string(a.transfer.Reference)}
}

func (a *attempt) isPaid() bool { return a.status == client.StatusCommitted }

// hasFailed reports a proof that the transfer paid nothing and never will, which alone permits another (S7).
func (a *attempt) hasFailed() bool {
	return a.status == client.StatusRejected || a.status == client.StatusExpired
}

func (a *attempt) isResolved() bool { return a.isPaid() || a.hasFailed() }

// group is the attempts that are sent together. It is one file of the record.
type group struct {
	path     string // In the record.
	version  uint8
	rowsHash protocol.Hash // Of the payout file when the group was signed.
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

func (g *group) isPaid() bool {
	return !slices.ContainsFunc(g.attempts, func(a *attempt) bool { return !a.isPaid() })
}

// record holds every attempt of one payer on a network and its predecessors. It is a set of atomically
// replaced files and not a log, because the recovery of a log takes damage for a torn write, and a lost attempt is paid twice.
type record struct {
	filesystem storage.FS
	counts     []GroupCounts
	networks   []protocol.NetworkID
	payer      protocol.Address
	directory  string
	groupCount uint64
	attempts   []*attempt
	changed    map[*group]bool

	newExpiries []*attempt // Those whose expiry file is not yet written.
}

// openRecord reads the groups of each of networks. New groups belong to the last.
func openRecord(filesystem storage.FS, counts []GroupCounts, networks []protocol.NetworkID, payer protocol.Address) (*record, error) {
	r := &record{filesystem: filesystem, counts: counts, networks: networks, payer: payer, changed: make(map[*group]bool)}
	for _, network := range networks {
		r.directory, r.groupCount = network.String(), 0
		if err := r.loadGroups(payer); err != nil {
			return nil, err
		}
		if err := r.visitCountFiles(r.checkGroupCount); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *record) loadGroups(payer protocol.Address) error {
	numbers, err := storage.ListNumberedFiles(r.filesystem, r.directory, groupSuffix)
	if err != nil || len(numbers) == 0 {
		return err
	}
	for range numbers { // A gap in the numbers fails as a missing file.
		name := r.getFileName(r.groupCount)
		if err := r.loadGroup(name, payer); err != nil {
			return fmt.Errorf("record file %s: %w", name, err)
		}
	}
	// A killed run may have renamed a file without syncing, and this run may send its transfers.
	return r.filesystem.SyncDirectory(r.directory)
}

func (r *record) loadGroup(name string, payer protocol.Address) error {
	data, err := storage.ReadFile(r.filesystem, name)
	if err != nil {
		return err
	}
	g := new(group)
	if err := codec.Decode(data, g); err != nil {
		return err
	}
	for _, a := range g.attempts {
		if a.transfer.Payer != payer {
			return fmt.Errorf("%w: the payer is %s, expected %s", errOtherPayer, a.transfer.Payer, payer)
		}
		if len(a.transfer.Payments) != 1 {
			return errors.New("a transfer does not have exactly one payment")
		}
		a.isResumed = true
	}
	r.addGroup(g)
	return nil
}

// createGroup makes g durable. Its transfers may be sent only afterwards.
func (r *record) createGroup(g *group) error {
	r.addGroup(g)
	r.changed[g] = true
	if err := r.flushChanges(); err != nil {
		return err
	}
	return r.visitCountFiles(r.writeGroupCount)
}

func (r *record) addGroup(g *group) {
	for _, a := range g.attempts {
		a.group = g
	}
	g.path, r.attempts = r.getFileName(r.groupCount), append(r.attempts, g.attempts...)
	r.groupCount++
}

func (r *record) markChanged(a *attempt) {
	r.changed[a.group] = true
	if a.status == client.StatusExpired && path.Dir(a.group.path) != r.directory {
		r.newExpiries = append(r.newExpiries, a)
	}
}

func (a *attempt) getExpiryPath() string {
	return path.Join(path.Dir(a.group.path), a.transfer.ID.String()+expirySuffix)
}

// isExpiryStale reports whether the expiry of a may be from the genesis of an unlisted network. A migration from old
// data calls a paid transfer expired, and is then repeated.
func (r *record) isExpiryStale(a *attempt) bool {
	data, err := storage.ReadFile(r.filesystem, a.getExpiryPath())
	isSource := func(network protocol.NetworkID) bool { return err == nil && network.String() == string(data) }
	return !errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(r.networks, isSource)
}

func (r *record) flushChanges() error {
	for ; len(r.newExpiries) > 0; r.newExpiries = r.newExpiries[1:] {
		if err := storage.WriteFile(r.filesystem, r.newExpiries[0].getExpiryPath(), []byte(r.directory)); err != nil {
			return fmt.Errorf("write the record: %w", err)
		}
	}
	for g := range r.changed {
		if err := storage.WriteFile(r.filesystem, g.path, codec.Encode(g)); err != nil {
			return fmt.Errorf("write the record: %w", err)
		}
		delete(r.changed, g)
	}
	return nil
}

func (r *record) getFileName(number uint64) string {
	return path.Join(r.directory, storage.FormatNumberedName(number, groupSuffix))
}
