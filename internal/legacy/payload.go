package legacy

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

const (
	groupSize = 8
	// firstPayoutIndex is the index of a block's first payout in a gateway's store.
	firstPayoutIndex = 8192
)

// Prices holds the parameters from which the cost of a transfer follows.
type Prices struct{ Fee, AccountPrice protocol.Amount }

// transferGroup is one leaf of a block's payload tree.
type transferGroup struct {
	transfers []*Transfer
	results   []uint64
	path      merkle.Path
}

func readTransferGroup(r *reader) transferGroup {
	group := transferGroup{readList(r, readTransfer), readList(r, (*reader).readUint), readPath(r)}
	if len(group.transfers) != len(group.results) {
		r.failf("a group has %d transfers and %d results", len(group.transfers), len(group.results))
	}
	return group
}

func (g *transferGroup) encodeFields(c *codec.Codec) {
	codec.PointerList(c, &g.transfers, groupSize)
	codec.UintList(c, &g.results, groupSize)
	g.path.Code(c)
}

func (g *transferGroup) computeLeaf() protocol.Hash {
	data := appendIntegers(appendIntegers(nil, uint64(len(g.results))), g.results...)
	for _, transfer := range g.transfers {
		data = append(append(data, new(transfer.BodyHash())[:]...), transfer.Signature[:]...)
	}
	return crypto.Sum(crypto.DomainTransferGroup, data)
}

func (b *shardBody) getGroup(groupIndex int) *transferGroup {
	start, end := groupIndex*groupSize, min((groupIndex+1)*groupSize, len(b.transfers))
	return &transferGroup{transfers: b.transfers[start:end], results: b.results[start:end]}
}

// buildPayloadTree returns the tree of formats 2 and 3: the body without its transfers, and then each group.
func (b *shardBody) buildPayloadTree() *merkle.Tree {
	leaves := []protocol.Hash{b.remainderHash}
	for groupIndex := 0; groupIndex*groupSize < len(b.transfers); groupIndex++ {
		leaves = append(leaves, b.getGroup(groupIndex).computeLeaf())
	}
	return merkle.NewTree(leaves)
}

func (h *shardHeader) checkPayloadRoot(root protocol.Hash) error {
	if root != h.payloadRoot {
		return fmt.Errorf("%w: the payload at height %d has root %s, expected %s", protocol.ErrInvalidProof, h.height, root, h.payloadRoot)
	}
	return nil
}

func (h *shardHeader) newBlock() *export.Block {
	return &export.Block{Shard: protocol.ShardID(h.shard), Height: protocol.Height(h.height), Timestamp: protocol.Timestamp(h.timestamp), SlotVersion: h.slotVersion}
}

func (p Prices) describeBlock(header *shardHeader, body *shardBody) *export.Block {
	block := header.newBlock()
	p.addGroup(block, 0, transferGroup{transfers: body.transfers, results: body.results}, body.accountCharges)
	addPayouts(block, body.payouts)
	return block
}

// addGroup adds the transfers of group, of which the first has firstIndex in block.
func (p Prices) addGroup(block *export.Block, firstIndex int, group transferGroup, accountCharges []uint64) {
	statuses := map[uint64]receipt.Status{resultCommitted: receipt.StatusCommitted, resultInsufficientFunds: receipt.StatusRejected, resultConflict: receipt.StatusConflict}
	for offset, transfer := range group.transfers {
		first, _ := slices.BinarySearch(accountCharges, uint64(firstIndex+offset))
		end, _ := slices.BinarySearch(accountCharges, uint64(firstIndex+offset+1))
		block.AddEvent(firstIndex+offset, export.Event{
			Transfer: transfer.Describe(), Status: statuses[group.results[offset]],
			Fee: p.Fee * protocol.Amount(len(transfer.Payments)), AccountPrice: p.AccountPrice * protocol.Amount(end-first),
		})
	}
}

func addPayouts(block *export.Block, payouts []protocol.Payment) {
	for index, payout := range payouts {
		block.AddEvent(protocol.FirstPayoutIndex+index, export.Event{Payout: payout})
	}
}
