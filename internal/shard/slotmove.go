package shard

import (
	"errors"
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/protocol"
)

// maxFrozenPayments bounds the sum of payees of the transfers in a frozenQueue.
const maxFrozenPayments = 2 * protocol.MaxBlockPayments

// SlotPush carries the slots of a drained move to the leader of Destination.
type SlotPush struct {
	Destination protocol.ShardID
	Copy        *protocol.SlotCopy
}

// Kind implements host.Message.
func (*SlotPush) Kind() host.Kind { return KindSlotPush }

// Code implements codec.Value.
func (p *SlotPush) Code(c *codec.Codec) {
	codec.Uint(c, &p.Destination)
	codec.Required(c, &p.Copy)
}

// slotExporter sends the slots that leave a shard. At each root height, another of the shard's relays
// sends each drained move, so a faulty relay costs one root block and the destination needs no request.
type slotExporter struct{ sentHeight protocol.RootHeight }

func (x *slotExporter) pushSlots(env *environment, final *ledger.State) {
	root := env.root
	if final == nil || x.sentHeight == root.Height {
		return
	}
	header := final.Header()
	for index, move := range root.Slots.Moves {
		if move.Source != header.Shard || !slices.Contains(move.SourceRoots, header.StateRoot) {
			continue
		}
		x.sentHeight = root.Height
		tree := newRelayTree(root, &root.Shards[move.Source].Term)
		if tree.order[(1+(int(root.Height)+index)%tree.fanout)%len(tree.order)] != env.self {
			continue
		}
		if slotCopy, fits := final.CopySlots(&move); fits {
			env.Loop.Send(&SlotPush{Destination: move.Destination, Copy: slotCopy}, listLeaders(root.Shards[move.Destination])...)
		}
	}
}

// slotImporter holds a leader's verified copy of the slots that enter its shard.
type slotImporter struct {
	*environment
	shard    protocol.ShardID
	slotCopy *protocol.SlotCopy
}

func (i *slotImporter) addCopy(slotCopy *protocol.SlotCopy) error {
	if i.getCopy() != nil {
		return nil
	}
	err := ledger.VerifySlotCopy(i.root.Slots.FindMove(i.shard), slotCopy)
	if errors.Is(err, ledger.ErrUnknownSlotCopy) {
		return errEarly
	}
	if err == nil {
		i.slotCopy = slotCopy
	}
	return err
}

// getCopy returns nil once the copy's move has ended.
func (i *slotImporter) getCopy() *protocol.SlotCopy {
	if move := i.root.Slots.FindMove(i.shard); i.slotCopy != nil && (move == nil || move.StartHeight != i.slotCopy.StartHeight) {
		i.slotCopy = nil
	}
	return i.slotCopy
}

// isBlockNeeded reports whether a move waits for the block after previous: to acknowledge the freeze, to
// import the slots or to apply their new owner.
func (i *slotImporter) isBlockNeeded(previous *protocol.ShardHeader) bool {
	slots, slotCopy := &i.root.Slots, i.getCopy()
	return len(slots.Moves) > 0 && previous.RootHeight < slots.Moves[0].StartHeight ||
		slotCopy != nil && previous.Slots.LastImport < slotCopy.StartHeight ||
		previous.Slots.Version < slots.Version
}

// frozenQueue holds the transfers that a leader left out because of a slot move. It drops the excess,
// which the forwarders resend.
type frozenQueue struct {
	transfers    []*protocol.Transfer
	paymentCount int
}

func (q *frozenQueue) addExclusions(exclusions []ledger.Exclusion) {
	for _, exclusion := range exclusions {
		if errors.Is(exclusion.Err, ledger.ErrSlotFrozen) {
			q.addTransfer(exclusion.Transfer)
		}
	}
}

func (q *frozenQueue) addTransfer(transfer *protocol.Transfer) {
	if count := q.paymentCount + len(transfer.Payments); count <= maxFrozenPayments {
		q.transfers, q.paymentCount = append(q.transfers, transfer), count
	}
}

// takeUnfrozen removes and returns the transfers that no move of slots holds.
func (q *frozenQueue) takeUnfrozen(slots *protocol.SlotMap) (unfrozen []*protocol.Transfer) {
	transfers := q.transfers
	*q = frozenQueue{}
	for _, transfer := range transfers {
		if ledger.CheckFrozen(slots, transfer) == nil {
			unfrozen = append(unfrozen, transfer)
		} else {
			q.addTransfer(transfer)
		}
	}
	return unfrozen
}
