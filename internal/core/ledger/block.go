package ledger

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// Draft is a leader's input to Build. The transfers must have passed VerifySignature and VerifyWitness.
type Draft struct {
	Epoch       protocol.Epoch
	Term        protocol.TermNumber
	Closing     bool
	Deliveries  []*protocol.Delivery
	Staged      []*protocol.StagedDelivery
	Transfers   []*protocol.Transfer
	SlotRecords *SlotRecords // Of the move to the shard; may be nil.
	Load        protocol.ShardLoad
	// CreditLimit, if positive, is the number of credits in the body after which a stream stages nothing, and
	// delivers at most its first batch.
	CreditLimit int
	// TakeReplacements, if set, takes the transfers that the block holds after it has excluded one,
	// and returns further transfers. Build calls it again if it excludes one of those.
	TakeReplacements func(included []*protocol.Transfer) []*protocol.Transfer
}

// Exclusion is a transfer that Build left out, with the reason.
type Exclusion struct {
	Transfer *protocol.Transfer
	Err      error
}

// Build returns the block after s with the admissible transfers of draft, and with those deliveries
// that verify, continue their stream and fit. It trims batches that are already applied. view must not
// be older than the view of s.Header().
func (s *State) Build(view RootView, draft Draft) (*Execution, []Exclusion) {
	block := &protocol.ShardBlock{Header: protocol.ShardHeader{
		Epoch:       draft.Epoch,
		Term:        draft.Term,
		Closing:     draft.Closing,
		Load:        draft.Load,
		RootHeight:  view.GetHeight(),
		RootID:      view.GetRootID(),
		Timestamp:   view.GetTimestamp(),
		Rules:       view.GetRuleSet(),
		NextRules:   view.GetScheduledRules(),
		Incarnation: view.GetIncarnation(),
	}}
	if err := s.checkMonotonicity(&block.Header); err != nil {
		panic(fmt.Sprintf("ledger: Build with a stale view: %v", err))
	}
	body, slots := &block.Body, view.GetSlotMap()
	e := newExecutor(s.withViewRules(view).buildSlotFields(slots, block, draft.SlotRecords), &block.Header, len(draft.Transfers))
	defer e.releaseBuffers()
	body.Payouts, body.BlocksCaptures = getDuePayouts(s, view), s.blocksCaptures(view, &block.Header)
	e.applyPayouts(body.Payouts)
	e.inbox.buildCredits(view, &draft, body)
	e.finishCredits()
	block.Header.ClaimsHash = protocol.HashClaims(body.ListClaims())
	var exclusions []Exclusion
	body.Transfers, exclusions = e.transfers.applyDraft(view, &draft)
	body.Debits, body.Acknowledged = e.getDebits(), s.getFinalCursors(view)
	body.WitnessHash = protocol.HashWitnesses(body.Transfers)
	block.Header.PayloadRoot, block.Header.PayloadSize = body.DeriveHashAndSize(e.getBodyHashes())
	block.Header.TransferCount = uint32(len(body.Transfers))

	execution := e.finishBlock(block.Header, body)
	block.Header, execution.Block = *execution.State.header, block
	return execution, exclusions
}

// applyDraft applies the transfers of draft and their replacements, and splits them by the result.
func (t *transferSet) applyDraft(view RootView, draft *Draft) (transfers []*protocol.Transfer, exclusions []Exclusion) {
	for candidates := draft.Transfers; ; candidates = draft.TakeReplacements(transfers) {
		unfrozen, frozen := excludeFrozen(view.GetSlotMap(), candidates)
		applied, excluded := t.applyTransfers(view, unfrozen, protocol.ComputeBodyHashes(unfrozen))
		transfers, exclusions = append(transfers, applied...), append(append(exclusions, excluded...), frozen...)
		if len(applied) == len(candidates) || draft.TakeReplacements == nil || len(transfers) >= t.rateLimit {
			return transfers, exclusions
		}
	}
}

// Validate checks the parts of block that depend on the root chain, with view at the block's
// RootHeight. A voter also needs Execute and ValidateLeaves to succeed, and must verify the payer signatures (S1).
func (s *State) Validate(view RootView, block *protocol.ShardBlock) error {
	if err := cmp.Or(
		compareField("root height", block.Header.RootHeight, view.GetHeight()),
		compareField("root id", block.Header.RootID, view.GetRootID()),
		compareField("incarnation", block.Header.Incarnation, view.GetIncarnation()),
		compareField("timestamp", block.Header.Timestamp, view.GetTimestamp()),
		compareField("rule set", block.Header.Rules, view.GetRuleSet()),
		compareField("next rule set", block.Header.NextRules, view.GetScheduledRules()),
		compareList("acknowledged", block.Body.Acknowledged, s.getFinalCursors(view)),
		compareList("payouts", block.Body.Payouts, getDuePayouts(s, view)),
		compareField("blocks captures", block.Body.BlocksCaptures, s.blocksCaptures(view, &block.Header)),
		checkDepositCapacity(view, s.header.Shard, block.Body.Transfers...),
		newBlockInbox(s, &block.Header).applyCredits(view, &block.Body),
		s.validateSlotFields(view.GetSlotMap(), block),
	); err != nil {
		return wrapBlockError(block, err)
	}
	return cmp.Or(s.validateDestinations(view, block), validateWitnesses(view, block))
}

// Execute applies block to s, and checks its payload, the admissibility and results of its transfers
// and every derived header field. It needs no root state, so a final block replays without Validate.
func (s *State) Execute(block *protocol.ShardBlock) (*Execution, error) {
	checked, err := protocol.NewCheckedBlock(block)
	if err != nil {
		return nil, wrapBlockError(block, err)
	}
	return s.ExecuteChecked(checked)
}

// ExecuteChecked is Execute for a block whose payload is already checked.
func (s *State) ExecuteChecked(checked *protocol.CheckedBlock) (*Execution, error) {
	block, header, body := checked.ShardBlock, &checked.Header, &checked.Body
	if err := cmp.Or(
		compareField("parent", header.Parent, s.headerHash),
		compareField("length of acknowledged", len(body.Acknowledged), len(s.streams)),
		s.checkMonotonicity(header),
		checkInactiveCount(header, len(s.streams)),
	); err != nil {
		return nil, wrapBlockError(block, err)
	}
	base, err := s.withRules(header.Rules)
	if err == nil {
		base, err = base.applySlotFields(block)
	}
	if err != nil {
		return nil, wrapBlockError(block, err)
	}
	e := newExecutor(base, header, len(body.Transfers))
	defer e.releaseBuffers()
	e.applyPayouts(body.Payouts)
	if err := e.inbox.applyCredits(nil, body); err != nil {
		return nil, wrapBlockError(block, err)
	}
	e.finishCredits()
	if _, exclusions := e.transfers.applyTransfers(nil, body.Transfers, checked.GetBodyHashes()); len(exclusions) > 0 {
		return nil, wrapTransferError(block, exclusions[0].Transfer, exclusions[0].Err)
	}
	execution := e.finishBlock(*header, body)
	derived := execution.State.header
	if err := cmp.Or(
		compareList("debits", body.Debits, e.transfers.debits),
		compareField("claims hash", header.ClaimsHash, protocol.HashClaims(body.ListClaims())),
		compareField("network", header.Network, derived.Network),
		compareField("shard", header.Shard, derived.Shard),
		compareField("height", header.Height, derived.Height),
		compareField("fees", header.Fees, derived.Fees),
		compareField("transfer burst", header.TransferBurst, derived.TransferBurst),
		header.Treasury.CheckMatch(derived.Treasury),
		compareList("sent", header.Sent, derived.Sent),
		compareList("cursors", header.Cursors, derived.Cursors),
		compareField("slot version", header.Slots.Version, derived.Slots.Version),
		compareField("import report", header.Slots.Import, derived.Slots.Import),
		compareList("export reports", header.Slots.Exports, derived.Slots.Exports),
		compareList("slot loads", header.Slots.Loads, derived.Slots.Loads),
		compareField("size of the slots", header.Slots.SizeKiB, derived.Slots.SizeKiB),
		compareField("outcome root", header.OutcomeRoot, derived.OutcomeRoot),
		compareField("outbox root", header.OutboxRoot, derived.OutboxRoot),
		compareField("state root", header.StateRoot, derived.StateRoot),
		compareField("log size", header.LogSize, derived.LogSize),
	); err != nil {
		return nil, wrapBlockError(block, err)
	}
	execution.Block, execution.EncodedBody = block, checked.GetEncodedBody()
	return execution, nil
}

// checkMonotonicity keeps block time from decreasing, which would let an expired transfer execute (S7).
func (s *State) checkMonotonicity(header *protocol.ShardHeader) error {
	if header.RootHeight < s.header.RootHeight || header.Timestamp < s.header.Timestamp {
		return fmt.Errorf("root height %d at time %d precedes the parent's root height %d at time %d",
			header.RootHeight, header.Timestamp, s.header.RootHeight, s.header.Timestamp)
	}
	return nil
}

// getFinalCursors returns how far each destination has applied this shard's stream in final blocks.
func (s *State) getFinalCursors(view RootView) []protocol.Position {
	cursors := make([]protocol.Position, len(s.streams))
	for destination := range cursors {
		cursors[destination] = view.GetHead(protocol.ShardID(destination)).Cursors[s.header.Shard]
	}
	return cursors
}

func wrapBlockError(block *protocol.ShardBlock, err error) error {
	return fmt.Errorf("%w: shard %d, height %d: %w", ErrInvalidBlock, block.Header.Shard, block.Header.Height, err)
}

func wrapTransferError(block *protocol.ShardBlock, transfer *protocol.Transfer, err error) error {
	return wrapBlockError(block, fmt.Errorf("transfer %s: %w", transfer.ID, err))
}

func compareField[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
	}
	return nil
}

func compareList[T comparable](name string, actual, expected []T) error {
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			return compareField(fmt.Sprintf("%s[%d]", name, index), actual[index], expected[index])
		}
	}
	return compareField("length of "+name, len(actual), len(expected))
}
