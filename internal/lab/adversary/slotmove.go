package adversary

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// These behaviors act only during slot moves. ListBehaviors omits them, because few simulator runs without changes would have a move
// while the adversary leads one of its shards.
const (
	ForgeSlotFields    = "forge-slot-fields"
	ForgeSlotMap       = "forge-slot-map"
	ForgeSlotRecords   = "forge-slot-records"
	ForgeSlotWitnesses = "forge-slot-witnesses"
	ForgeSlotHeaders   = "forge-slot-headers"
)

// forgedBlockPeriod is the number of a leader's blocks in a move of which one is forged, so that later steps are reached.
const forgedBlockPeriod = 3

func listSlotMoveBehaviors() []behavior {
	return []behavior{
		{name: ForgeSlotFields, install: forgeSlotFields},
		{name: ForgeSlotMap, install: forgeSlotMap},
		{name: ForgeSlotRecords, install: forgeSlotRecords},
		{name: ForgeSlotWitnesses, install: forgeSlotWitnesses},
		{name: ForgeSlotHeaders, install: forgeSlotHeaders},
	}
}

// isMoving reports whether a move is in progress, or some shard has yet to apply its end.
func isMoving(slots *protocol.SlotMap) bool { return len(slots.Moves)+len(slots.Changes) > 0 }

// reportForgery passes the kind of a forgery to Config.OnForgery.
func (a *Adversary) reportForgery(kind string) {
	if a.config.OnForgery != nil {
		a.config.OnForgery(kind)
	}
}

// forgeSlotReport alters one field of report, and returns its name.
func forgeSlotReport(report *protocol.SlotReport, slots *protocol.SlotMap, random *rand.Rand) string {
	var move protocol.SlotMove
	if len(slots.Moves) > 0 {
		move = slots.Moves[random.IntN(len(slots.Moves))]
	}
	switch random.IntN(4) {
	case 0:
		report.Version += protocol.SlotVersion(2*random.IntN(2) - 1)
		return "version"
	case 1:
		// With the export report below, this is all that the root needs to complete a move without its records.
		report.Import = protocol.ImportReport{StartHeight: move.StartHeight, Stage: protocol.ImportSealed}
		return "import report"
	case 2:
		report.Exports = []protocol.ExportReport{{Destination: move.Destination}}
		return "export report"
	}
	report.Loads = []protocol.SlotLoad{{Slot: protocol.Slot(random.IntN(protocol.SlotCount)), TransferCount: 1 << 20}}
	return "loads"
}

// forgeSlotFields proposes blocks whose slot report does not follow from their bodies, or whose body has an altered slot field.
func forgeSlotFields(i *interceptor) {
	fork := &shardFork{interceptor: i, needsQuorum: true, alterBlock: func(block *protocol.ShardBlock) {
		slots, random := &i.getRoot().Slots, i.Random()
		switch {
		case !isMoving(slots) || random.IntN(forgedBlockPeriod) > 0:
		case random.IntN(2) == 0:
			i.reportForgery("header: " + forgeSlotReport(&block.Header.Slots, slots, random))
		default:
			body := &block.Body
			fields := mutateCopy(&protocol.ShardBody{SlotChanges: body.SlotChanges, SlotExports: body.SlotExports, SlotImport: body.SlotImport}, random)
			body.SlotChanges, body.SlotExports, body.SlotImport = fields.SlotChanges, fields.SlotExports, fields.SlotImport
			i.reportForgery("body")
		}
	}}
	fork.install()
}

// falseSlotView is a root state with another slot map.
type falseSlotView struct {
	ledger.RootView
	slots *protocol.SlotMap
}

func (v falseSlotView) GetSlotMap() *protocol.SlotMap { return v.slots }

// forgeSlotMap makes a leader execute against a false slot map. Its blocks are consistent, so only a comparison with
// the root state can refuse them.
func forgeSlotMap(i *interceptor) {
	(&shardFork{interceptor: i, alterBlock: func(*protocol.ShardBlock) {}}).install()
	i.wrapView = func(parent *ledger.State, view ledger.RootView, _ *ledger.Draft) ledger.RootView {
		slots, random, header := *view.GetSlotMap(), i.Random(), parent.Header()
		if !isMoving(&slots) || header.Slots.Version > slots.Version || random.IntN(forgedBlockPeriod) > 0 {
			return view
		}
		slots.Moves, slots.Changes = slices.Clone(slots.Moves), slices.Clone(slots.GetChanges(header.Slots.Version))
		switch {
		case len(slots.Changes) > 0 && random.IntN(2) == 0:
			slots.Version, slots.Changes = header.Slots.Version, nil
			i.reportForgery("omitted change")
		case len(slots.Changes) > 0:
			slots.Changes[0].Owner = (slots.Changes[0].Owner + 1) % protocol.ShardID(len(header.Sent))
			i.reportForgery("false owner")
		case len(slots.Moves) > 0:
			i.reportForgery(forgeMove(&slots, header, random))
		}
		return falseSlotView{view, &slots}
	}
}

// forgeMove alters the progress of one of the moves of slots, and returns the kind of the forgery.
func forgeMove(slots *protocol.SlotMap, parent *protocol.ShardHeader, random *rand.Rand) string {
	switch move := &slots.Moves[random.IntN(len(slots.Moves))]; {
	case random.IntN(3) == 0:
		slots.Version, slots.Changes = slots.Version+1, []protocol.SlotChange{{Slots: move.Slots, Destination: move.Destination, Owner: parent.Shard}}
		return "early change"
	case move.IsFrozen():
		move.FreezeHeight = 0
		return "ignored freeze"
	case move.Destination == parent.Shard:
		move.IsFenced, move.Inbound = true, make([]protocol.Position, len(parent.Cursors))
		return "early seal"
	default:
		move.FreezeHeight = move.StartHeight
		return "early freeze"
	}
}

// forgeSlotRecords makes a destination's leader import false records, and a source's leader sign a false final copy.
// Members accept both.
func forgeSlotRecords(i *interceptor) {
	var latest *shard.SlotPush
	filterReceives(i, func(_ protocol.ValidatorID, push *shard.SlotPush) bool {
		latest = push
		return true
	})
	i.onDraft = func(parent *ledger.State, view ledger.RootView, draft *ledger.Draft) {
		for _, move := range view.GetSlotMap().Moves {
			switch own := parent.Header().Shard; {
			case i.Random().IntN(forgedBlockPeriod) > 0:
			case move.Destination == own && latest != nil && latest.Destination == own && latest.StartHeight == move.StartHeight:
				forged, kind := forgeCopy(latest.Copy, &move, i.Random())
				if records, err := forged.Verify(&move, nil); err == nil {
					draft.SlotRecords = records
					i.reportForgery("imported " + kind)
				}
			case move.Source == own && move.IsFenced:
				pushFalseCopy(i, parent, &move, draft.Term)
			}
		}
	}
}

func pushFalseCopy(i *interceptor, parent *ledger.State, move *protocol.SlotMove, term protocol.TermNumber) {
	original, fits := parent.CopySlots(move.Slots)
	if !fits {
		return
	}
	forged, _ := forgeCopy(original, move, i.Random())
	header := &forged.Header
	header.Term, header.Height, header.RootHeight, header.Cursors = term, header.Height+protocol.MaxPipelineDepth, move.FreezeHeight, move.Inbound
	i.transmitMessage(&shard.SlotPush{
		Destination: move.Destination, StartHeight: move.StartHeight, Copy: forged, Signature: i.signer.SignShardProposal(header.Reference()),
	}, i.getRoot().Shards[move.Destination].Term.Leader)
	i.reportForgery("signed copy")
}

// forgeCopy returns a copy that verifies against its own header, with one altered, omitted or added record.
func forgeCopy(original *ledger.SlotCopy, move *protocol.SlotMove, random *rand.Rand) (*ledger.SlotCopy, string) {
	const tableCount = int(protocol.SlotTableCount)
	forged, forgedTable := codec.Clone(original), protocol.Table(random.IntN(tableCount))
	for table := range protocol.SlotTableCount {
		layout := table.GetLayout()
		var records []byte
		for index, slot := range move.Slots {
			slotRecords, _ := original.Proofs[index*tableCount+int(table)].VerifyPrefix(layout, original.Summary.Tables[table], getSlotPrefix(slot))
			records = append(records, slotRecords...)
		}
		if table == forgedTable {
			records = forgeRecord(records, layout, random)
		}
		contents := trie.New(layout)
		contents = contents.Put(records)
		forged.Summary.Tables[table] = contents.Root()
		for index, slot := range move.Slots {
			forged.Proofs[index*tableCount+int(table)] = contents.ProvePrefix(getSlotPrefix(slot))
		}
	}
	forged.Header.StateRoot = forged.Summary.Hash()
	return forged, [...]string{protocol.TableSlots: "slot record", protocol.TableAccounts: "account", protocol.TableReplay: "replay record", protocol.TableHolds: "hold"}[forgedTable]
}

// forgeRecord omits one of records, adds a copy with another key, or replaces one byte of a value.
func forgeRecord(data []byte, layout trie.Layout, random *rand.Rand) []byte {
	records := slices.Collect(slices.Chunk(data, layout.RecordSize))
	if len(records) == 0 {
		return data
	}
	switch index := random.IntN(len(records)); random.IntN(4) {
	case 0:
		records = slices.Delete(records, index, index+1)
	case 1:
		records = append(records, slices.Clone(records[index]))
		records[index][layout.KeySize-1] ^= 1
	default:
		records[index][layout.KeySize+random.IntN(layout.RecordSize-layout.KeySize)] ^= byte(1 + random.IntN(255))
	}
	slices.SortFunc(records, bytes.Compare)
	return slices.Concat(records...)
}

func getSlotPrefix(slot protocol.Slot) trie.Prefix {
	return trie.Prefix{Key: protocol.AppendSlotKey(nil, slot), BitCount: protocol.SlotBits}
}

// falseHeadView is a root state that names the head of any witness as that of every shard.
type falseHeadView struct {
	ledger.RootView
	head protocol.HeadState
}

func (v falseHeadView) FindHeadState(protocol.ShardID, protocol.RootHeight) (protocol.HeadState, protocol.Timestamp, bool) {
	return v.head, v.GetTimestamp(), true
}

// forgeSlotWitnesses makes a leader prove payees against the true head of a shard at a root height at which it did not
// own them: a former or future owner, or the present owner before it gained their slots. It needs Config.FindHead.
func forgeSlotWitnesses(i *interceptor) {
	(&shardFork{interceptor: i, alterBlock: func(*protocol.ShardBlock) {}}).install()
	i.wrapView = func(parent *ledger.State, view ledger.RootView, draft *ledger.Draft) ledger.RootView {
		for index, transfer := range draft.Transfers {
			payees, _ := parent.ListWitnessPayees(view, transfer)
			if len(payees) == 0 || i.config.FindHead == nil {
				continue
			}
			// The oldest height is the most likely to precede a move.
			height := view.GetHeight() - min(view.GetHeight(), protocol.MaxPayeeProofAge-1)
			owner, kind := view.GetSlotMap().GetOwner(payees[0]), "witness before the move"
			state := i.config.FindHead(owner, height)
			if state == nil || state.IsOwner(payees[0]) {
				height, kind = view.GetHeight(), "witness of another shard"
				state = i.config.FindHead((owner+1)%protocol.ShardID(len(parent.Header().Sent)), height)
			}
			if state == nil {
				continue
			}
			final := &protocol.HeaderProof{Header: *state.Header(), Root: protocol.RootProof{Header: protocol.RootHeader{Height: height}}}
			draft.Transfers[index] = transfer.WithWitness(state.ProvePayees(final, payees)...)
			i.reportForgery(kind)
			return falseHeadView{view, final.GetHeadState()}
		}
		return view
	}
}
