package ledger

import "github.com/salvora/salvora/protocol"

// These limits decide which blocks are valid, so all validators must agree on them.
const (
	// MaxTransferRate is the transfers per second of block time that a shard admits. A replay entry lives for at
	// most protocol.ExecutionWindow, ReplayGraceTime and a sweep, so the table stays below about 22 million entries.
	MaxTransferRate = 1 << 17
	// MaxTransferBurst is how far a shard may run ahead of MaxTransferRate. It exceeds a pipeline of full
	// blocks, which share one block time while the root stalls.
	MaxTransferBurst = MaxTransferRate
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
