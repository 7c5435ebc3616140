package ledgertest

import (
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// RootView is a mutable fake of ledger.RootView. It keeps every final header.
type RootView struct {
	Rules, ScheduledRules protocol.RuleSet
	Height                protocol.RootHeight
	Timestamp             protocol.Timestamp
	Headers               [][]*protocol.ShardHeader // by shard, then by height
	Busy                  map[protocol.ShardID]bool // shards that accept no credits
	Slow                  map[protocol.ShardID]bool // shards with a credit window
	RefusesDeposits       bool
	Payouts               map[protocol.ShardID][]protocol.Payment // since genesis
	Slots                 protocol.SlotMap
	Term                  protocol.TermNumber // of every shard

	blocks map[protocol.RootHeight]rootBlock // those that AddBlock has added
}

type rootBlock struct {
	timestamp protocol.Timestamp
	heads     []*protocol.ShardHeader
}

// NewRootView returns the view at genesis.
func NewRootView(genesis *protocol.Genesis) *RootView {
	view := &RootView{Rules: new(genesis.GetRules()).GetRuleSet(), Timestamp: genesis.Timestamp, Busy: make(map[protocol.ShardID]bool)}
	view.blocks = make(map[protocol.RootHeight]rootBlock)
	view.Slots.SlotTable = protocol.NewSlotTable(len(genesis.Shards))
	for shard := range genesis.Shards {
		view.Headers = append(view.Headers, []*protocol.ShardHeader{genesis.GetShardHeader(protocol.ShardID(shard))})
	}
	return view
}

// IsAcceptingDeposits implements ledger.RootView.
func (v *RootView) IsAcceptingDeposits(protocol.ShardID) bool { return !v.RefusesDeposits }

// AddBlock advances the view by one root block, interval later, that makes headers final.
func (v *RootView) AddBlock(interval time.Duration, headers ...*protocol.ShardHeader) {
	v.Height, v.Timestamp = v.Height+1, v.Timestamp.Add(interval)
	for _, header := range headers {
		v.Headers[header.Shard] = append(v.Headers[header.Shard], header)
	}
	block := rootBlock{timestamp: v.Timestamp}
	for shard := range protocol.ShardID(len(v.Headers)) {
		block.heads = append(block.heads, v.GetHead(shard))
	}
	v.blocks[v.Height] = block
}

// GetHeight implements ledger.RootView.
func (v *RootView) GetHeight() protocol.RootHeight { return v.Height }

// GetRootID implements ledger.RootView.
func (v *RootView) GetRootID() protocol.RootID { return protocol.RootID{1, byte(v.Height)} }

// GetIncarnation implements ledger.RootView.
func (*RootView) GetIncarnation() protocol.RootID { return protocol.RootID{2} }

// GetTimestamp implements ledger.RootView.
func (v *RootView) GetTimestamp() protocol.Timestamp { return v.Timestamp }

// GetHead implements ledger.RootView.
func (v *RootView) GetHead(shard protocol.ShardID) *protocol.ShardHeader {
	return v.Headers[shard][len(v.Headers[shard])-1]
}

// FindOutboxRoot implements ledger.RootView.
func (v *RootView) FindOutboxRoot(shard protocol.ShardID, height protocol.Height) (protocol.Hash, bool) {
	if height >= protocol.Height(len(v.Headers[shard])) {
		return protocol.Hash{}, false
	}
	return v.Headers[shard][height].OutboxRoot, true
}

// FindHeadState implements ledger.RootView. It confirms no staged credit, and ignores slot moves.
func (v *RootView) FindHeadState(shard protocol.ShardID, height protocol.RootHeight) (protocol.HeadState, protocol.Timestamp, bool) {
	block, found := v.blocks[height]
	if !found || v.Height-height >= protocol.MaxPayeeProofAge {
		return protocol.HeadState{}, 0, false
	}
	return protocol.HeadState{StateRoot: block.heads[shard].StateRoot}, block.timestamp, true
}

// IsAcceptingCredits implements ledger.RootView.
func (v *RootView) IsAcceptingCredits(shard protocol.ShardID) bool { return !v.Busy[shard] }

// HasCreditWindow implements ledger.RootView.
func (v *RootView) HasCreditWindow(shard protocol.ShardID) bool { return v.Slow[shard] }

// HasRecorded implements ledger.RootView.
func (v *RootView) HasRecorded(claim protocol.CreditClaim) bool {
	outboxRoot, found := v.FindOutboxRoot(claim.Source, claim.Height)
	return found && outboxRoot == claim.OutboxRoot && v.Headers[claim.Source][claim.Height].Term == claim.Term
}

// CanRecord implements ledger.RootView.
func (v *RootView) CanRecord(claim protocol.CreditClaim) bool {
	return claim.Term >= v.Term && claim.Height > v.GetHead(claim.Source).Height
}

// GetSettledPosition implements ledger.RootView. The view forgets no header, so it need not confirm claims.
func (v *RootView) GetSettledPosition(destination, source protocol.ShardID) protocol.Position {
	return v.GetHead(destination).Cursors[source]
}

// GetPayouts implements ledger.RootView.
func (v *RootView) GetPayouts(shard protocol.ShardID, start protocol.Position) []protocol.Payment {
	return slices.Concat(v.Payouts[shard][start:])
}

// GetSlotMap implements ledger.RootView.
func (v *RootView) GetSlotMap() *protocol.SlotMap { return &v.Slots }

// GetRuleSet implements ledger.RootView.
func (v *RootView) GetRuleSet() protocol.RuleSet { return v.Rules }

// GetScheduledRules implements ledger.RootView.
func (v *RootView) GetScheduledRules() protocol.RuleSet { return v.ScheduledRules }
