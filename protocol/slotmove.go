package protocol

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
)

// Limits on slot moves. The comment of package rootchain describes the protocol.
const (
	// MaxMoveSlots bounds the slots of one move.
	MaxMoveSlots = 256
	// MaxConcurrentMoves bounds the moves in progress, and so the SlotChanges of one block.
	MaxConcurrentMoves = 4
	// MaxMoveSize bounds the records of one move, in bytes. A slot has that size with about 550 million accounts in all.
	MaxMoveSize = 6 << 20
	// MaxImportSize bounds the records of a SlotImport, in bytes.
	MaxImportSize = 64 << 10
	// LoadReportPeriod is the number of blocks between two measurements of one slot's load.
	LoadReportPeriod = 1 << ReplayPartitionBits
	// MaxSlotLoads bounds SlotReport.Loads.
	MaxSlotLoads = 8
)

// SlotVersion counts the SlotChanges since genesis. Two states with one version have one SlotTable.
type SlotVersion uint64

// SlotReport is the part of a ShardHeader that concerns slot moves.
type SlotReport struct {
	Version SlotVersion // Of the root state at the block's RootHeight.
	Import  ImportReport
	Exports []ExportReport // One for each of the body's SlotExports.
	Loads   []SlotLoad     // The highest among the slots that this block measured, in descending order.
	// SizeKiB covers the records of all slots.
	SizeKiB uint64
	// InactiveCount is that of the SlotMap at the block's RootHeight.
	InactiveCount int
}

// Code implements codec.Value.
func (r *SlotReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.Version)
	r.Import.Code(c)
	codec.List(c, &r.Exports, MaxConcurrentMoves)
	codec.List(c, &r.Loads, MaxSlotLoads)
	codec.Uint(c, &r.SizeKiB)
	codec.Enum(c, &r.InactiveCount, MaxShards-1)
}

// ImportStage is a destination's progress in one move.
type ImportStage uint8

// The stages of an import.
const (
	ImportPartial ImportStage = iota
	ImportStaged              // The destination has a recent copy, so the root can freeze the slots.
	ImportSealed              // The destination claims to have the final records, and imports no more.
)

// ImportReport describes a shard's latest SlotImport.
type ImportReport struct {
	StartHeight RootHeight
	Stage       ImportStage
	Digest      Hash // Of the slots' records; zero before ImportSealed.
}

// Code implements codec.Value.
func (r *ImportReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.StartHeight)
	codec.Enum(c, &r.Stage, ImportSealed)
	if r.Stage == ImportSealed {
		r.Digest.Code(c)
	}
}

// ExportReport is the digest of the records of the frozen slots that move to Destination.
type ExportReport struct {
	Destination ShardID
	Digest      Hash
}

// Code implements codec.Value.
func (r *ExportReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.Destination)
	r.Digest.Code(c)
}

// SlotLoad is the committed load of one slot.
type SlotLoad struct {
	Slot          Slot
	TransferCount uint32 // From the slot's payers, in the last LoadReportPeriod blocks.
	SizeKiB       uint32 // Of the slot's records, rounded up.
}

// Code implements codec.Value.
func (l *SlotLoad) Code(c *codec.Codec) {
	l.Slot.Code(c)
	codec.Uint(c, &l.TransferCount)
	codec.Uint(c, &l.SizeKiB)
}

// Code implements codec.Value.
func (s *Slot) Code(c *codec.Codec) { codec.Enum(c, s, SlotCount-1) }

// SlotMove is a move in progress.
type SlotMove struct {
	Source, Destination ShardID
	Slots               []Slot     // Ascending.
	StartHeight         RootHeight // Of the first root state with the move.
	// FreezeHeight is 0 until the destination has staged a copy. From that root height on, no block holds a
	// transfer whose payer or payee is in Slots (S17).
	FreezeHeight RootHeight
	// Inbound and Outbound are, by peer, the credits that blocks below FreezeHeight sent to and from Source.
	Inbound, Outbound []Position
	// IsFenced is set once every shard's head has reached FreezeHeight. Inbound and Outbound are then constant.
	IsFenced bool
}

// Code implements codec.Value.
func (m *SlotMove) Code(c *codec.Codec) {
	codec.Uint(c, &m.Source)
	codec.Uint(c, &m.Destination)
	codec.List(c, &m.Slots, MaxMoveSlots)
	codec.Uint(c, &m.StartHeight)
	codec.Uint(c, &m.FreezeHeight)
	codec.UintList(c, &m.Inbound, MaxShards)
	codec.UintList(c, &m.Outbound, MaxShards)
	c.Bool(&m.IsFenced)
}

// IsFrozen reports whether the move has reached its FreezeHeight.
func (m *SlotMove) IsFrozen() bool { return m.FreezeHeight > 0 }

// HasSlot reports whether Slots holds slot.
func (m *SlotMove) HasSlot(slot Slot) bool {
	_, isFound := slices.BinarySearch(m.Slots, slot)
	return isFound
}

// IsCompleteAfter reports whether the slots have their final records after a block of Source.
func (m *SlotMove) IsCompleteAfter(source *ShardHeader) bool {
	return m.IsFenced && source.RootHeight >= m.FreezeHeight &&
		slices.EqualFunc(source.Cursors, m.Inbound, func(cursor, sent Position) bool { return cursor >= sent })
}

// GetImportStage returns the progress of the move after a block of Destination.
func (m *SlotMove) GetImportStage(destination *ShardHeader) ImportStage {
	if destination.Slots.Import.StartHeight != m.StartHeight {
		return ImportPartial
	}
	return destination.Slots.Import.Stage
}

// SlotChange ends a move. Every shard but Owner deletes its records of the slots. The first block after an inactive
// one instead has a SlotChange with all slots of each owner.
type SlotChange struct {
	Slots       []Slot
	Destination ShardID // Of the move.
	Owner       ShardID // Destination, or the source if the move was aborted.
}

// Code implements codec.Value.
func (s *SlotChange) Code(c *codec.Codec) {
	codec.List(c, &s.Slots, SlotCount)
	codec.Uint(c, &s.Destination)
	codec.Uint(c, &s.Owner)
}

// SlotExport names the frozen slots of a move from the block's shard.
type SlotExport struct {
	Slots       []Slot
	Destination ShardID
}

// Code implements codec.Value.
func (e *SlotExport) Code(c *codec.Codec) {
	codec.List(c, &e.Slots, MaxMoveSlots)
	codec.Uint(c, &e.Destination)
}

// SlotImport holds some records of the slots that move to the block's shard.
type SlotImport struct {
	StartHeight RootHeight // Of the move.
	Stage       ImportStage
	Slots       []Slot
	Records     [SlotTableCount][]byte // Concatenated in key order.
}

// Code implements codec.Value.
func (i *SlotImport) Code(c *codec.Codec) {
	codec.Uint(c, &i.StartHeight)
	codec.Enum(c, &i.Stage, ImportSealed)
	codec.List(c, &i.Slots, MaxMoveSlots)
	for table := range i.Records {
		c.Bytes(&i.Records[table], MaxImportSize)
	}
}

// GetSize returns the bytes of all Records.
func (i *SlotImport) GetSize() (size int) {
	for _, records := range i.Records {
		size += len(records)
	}
	return size
}

// SlotMap is the ownership of slots at one root height. It is immutable.
type SlotMap struct {
	*SlotTable
	Version SlotVersion
	Changes []SlotChange // The latest ones, up to Version. Every shard's head has applied the earlier ones.
	Moves   []SlotMove   // At most one for each destination.
	// InactiveCount is the number of inactive shards.
	InactiveCount int
}

// GetChanges returns the changes that a state with version has yet to apply, as far as they are retained.
func (m *SlotMap) GetChanges(version SlotVersion) []SlotChange {
	count := min(m.Version-min(version, m.Version), SlotVersion(len(m.Changes)))
	return m.Changes[len(m.Changes)-int(count):]
}

// FindMove returns the move to destination, or nil.
func (m *SlotMap) FindMove(destination ShardID) *SlotMove {
	for index := range m.Moves {
		if m.Moves[index].Destination == destination {
			return &m.Moves[index]
		}
	}
	return nil
}

// IsFrozen reports whether a move has frozen slot.
func (m *SlotMap) IsFrozen(slot Slot) bool {
	return slices.ContainsFunc(m.Moves, func(move SlotMove) bool { return move.IsFrozen() && move.HasSlot(slot) })
}

// IsMoving reports whether slot is part of a move.
func (m *SlotMap) IsMoving(slot Slot) bool {
	return slices.ContainsFunc(m.Moves, func(move SlotMove) bool { return move.HasSlot(slot) })
}

// GetFreezeHeight returns the highest FreezeHeight of Moves, which is 0 if no slot is frozen.
func (m *SlotMap) GetFreezeHeight() (height RootHeight) {
	for index := range m.Moves {
		height = max(height, m.Moves[index].FreezeHeight)
	}
	return height
}

// ApplyChange returns a copy of the table in which change.Owner has change.Slots.
func (t *SlotTable) ApplyChange(change SlotChange) *SlotTable {
	changed := *t
	for _, slot := range change.Slots {
		changed[slot] = change.Owner
	}
	return &changed
}
