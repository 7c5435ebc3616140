package protocol

import (
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/trie"
)

// Limits on slot moves. docs/slot-moves.md describes the protocol.
const (
	// MaxMoveSlots bounds the slots of one move.
	MaxMoveSlots = 32
	// MaxConcurrentMoves bounds the moves in progress, and so the SlotChanges of one block.
	MaxConcurrentMoves = 4
	// MaxSlotCopySize bounds the records of a SlotCopy, in bytes.
	MaxSlotCopySize = 1 << 20
	// MaxSourceRoots bounds SlotMove.SourceRoots.
	MaxSourceRoots = 2 * MaxPipelineDepth
	// LoadReportPeriod is the number of blocks between two measurements of one slot's load.
	LoadReportPeriod = 16
	// MaxSlotLoads bounds SlotReport.Loads.
	MaxSlotLoads = 8
)

// SlotVersion counts the SlotChanges since genesis. Two states with one version have one SlotTable.
type SlotVersion uint64

// SlotReport is the part of a ShardHeader that concerns slot moves.
type SlotReport struct {
	Version    SlotVersion // Of the root state at the block's RootHeight.
	LastImport RootHeight  // SlotMove.StartHeight of the latest SlotCopy that the shard has imported.
	Loads      []SlotLoad  // The highest among the slots that this block measured, in descending order.
}

// Code implements codec.Value.
func (r *SlotReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.Version)
	codec.Uint(c, &r.LastImport)
	codec.List(c, &r.Loads, MaxSlotLoads)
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

// SlotMove is a move in progress. Its slots are frozen: a block that executes against a root state with
// the move holds no transfer whose payer or payee is in one of them (S17).
type SlotMove struct {
	Source, Destination ShardID
	Slots               []Slot
	StartHeight         RootHeight // Of the first root state with the move.
	// SourceRoots is empty until the streams to and from Source are drained. It then holds the state
	// roots of Source's latest final headers, any of which proves a SlotCopy.
	SourceRoots []Hash
}

// Code implements codec.Value.
func (m *SlotMove) Code(c *codec.Codec) {
	codec.Uint(c, &m.Source)
	codec.Uint(c, &m.Destination)
	codec.List(c, &m.Slots, MaxMoveSlots)
	codec.Uint(c, &m.StartHeight)
	codec.List(c, &m.SourceRoots, MaxSourceRoots)
}

// IsDrained reports whether the balances of the slots are complete in Source, so that they can be copied.
func (m *SlotMove) IsDrained() bool { return len(m.SourceRoots) > 0 }

// SlotChange ends a drained move. Owner is its destination, or its source if the move was aborted. Every
// other shard deletes its records of the slots.
type SlotChange struct {
	Slots []Slot
	Owner ShardID
}

// Code implements codec.Value.
func (s *SlotChange) Code(c *codec.Codec) {
	codec.List(c, &s.Slots, MaxMoveSlots)
	codec.Uint(c, &s.Owner)
}

// SlotCopy is the state of a move's slots in a final block of its source.
type SlotCopy struct {
	StartHeight RootHeight // Of the move.
	Summary     StateSummary
	Slots       []Slot
	Proofs      []trie.Proof // Of all records of each table, for each of Slots.
}

// Code implements codec.Value.
func (s *SlotCopy) Code(c *codec.Codec) {
	codec.Uint(c, &s.StartHeight)
	s.Summary.Code(c)
	codec.List(c, &s.Slots, MaxMoveSlots)
	codec.List(c, &s.Proofs, MaxMoveSlots*int(TableCount))
}

// SlotMap is the ownership of slots at one root height. It is immutable.
type SlotMap struct {
	*SlotTable
	Version SlotVersion
	Changes []SlotChange // The latest ones, up to Version. Every shard's head has applied the earlier ones.
	Moves   []SlotMove   // At most one for each destination.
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

// IsFrozen reports whether a move in progress holds slot.
func (m *SlotMap) IsFrozen(slot Slot) bool {
	return slices.ContainsFunc(m.Moves, func(move SlotMove) bool { return slices.Contains(move.Slots, slot) })
}

// ApplyChange returns a copy of the table in which change.Owner has change.Slots.
func (t *SlotTable) ApplyChange(change SlotChange) *SlotTable {
	changed := *t
	for _, slot := range change.Slots {
		changed[slot] = change.Owner
	}
	return &changed
}
