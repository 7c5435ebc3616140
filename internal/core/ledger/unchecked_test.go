package ledger

import "github.com/salvora/salvora/protocol"

// CompleteUnchecked derives the debits and the header of block as a faulty leader would, without the checks that need a
// root state or a leaf. It leaves block unchanged if a transfer fails another check.
func (s *State) CompleteUnchecked(block *protocol.ShardBlock) *protocol.ShardBlock {
	base, _ := s.withRules(block.Header.Rules)
	base, _ = base.applySlotFields(block)
	body, e := &block.Body, newExecutor(base, &block.Header, len(block.Body.Transfers))
	defer e.releaseBuffers()
	e.applyPayouts(body.Payouts)
	_ = e.inbox.applyCredits(nil, body)
	e.finishCredits()
	if _, exclusions := e.transfers.applyTransfers(nil, body.Transfers, protocol.ComputeBodyHashes(body.Transfers)); len(exclusions) == 0 {
		body.Debits = e.getDebits()
		block.Header.PayloadRoot, block.Header.PayloadSize = body.ComputeHashAndSize()
		block.Header = *e.finishBlock(block.Header, body).State.header
	}
	return block
}
