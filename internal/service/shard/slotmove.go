package shard

import (
	"errors"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const (
	// copyPeriod is the number of root blocks between two copies of a move that is not yet fenced.
	copyPeriod = 4
	// fullCopyPeriod is the number of copies from one complete copy to the next. The others may hold only changes.
	fullCopyPeriod = 4
)

// SlotPush carries the slots of a move to the leader of Destination.
type SlotPush struct {
	Destination protocol.ShardID
	StartHeight protocol.RootHeight
	Copy        *ledger.SlotCopy
	Signature   [64]byte // Of the proposal of Copy.Header; zero if that block is final.
}

// Kind implements host.Message.
func (*SlotPush) Kind() host.Kind { return KindSlotPush }

// Code implements codec.Value.
func (p *SlotPush) Code(c *codec.Codec) {
	codec.Uint(c, &p.Destination)
	codec.Uint(c, &p.StartHeight)
	codec.Required(c, &p.Copy)
	c.Fixed(p.Signature[:])
}

// slotExporter sends the slots that leave a shard. The shard's relays take turns, so a faulty one costs
// one copy, and the destination needs no request.
type slotExporter struct {
	sentHeights [protocol.MaxConcurrentMoves]protocol.RootHeight // By index in SlotMap.Moves.
}

func (x *slotExporter) pushSlots(p *pipeline) {
	root := p.root
	for index, move := range root.Slots.Moves {
		if move.Source != p.shard || x.sentHeights[index] == root.Height || !isCopySender(p.environment, &move) {
			continue
		}
		push := &SlotPush{Destination: move.Destination, StartHeight: move.StartHeight}
		var state *ledger.State
		if state, push.Signature = selectCopiedState(p, &move); state == nil {
			continue
		}
		x.sentHeights[index] = root.Height
		copySlots, fits := state.CopySlotChanges, false
		if turn, _ := getCopyTurn(root, &move); turn%fullCopyPeriod == 0 {
			copySlots = state.CopySlots
		}
		if push.Copy, fits = copySlots(move.Slots); fits {
			p.Loop.Send(push, p.listLeaders(move.Destination)...)
		}
	}
}

// getCopyTurn numbers the copies of move, and reports whether one is due at the height of root.
func getCopyTurn(root *rootchain.State, move *protocol.SlotMove) (turn int, isDue bool) {
	if turn = int(root.Height - move.StartHeight); move.IsFenced {
		return turn, true
	}
	return turn / copyPeriod, turn%copyPeriod == 0
}

// isCopySender reports whether it is this validator's turn at the current root height.
func isCopySender(env *environment, move *protocol.SlotMove) bool {
	turn, isDue := getCopyTurn(env.root, move)
	if !isDue {
		return false
	}
	term := &env.root.Shards[move.Source].Term
	relays := schedule.SelectCandidates(env.root, term.Committee)
	if len(relays) > 1 { // A copy would delay the leader's blocks, and it can send only final states.
		relays = slices.DeleteFunc(relays, func(id protocol.ValidatorID) bool { return id == term.Leader })
	}
	return relays[(turn+int(move.Destination))%len(relays)] == env.self
}

// selectCopiedState returns the final state or, once move is fenced, any state with the slots' final records,
// or nil. Not waiting for that block's finality shortens the freeze by a third. Nothing non-final takes effect
// (S4): the root compares the digests of final headers.
func selectCopiedState(p *pipeline, move *protocol.SlotMove) (state *ledger.State, signature [64]byte) {
	if final := p.chain.GetFinalState(); final == nil || !move.IsFenced || move.IsCompleteAfter(final.Header()) {
		return final, signature
	}
	for _, e := range p.entries {
		if p.extendsHead(e.state) && move.IsCompleteAfter(e.state.Header()) {
			return e.state, e.signed.Signature
		}
	}
	return nil, signature
}

// slotImporter holds a leader's newest verified copy of the slots that enter its shard.
type slotImporter struct {
	*environment
	shard   protocol.ShardID
	records *ledger.SlotRecords
}

// addCopy accepts only a final state or one that the source's leader has signed, because false records
// would make the move time out.
func (i *slotImporter) addCopy(push *SlotPush) error {
	move, header := i.root.Slots.FindMove(i.shard), &push.Copy.Header
	if move == nil || move.StartHeight != push.StartHeight {
		return errEarly
	}
	if known := i.getRecords(); known != nil && (known.Header.Height >= header.Height || move.IsCompleteAfter(&known.Header)) {
		return nil
	}
	reference := header.Reference()
	if !slices.ContainsFunc(i.recentRoots, func(root *rootchain.State) bool { return root.Shards[move.Source].HeadHash == reference.Hash }) {
		term, isOpen := i.root.Shards[move.Source].FindTerm(header.Term)
		if !isOpen || !slices.Contains(i.listLeaders(move.Source), term.Leader) || !move.IsCompleteAfter(header) || shardvote.VerifyProposalSignature(i.root, term.Leader, reference, push.Signature) != nil {
			return errEarly
		}
	}
	records, err := push.Copy.Verify(move, i.getRecords())
	switch {
	case errors.Is(err, trie.ErrUnknownBase): // A complete copy follows.
		return nil
	case err == nil:
		i.records = records
	}
	return err
}

// getRecords returns nil once their move has ended.
func (i *slotImporter) getRecords() *ledger.SlotRecords {
	if move := i.root.Slots.FindMove(i.shard); i.records != nil && (move == nil || move.StartHeight != i.records.StartHeight) {
		i.records = nil
	}
	return i.records
}

// isBlockNeeded reports whether a move waits for the block after previous: to import records, to
// acknowledge the freeze or to apply the new owner.
func (i *slotImporter) isBlockNeeded(previous *protocol.ShardHeader) bool {
	slots := &i.root.Slots
	if previous.RootHeight < slots.GetFreezeHeight() || previous.Slots.Version < slots.Version {
		return true
	}
	records, move := i.getRecords(), slots.FindMove(i.shard)
	if records == nil {
		return false
	}
	stage := move.GetImportStage(previous)
	return stage == protocol.ImportPartial || stage == protocol.ImportStaged && move.IsCompleteAfter(&records.Header)
}
