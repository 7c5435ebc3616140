package ledger

import (
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// Execution is a block with its effects. It is immutable.
type Execution struct {
	Block       *protocol.ShardBlock
	State       *State
	Outcomes    []protocol.Outcome // by index in Block.Body.Transfers
	OutcomeTree *merkle.Tree
	EncodedBody []byte // of Block, or nil

	assumed []assumedPayee // See State.ValidateLeaves.
}

// executor derives one block's state and header. Build and Execute both use it, so a leader and its
// voters cannot disagree. Credits go first, so a transfer can spend a credit of the same block.
type executor struct {
	parent    *State
	inbox     *inbox
	balances  balanceChanges
	transfers transferSet
	payouts   []protocol.Payment
	credits   []protocol.Payment // buffer of finishCredits
	useCount  int
}

// maxExecutorUses bounds the time for which the buffers of one large block stay in memory.
const maxExecutorUses = 64

// executors recycles buffers. It carries no state from one use to the next.
var executors = sync.Pool{New: func() any { return new(executor) }}

func newExecutor(parent *State, header *protocol.ShardHeader, transferCount int) *executor {
	const accountsPerTransfer = 3 // payer, payee and one inbound credit, on average
	transferCount = min(transferCount, protocol.MaxBlockPayments)
	e := executors.Get().(*executor)
	e.parent, e.inbox = parent, newBlockInbox(parent, header)
	e.balances.resetChanges(parent, accountsPerTransfer*transferCount)
	e.transfers.resetTransfers(&e.balances, header.Timestamp, make([]protocol.Outcome, 0, transferCount), make([]protocol.Debit, 0, transferCount))
	return e
}

// releaseBuffers ends the use of e.
func (e *executor) releaseBuffers() {
	e.parent, e.payouts = nil, nil
	e.transfers.releaseState()
	e.useCount++
	if e.useCount < maxExecutorUses {
		executors.Put(e)
	}
}

// finishCredits credits the payees of the batches that the inbox has applied. A credit cannot fail, and creates its
// account (S8).
func (e *executor) finishCredits() {
	e.credits = e.credits[:0]
	for _, credits := range e.inbox.applied {
		e.credits = append(e.credits, credits...) // Lookups are faster in large groups.
	}
	e.applyCredits(e.credits)
	e.transfers.staged = newStagedIndex(e.inbox.cursors, e.inbox.streams)
}

func (e *executor) applyCredits(credits []protocol.Payment) {
	for index, payee := range e.balances.loadAccounts(len(credits), func(index int) *protocol.Address { return &credits[index].Payee }) {
		e.balances.addDelta(payee, credits[index].Amount)
	}
}

// finishBlock updates each trie in one pass and returns the Execution, without its Block. It takes the
// leader's choices and the payload fields from header, and derives the other fields of the new header.
func (e *executor) finishBlock(header protocol.ShardHeader, body *protocol.ShardBody) *Execution {
	parent := e.parent
	header.Network, header.Shard = parent.header.Network, parent.header.Shard
	header.Height, header.Parent = parent.header.Height+1, parent.headerHash
	header.Fees = parent.header.Fees + e.transfers.fees
	header.TransferBurst = uint32(MaxTransferBurst - e.transfers.rateLimit + len(e.transfers.outcomes))
	header.LogSize = protocol.ComputeLogSize(parent.header, &header, parent.measureRecords())
	header.Treasury = parent.header.Treasury.AddBlock(e.transfers.depositors, parent.config.Parameters.Bond, e.payouts)
	header.Sent, header.Cursors = slices.Clone(parent.header.Sent), e.inbox.cursors

	state := new(*parent)
	state.streams, state.staged = make([]stream, len(parent.streams)), e.transfers.staged
	accountRecords, credits := e.balances.splitChanges()
	state.putRecords(protocol.TableAccounts, accountRecords)
	state.putRecords(protocol.TableReplay, e.transfers.replayRecords)
	state.putPayees(parent.appendRunRecords(e.transfers.payeeRecords, body.Transfers))
	e.transfers.holds.putRecords(state)
	state.sweepHolds(header.Height, header.Timestamp, body.BlocksCaptures)
	inactiveCount := header.Slots.InactiveCount
	header.Slots = state.finishSlots(header.Height, header.Timestamp)
	header.Slots.InactiveCount = inactiveCount
	for peer := range state.streams {
		next := parent.streams[peer].pruneBatches(body.Acknowledged[peer])
		next.inbound = e.inbox.streams[peer]
		if len(credits[peer]) > 0 {
			header.Sent[peer] = next.appendBatch(header.Sent[peer], credits[peer])
		}
		state.streams[peer] = next
	}
	state.applyDeactivations(parent.header, &header)
	state.computeRoots()

	outcomes := e.transfers.outcomes
	outcomeHashes := make([]protocol.Hash, len(outcomes))
	crypto.SumEncodings(crypto.DomainOutcome, outcomeHashes, func(c *codec.Codec, index int) { outcomes[index].Code(c) })
	outcomeTree, roots := merkle.NewTree(outcomeHashes), state.Roots()
	header.OutcomeRoot, header.StateRoot, header.OutboxRoot = outcomeTree.Root(), roots.StateRoot, roots.OutboxRoot
	state.setHeader(header)
	return &Execution{State: state, Outcomes: outcomes, OutcomeTree: outcomeTree, assumed: e.transfers.assumed}
}

// getDebits returns nil for a block without transfers, as decoding it does.
func (e *executor) getDebits() []protocol.Debit {
	if len(e.transfers.debits) == 0 {
		return nil
	}
	return e.transfers.debits
}

func (e *executor) getBodyHashes() []protocol.Hash {
	hashes := make([]protocol.Hash, len(e.transfers.outcomes))
	for index := range hashes {
		hashes[index] = e.transfers.outcomes[index].BodyHash
	}
	return hashes
}
