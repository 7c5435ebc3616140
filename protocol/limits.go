package protocol

import "time"

// Limits on the size of a network.
const (
	SlotCount        = 1 << SlotBits
	MaxShards        = 1024
	MaxCommitteeSize = 4096
	MaxValidators    = 65536
	MaxWindowEpochs  = 256
)

// Limits on a transfer.
const (
	MaxPayees        = 256
	MaxReferenceSize = 32
	// ExecutionWindow is the block time after Transfer.AnchorTime in which it may execute. It bounds the replay table (S7).
	ExecutionWindow = 60 * time.Second
)

// Limits on blocks, proofs and messages.
const (
	// MaxBlockPayments bounds the sum of Transfer.GetWeight in a shard block, and so its payees.
	MaxBlockPayments = 8192
	// MaxTransferWeight replaces MaxBlockPayments for a block whose last transfer alone exceeds that, from Version5 on. It
	// holds 12 kB of proofs for each of MaxPayees.
	MaxTransferWeight = MaxBlockPayments * 3 / 2
	// MaxBlockCredits bounds the credits of all deliveries in a shard block.
	MaxBlockCredits = 32768
	// MaxPipelineDepth bounds the non-final blocks of a shard.
	MaxPipelineDepth = 12
	// MaxMessageSize bounds an encoded message, in bytes.
	MaxMessageSize = 8 << 20
	// MaxPayloadSize bounds an encoded ShardBody, so that a block and its envelope fit in a message.
	MaxPayloadSize = 7 << 20
	// MaxRootBodyItems bounds each list of a RootBody.
	MaxRootBodyItems = 2 * MaxShards * MaxPipelineDepth
	// MaxProofDescendants bounds RootProof.Descendants.
	MaxProofDescendants = 16384
)
