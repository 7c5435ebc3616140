package rootnode

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// A block that arrives later than both of these shows that the validator has lost contact with its chain.
const (
	minCopyAge    = 8 * time.Second
	minCopyRounds = 32
)

// CopiedChainError stops a validator that has copied a lost chain from a peer. From any block before a fork, both chains verify.
// The caller must move every store aside, because the copy may be the only record of lost payments, and start again.
type CopiedChainError struct {
	Height protocol.RootHeight // Of the copy's head.
	// ExcludedSources is the value for the next Config.
	ExcludedSources []protocol.ValidatorID
}

func (e *CopiedChainError) Error() string {
	return fmt.Sprintf("the root chain up to height %d is a copy of a lost chain", e.Height)
}

// AncestorRequester is ancestry.Service.RequestAncestor. It calls done on Config.Loop.
type AncestorRequester func(header *protocol.RootHeader, height protocol.RootHeight, peer protocol.ValidatorID, done func(protocol.Hash))

// copyOrigin is the head with which a validator has started or lost contact. Until it takes part in its chain again, all later blocks are copies.
type copyOrigin struct {
	epoch  protocol.Epoch
	height protocol.RootHeight
	hash   protocol.Hash
}

// Code implements codec.Value.
func (o *copyOrigin) Code(c *codec.Codec) {
	codec.Uint(c, &o.epoch)
	codec.Uint(c, &o.height)
	o.hash.Code(c)
}

// copyTracker knows which of the stored blocks are only copies, and which peers have sent a lost chain.
//
// A validator leaves its chain only for one that contains origin, and so every block in which it has taken part. The original
// holder of a lost chain therefore keeps it. So does a validator of the live chain, even if reverted clocks make the lost one the newer.
type copyTracker struct {
	loop            host.Host
	store           *store
	origin          *copyOrigin        // Durable in originFile. Nil once the validator takes part.
	contactTime     protocol.Timestamp // When the first block after a loss of contact arrived. Only a later block ends that origin.
	requestAncestor AncestorRequester
	isMovable       bool // Config.IsCopyMovable.
	excluded        []protocol.ValidatorID
}

func newCopyTracker(config *Config, store *store) (*copyTracker, error) {
	t := &copyTracker{
		loop: config.Loop, store: store, origin: new(copyOrigin),
		requestAncestor: config.RequestAncestor, isMovable: config.IsCopyMovable, excluded: config.ExcludedSources,
	}
	data, err := storage.ReadFile(store.fs, originFile)
	if err == nil && codec.Decode(data, diskRecord{t.origin}) == nil {
		return t, nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, storage.ErrCorrupt) {
		return nil, err
	}
	return t, t.saveOrigin()
}

func (t *copyTracker) saveOrigin() error {
	head := t.store.head.state
	t.origin = &copyOrigin{head.Epoch, head.Height, head.BlockHash}
	return storage.WriteFile(t.store.fs, originFile, codec.Encode(diskRecord{t.origin}))
}

// observeArrival must precede the replacement of the head by next. It returns false after Host.Fail.
func (t *copyTracker) observeArrival(next *rootchain.State) bool {
	now := t.loop.Now()
	if t.origin != nil || now.Sub(next.Timestamp) <= max(minCopyAge, minCopyRounds*next.Parameters.RootInterval) {
		return true
	}
	t.contactTime = now
	return checkDisk(t.loop, t.saveOrigin())
}

// confirmChain must follow each sign that the head is the network's.
func (t *copyTracker) confirmChain() error {
	if t.store.transitions.getCount() == t.store.head.state.Epoch {
		t.excluded = nil
	}
	if t.origin == nil {
		return nil
	}
	t.origin = nil
	return errors.Join(t.store.fs.Remove(originFile), t.store.fs.SyncDirectory(path.Dir(originFile)))
}

// isEpochCopied reports whether the validator has trusted the committee of epoch for the blocks that it has copied.
func (t *copyTracker) isEpochCopied(epoch protocol.Epoch) bool {
	return t.origin != nil && epoch >= t.origin.epoch
}

// excludeSource leaves at least half of the registry, because with reverted clocks a faulty peer can have honest ones excluded.
func (t *copyTracker) excludeSource(source *protocol.ValidatorID) {
	if source != nil && !t.isExcluded(*source) {
		t.excluded = bounded.Append(t.excluded, *source, max(len(t.store.head.state.Validators)/2, 1))
	}
}

func (t *copyTracker) isExcluded(peer protocol.ValidatorID) bool {
	// An unregistered peer gets another ID with each connection.
	return slices.Contains(t.excluded, peer) || host.IsUnregistered(peer) && slices.ContainsFunc(t.excluded, host.IsUnregistered)
}

// checkOrigin takes a final header from peer that is newer than the head, and no descendant of it. If it descends from origin,
// the loop fails with a CopiedChainError.
func (t *copyTracker) checkOrigin(header *protocol.RootHeader, peer protocol.ValidatorID) {
	switch origin := t.origin; {
	case origin == nil || !t.isMovable:
	case origin.height == 0:
		t.rejectCopy()
	case origin.height < min(header.Height, t.store.head.state.Height) && t.requestAncestor != nil:
		t.requestAncestor(header, origin.height, peer, func(hash protocol.Hash) {
			if t.origin != nil && hash == origin.hash && t.store.head.state.Timestamp < header.Timestamp {
				t.rejectCopy()
			}
		})
	}
}

func (t *copyTracker) rejectCopy() {
	head := t.store.head.state
	if checkDisk(t.loop, errors.Join(t.store.blocks.Sync(), t.store.transitions.syncLog(head.Epoch))) {
		t.excludeSource(t.store.headSource)
		t.loop.Fail(&CopiedChainError{Height: head.Height, ExcludedSources: t.excluded})
	}
}
