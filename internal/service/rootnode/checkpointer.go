package rootnode

import (
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// maxReplaySize is the size of the blocks after which a snapshot is saved. It bounds the replay at a restart,
// for which a halted root's head poll waits, and twice that size bounds the block log, however long an epoch is.
const maxReplaySize = 4 << 20

// checkpointer saves states off the root loop, and then prunes the blocks that recovery no longer needs.
type checkpointer struct {
	loop  host.Host
	store *store

	savedEpoch  protocol.Epoch
	savedHeight protocol.RootHeight
	saveTime    time.Duration // When the scheduled save is due.
	isScheduled bool
	isSaving    bool

	mutex sync.Mutex // Serializes writes, and guards fileHeights.
	// fileHeights holds the height of the newest state that this process wrote to each file.
	fileHeights map[string]protocol.RootHeight
}

func newCheckpointer(loop host.Host, store *store) *checkpointer {
	return &checkpointer{
		loop: loop, store: store, savedEpoch: store.recoveredEpoch, savedHeight: store.recoveredHeight,
		fileHeights: map[string]protocol.RootHeight{},
	}
}

// observeHead schedules a save if one is due. The random delay keeps the validators from all writing at once.
func (c *checkpointer) observeHead() {
	newest := c.store.snapshot.state
	if !c.isScheduled && newest.Height != c.savedHeight && (newest.Epoch != c.savedEpoch || c.store.replaySize >= maxReplaySize) {
		maxDelay := min(newest.Parameters.EpochDuration, newest.Parameters.ShortEpochDuration) / 2
		c.isScheduled, c.saveTime = true, c.loop.Elapsed()+time.Duration(c.loop.Random().Int64N(int64(maxDelay)))
	}
	c.saveIfDue()
}

// saveIfDue runs after each block, and in the node's tick.
func (c *checkpointer) saveIfDue() {
	if !c.isScheduled || c.isSaving || c.loop.Elapsed() < c.saveTime {
		return
	}
	c.isSaving = true
	write, finish := c.prepareSave()
	c.loop.RunBackground(write, func() {
		c.isScheduled, c.isSaving = false, false
		if checkDisk(c.loop, finish()) {
			c.observeHead()
		}
	})
}

// saveNow makes the store's newest states durable.
func (c *checkpointer) saveNow() error {
	write, finish := c.prepareSave()
	write()
	return finish()
}

// prepareSave captures the store's newest states. write may run off the loop. finish keeps the blocks since
// the previous save, for peers that lag.
func (c *checkpointer) prepareSave() (write func(), finish func() error) {
	openings, snapshot := c.store.listOpenings(), c.store.snapshot
	c.store.replaySize = 0
	hasStall := hasStalledShard(c.store.head.state)
	var err error
	return func() { err = c.writeStates(openings, snapshot, hasStall) }, func() error {
		if err != nil {
			return err
		}
		previousHeight := c.savedHeight
		c.savedEpoch, c.savedHeight = max(c.savedEpoch, snapshot.state.Epoch), max(c.savedHeight, snapshot.state.Height)
		return c.store.pruneBlocks(previousHeight)
	}
}

func (c *checkpointer) writeStates(openings []finalState, snapshot finalState, hasStall bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.store.transitions.syncLog(snapshot.state.Epoch); err != nil {
		return fmt.Errorf("sync %s: %w", transitionDirectory, err)
	}
	if err := c.updateStallFile(openings, hasStall); err != nil {
		return err
	}
	if err := c.writeFile(checkpointFile, openings); err != nil || snapshot.block.Proof.Header.Kind == protocol.RootClosing {
		return err
	}
	return c.writeFile(snapshotFile, []finalState{snapshot})
}

// updateStallFile keeps the openings of the first save with a stalled shard until a save has none. Epochs continue without that
// shard. If its last blocks are lost, only a state from before them can be exported.
func (c *checkpointer) updateStallFile(openings []finalState, hasStall bool) error {
	names, err := c.store.fs.List(path.Dir(stallFile))
	switch exists := slices.Contains(names, path.Base(stallFile)); {
	case err != nil || exists == hasStall:
		return err
	case hasStall:
		return c.writeFile(stallFile, openings)
	}
	delete(c.fileHeights, stallFile)
	return c.store.fs.Remove(stallFile)
}

func hasStalledShard(state *rootchain.State) bool {
	return slices.ContainsFunc(state.ListOpenShards(), func(record *rootchain.ShardRecord) bool { return state.IsStalled(record.Head.Shard) })
}

func (c *checkpointer) writeFile(name string, states []finalState) error {
	if len(states) == 0 || states[len(states)-1].state.Height <= c.fileHeights[name] {
		return nil
	}
	encodeState := func(index int) []byte { return codec.Encode(diskRecord{states[index].encodeCheckpoint()}) }
	if err := storage.WriteChunkFile(c.store.fs, name, len(states), encodeState); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	c.fileHeights[name] = states[len(states)-1].state.Height
	return c.store.fs.Remove(name + storage.DamagedSuffix)
}
