package ledger

import "github.com/salvora/salvora/protocol"

// These limits decide which blocks are valid, so all validators must agree on them.
const (
	// MaxReplayEntries is the size of the replay table at which a shard admits no transfer. It is
	// compared with the parent state, so one block's entries may exceed it.
	MaxReplayEntries = 1 << 22
	// MaxSlotReplayEntries is the same limit for one slot. It keeps one payer from filling the table.
	MaxSlotReplayEntries = MaxReplayEntries / 4
	// MaxOutboxCredits bounds the unacknowledged credits of one stream, so that its snapshot chunk
	// fits in protocol.MaxMessageSize.
	MaxOutboxCredits = 16 * protocol.MaxBlockPayments
	// MaxOutboxBatches bounds the unacknowledged batches of one stream, so that the proof of the
	// oldest one always decodes and fits in a block.
	MaxOutboxBatches = 4096
	// MaxBlockLaterBatches bounds the sum of Delivery.LaterBatches in a block.
	MaxBlockLaterBatches = 8 * MaxOutboxBatches
	// MaxBlockDeliveries bounds the deliveries in a block. A body that reaches every block limit at once
	// still fits in protocol.MaxPayloadSize.
	MaxBlockDeliveries = 2 * protocol.MaxShards
)

// replayLimits holds MaxReplayEntries and MaxSlotReplayEntries in a State, where tests can lower them.
type replayLimits struct {
	tableEntries int
	slotEntries  int
}
