package protocol

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

const (
	// CheckpointLogSize is the ShardHeader.LogSize after which the next block is a checkpoint.
	CheckpointLogSize = 64 << 20
	// MinLoggedBlockSize is what an empty block adds to ShardHeader.LogSize, for its fixed cost in a replay.
	MinLoggedBlockSize = 4 << 10
)

// ShardHeader commits to a shard block's body and to the state after it.
type ShardHeader struct {
	Network       NetworkID
	Shard         ShardID
	Epoch         Epoch
	Term          TermNumber
	Height        Height
	Parent        Hash
	RootHeight    RootHeight // The final root block that the block executed against.
	RootID        RootID     // Of that block, so that no other chain can record this header (S3).
	Timestamp     Timestamp  // Block time: the timestamp of the root block at RootHeight.
	Closing       bool       // Marks the last block of its term.
	PayloadRoot   Hash       // ShardBody.Hash.
	PayloadSize   uint32     // The length of the encoded body.
	TransferCount uint32
	OutcomeRoot   Hash       // The list tree of Outcome.Hash, in transfer order.
	StateRoot     Hash       // Commits to the slots that the shard owns.
	OutboxRoot    Hash       // The list tree of the stream digests, by destination.
	ClaimsHash    Hash       // HashClaims of ShardBody.ListClaims.
	Fees          Amount     // Paid to the treasury since genesis.
	TransferBurst uint32     // Transfers beyond the rate limit of a shard, as of this block.
	LogSize       uint32     // See ComputeLogSize.
	Sent          []Position // Credits appended since genesis, by destination; 0 at index Shard.
	Cursors       []Position // Credits applied since genesis, by source; 0 at index Shard.
	Treasury      TreasuryFlow
	Slots         SlotReport
	// Rules are those of the root state at RootHeight, and NextRules those that it has scheduled, if any. So a block replays
	// without a root state, and each proof of a header tells a client the prices.
	Rules, NextRules RuleSet
	Load             ShardLoad
	Incarnation      RootID // Of the root state at RootHeight.
}

// Code implements codec.Value.
func (h *ShardHeader) Code(c *codec.Codec) {
	h.Network.Code(c)
	codec.Uint(c, &h.Shard)
	h.codeFields(differenceCoder{c, true}, &ShardHeader{})
}

// codeFields codes the fields after Shard. A difference also omits Parent and RootID.
func (h *ShardHeader) codeFields(d differenceCoder, parent *ShardHeader) {
	c := d.Codec
	codeCounter(d, &h.Epoch, parent.Epoch)
	codeCounter(d, &h.Term, parent.Term)
	codeCounter(d, &h.Height, parent.Height)
	if d.isPlain {
		h.Parent.Code(c)
	}
	codeCounter(d, &h.RootHeight, parent.RootHeight)
	if d.isPlain {
		h.RootID.Code(c)
	}
	codeCounter(d, &h.Timestamp, parent.Timestamp)
	c.Bool(&h.Closing)
	codeIfChanged(d, &h.PayloadRoot, &parent.PayloadRoot)
	codec.Uint(c, &h.PayloadSize)
	codec.Uint(c, &h.TransferCount)
	codeIfChanged(d, &h.OutcomeRoot, &parent.OutcomeRoot)
	codeIfChanged(d, &h.StateRoot, &parent.StateRoot)
	codeIfChanged(d, &h.OutboxRoot, &parent.OutboxRoot)
	codeIfChanged(d, &h.ClaimsHash, &parent.ClaimsHash)
	codeCounter(d, &h.Fees, parent.Fees)
	codec.Uint(c, &h.TransferBurst)
	codec.Uint(c, &h.LogSize)
	d.codePositions(&h.Sent, parent.Sent)
	d.codePositions(&h.Cursors, parent.Cursors)
	h.Treasury.Code(c)
	h.Slots.Code(c)
	codeIfChanged(d, &h.Rules, &parent.Rules)
	codeIfChanged(d, &h.NextRules, &parent.NextRules)
	h.Load.Code(c)
	codeIfChanged(d, &h.Incarnation, &parent.Incarnation)
}

// Hash returns the block hash.
func (h *ShardHeader) Hash() Hash { return crypto.SumEncoding(crypto.DomainShardHeader, h.Code) }

// Reference returns what proposals and votes for the block sign.
func (h *ShardHeader) Reference() BlockReference {
	return BlockReference{Shard: h.Shard, Epoch: h.Epoch, Term: h.Term, Height: h.Height, Hash: h.Hash(), Origin: Origin{h.Parent, h.Timestamp, h.Incarnation}}
}

// IsCheckpoint reports whether members keep a snapshot of the state after header: at the first block of each
// epoch, and once LogSize has reached CheckpointLogSize. parent may be nil at height 0.
func IsCheckpoint(parent, header *ShardHeader) bool {
	return header.Height == 0 || header.Epoch != parent.Epoch || parent.LogSize >= CheckpointLogSize
}

// ComputeLogSize returns header.LogSize: the bytes of the blocks from the latest checkpoint through header. Payloads count
// less if the parent state's records have over twice CheckpointLogSize bytes, so that snapshots take at most twice the
// writes of the log.
func ComputeLogSize(parent, header *ShardHeader, stateSize int) uint32 {
	size := MinLoggedBlockSize + uint32(uint64(header.PayloadSize)*CheckpointLogSize/uint64(max(stateSize/2, CheckpointLogSize)))
	if IsCheckpoint(parent, header) {
		return size
	}
	return parent.LogSize + size
}

// BlockReference identifies a shard block. Two signed references show a conflict without the headers.
type BlockReference struct {
	Shard  ShardID
	Epoch  Epoch
	Term   TermNumber
	Height Height
	Hash   Hash
	Origin Origin
}

// Code implements codec.Value.
func (r *BlockReference) Code(c *codec.Codec) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.Term)
	codec.Uint(c, &r.Height)
	r.Hash.Code(c)
	r.Origin.Code(c)
}

// GetPosition returns r without its hash and origin. One process signs one block for each position.
func (r BlockReference) GetPosition() BlockReference {
	r.Hash, r.Origin = Hash{}, Origin{}
	return r
}

// ConflictsWith reports whether no honest validator signs both r and other in valid incarnations.
func (r BlockReference) ConflictsWith(other BlockReference) bool {
	return r.GetPosition() == other.GetPosition() && r.Hash != other.Hash && r.Origin.isConcurrentWith(other.Origin)
}

// Delivery is a run of credit batches from one stream, with its proof (S9). A stream is a hash chain
// of its batches, so any later header of the source proves a batch.
type Delivery struct {
	Source       ShardID
	Height       Height      // The source header that the delivery is proved against.
	Start        Position    // The position of the first credit.
	Batches      [][]Payment // One for each source block that credited the destination.
	LaterBatches []Hash      // The hashes of the batches that follow, up to Height.
	Path         merkle.Path // From the stream digest at Height to OutboxRoot.
}

// Code implements codec.Value.
func (d *Delivery) Code(c *codec.Codec) {
	codec.Uint(c, &d.Source)
	codec.Uint(c, &d.Height)
	codec.Uint(c, &d.Start)
	codec.ListFunc(c, &d.Batches, MaxBlockCredits, func(c *codec.Codec, batch *[]Payment) {
		if codec.List(c, batch, MaxBlockPayments); len(*batch) == 0 { // It would take 24 times its encoding in memory.
			c.Failf("a batch is empty, expected at least 1 credit")
		}
	})
	codec.List(c, &d.LaterBatches, MaxPayloadSize/crypto.HashSize)
	d.Path.Code(c)
}

// End returns the position after the last credit.
func (d *Delivery) End() Position {
	end := d.Start
	for _, batch := range d.Batches {
		end += Position(len(batch))
	}
	return end
}

// ShardBody is the input of a shard block. With the parent state, it determines the next state.
type ShardBody struct {
	Resolutions  []InboxResolution // By source; empty if the root state at RootHeight decides no staged batch.
	Deliveries   []*Delivery
	Staged       []*StagedDelivery
	Transfers    []*Transfer
	Debits       []Debit      // One for each transfer.
	Acknowledged []Position   // Each destination's final cursor at RootHeight, which prunes the outbox (S9).
	Payouts      []Payment    // From the treasury: those that the root chain has queued at RootHeight.
	SlotChanges  []SlotChange // Those that the root chain has made since the parent's RootHeight.
	SlotExports  []SlotExport // Of the moves from the shard that are frozen at RootHeight.
	SlotImport   *SlotImport  // May be nil.
	// BlocksCaptures is set if the shard has holds, and its queue, a busy destination, a frozen slot or a recent move could exclude a capture.
	BlocksCaptures bool
	WitnessHash    *Hash // HashWitnesses of Transfers; nil if none has a PayeeProof.
}

// Code implements codec.Value.
func (b *ShardBody) Code(c *codec.Codec) {
	codec.List(c, &b.Resolutions, MaxShards)
	codec.PointerList(c, &b.Deliveries, MaxBlockCredits)
	codec.PointerList(c, &b.Staged, MaxBlockCredits)
	codeBlockTransfers(c, &b.Transfers)
	codec.List(c, &b.Debits, MaxBlockPayments)
	codec.UintList(c, &b.Acknowledged, MaxShards)
	codec.List(c, &b.Payouts, MaxBlockPayouts)
	codec.List(c, &b.SlotChanges, MaxShards)
	codec.List(c, &b.SlotExports, MaxConcurrentMoves)
	codec.Optional(c, &b.SlotImport)
	c.Bool(&b.BlocksCaptures)
	if codec.Optional(c, &b.WitnessHash); b.WitnessHash != nil {
		CodeWitnesses(c, b.Transfers, PartProofs)
	}
}

// ShardBlock is a block of one shard's chain.
type ShardBlock struct {
	Header ShardHeader
	Body   ShardBody
}

// Code implements codec.Value.
func (b *ShardBlock) Code(c *codec.Codec) {
	b.Header.Code(c)
	b.Body.Code(c)
}
