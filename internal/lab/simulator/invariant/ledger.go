package invariant

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/lab/nextrules"
	"github.com/salvora/salvora/protocol"
)

// Ledger is a reference model of all shards. It executes the transfers of each final block on plain
// maps, and compares the result with the validators' state.
type Ledger struct {
	chain    *RootChain
	genesis  *protocol.Genesis
	config   *ledger.Config
	accounts []protocol.Address
	shards   []*shardModel

	signatures map[protocol.Hash][64]byte // Of the transfers that payers signed, by body hash.
	outcomes   map[protocol.TransferKey]*outcome
	blocks     []*protocol.ShardBlock
	proposals  map[protocol.BlockReference][]*protocol.ShardBlock // A faulty leader can send one header with several bodies.

	debitCounts    map[protocol.Address]protocol.DebitIndex
	paidPayees     map[paidPayee]bool
	creditsByPayee map[protocol.Address][]*credit

	holds           []*hold
	holdEventCounts map[string]int

	nextAuditHeight protocol.RootHeight
}

type shardModel struct {
	states   []*ledger.State                        // By height, as the first validator reported them.
	balances []map[protocol.Address]protocol.Amount // By height.
	outboxes [][]*creditBatch                       // The unapplied batches, by destination.
	waiting  map[protocol.Height]*ledger.Execution  // Final blocks that the model has not executed.
}

// creditBatch holds the credits of one block to one other shard.
type creditBatch struct {
	end     protocol.Position
	credits []*credit
}

// outcome is the execution of a transfer.
type outcome struct {
	result  protocol.Result
	debit   *protocol.ShardHeader
	credits []*credit
}

// credit is one payment of a committed transfer.
type credit struct {
	protocol.Payment
	debit  *protocol.ShardHeader
	shard  protocol.ShardID
	height protocol.Height // In shard; 0 until the credit is applied.
}

// NewLedger returns the model of a development network with the given accounts and genesis states.
func NewLedger(chain *RootChain, genesis *protocol.Genesis, accounts []protocol.Address, states []*ledger.State) *Ledger {
	l := &Ledger{
		chain: chain, genesis: genesis,
		signatures: map[protocol.Hash][64]byte{}, outcomes: map[protocol.TransferKey]*outcome{},
		debitCounts: map[protocol.Address]protocol.DebitIndex{}, paidPayees: map[paidPayee]bool{}, creditsByPayee: map[protocol.Address][]*credit{},
		holdEventCounts: map[string]int{}, config: ledger.NewConfig(genesis), proposals: map[protocol.BlockReference][]*protocol.ShardBlock{},
	}
	l.config.Release = nextrules.NewRelease()
	for _, state := range states {
		l.shards = append(l.shards, &shardModel{
			states: []*ledger.State{state}, balances: []map[protocol.Address]protocol.Amount{{}},
			outboxes: make([][]*creditBatch, len(states)), waiting: map[protocol.Height]*ledger.Execution{},
		})
	}
	for _, address := range accounts {
		l.shards[chain.states[0].Slots.GetOwner(address)].balances[0][address] = protocol.DevelopmentBalance
	}
	l.accounts = slices.Clone(accounts)
	return l
}

// ObserveTransfer records a transfer that its payer signed. No other transfer may execute.
func (l *Ledger) ObserveTransfer(transfer *protocol.Transfer) {
	l.signatures[transfer.BodyHash()] = transfer.Signature
	for _, payment := range transfer.Payments {
		l.addAccount(payment.Payee)
	}
}

// addAccount makes the audits count an address that the genesis may lack.
func (l *Ledger) addAccount(address protocol.Address) {
	if !slices.Contains(l.accounts, address) {
		l.accounts = append(l.accounts, address)
	}
}

// ListBlocks returns the blocks that the model has executed.
func (l *Ledger) ListBlocks() []*protocol.ShardBlock { return l.blocks }

func (l *Ledger) getHeight(shard protocol.ShardID) protocol.Height {
	return protocol.Height(len(l.shards[shard].states) - 1)
}

// ObserveFinal checks a state that a validator reports as final.
func (l *Ledger) ObserveFinal(execution *ledger.Execution) error {
	header := execution.State.Header()
	if err := l.chain.CheckFinal(header); err != nil {
		return err
	}
	if root := execution.State.Roots().StateRoot; root != header.StateRoot {
		return fmt.Errorf("P1: height %d of shard %d has state root %s, expected %s", header.Height, header.Shard, root, header.StateRoot)
	}
	if execution.Block == nil || header.Height <= l.getHeight(header.Shard) {
		return nil
	}
	l.shards[header.Shard].waiting[header.Height] = execution
	for next := l.takeExecutableBlock(); next != nil; next = l.takeExecutableBlock() {
		if err := l.executeBlock(next); err != nil {
			return fmt.Errorf("%w (height %d of shard %d)", err, next.Block.Header.Height, next.Block.Header.Shard)
		}
	}
	return l.auditNewHeights()
}

// HasExecuted reports whether the model has executed every block that is final at rootHeight.
func (l *Ledger) HasExecuted(rootHeight protocol.RootHeight) bool {
	for _, record := range l.chain.states[rootHeight].Shards {
		if record.Head.Height > l.getHeight(record.Head.Shard) {
			return false
		}
	}
	return true
}

// takeExecutableBlock returns a block whose parent and credit sources the model has executed, or nil.
func (l *Ledger) takeExecutableBlock() *ledger.Execution {
	for shard, model := range l.shards {
		height := protocol.Height(len(model.states))
		if model.waiting[height] == nil {
			model.waiting[height] = l.executeBeforeClose(protocol.ShardID(shard), height)
		}
		if next := model.waiting[height]; next != nil && l.hasExecutedSources(&next.Block.Header) {
			delete(model.waiting, height)
			return next
		}
	}
	return nil
}

// ObserveProposal records a block that some validator sends.
func (l *Ledger) ObserveProposal(block *protocol.ShardBlock) {
	reference := block.Header.Reference()
	l.proposals[reference] = append(l.proposals[reference], block)
}

// executeBeforeClose returns the execution of a final block of a shard that has closed since, or nil. No validator
// reopens such a shard, so a restart of its members leaves its last blocks unreported.
func (l *Ledger) executeBeforeClose(shard protocol.ShardID, height protocol.Height) *ledger.Execution {
	if headers := l.chain.headers[shard][height:]; slices.ContainsFunc(headers, (*protocol.ShardHeader).IsInactive) {
		for _, block := range l.proposals[headers[0].Reference()] {
			if execution, err := l.shards[shard].states[height-1].WithConfig(l.config).Execute(block); err == nil {
				return execution
			}
		}
	}
	return nil
}

func (l *Ledger) hasExecutedSources(header *protocol.ShardHeader) bool {
	return l.HasExecuted(header.RootHeight)
}

func (l *Ledger) executeBlock(execution *ledger.Execution) error {
	header, body := &execution.Block.Header, &execution.Block.Body
	model := l.shards[header.Shard]
	l.blocks, model.states = append(l.blocks, execution.Block), append(model.states, execution.State)
	model.balances = append(model.balances, maps.Clone(model.balances[header.Height-1]))
	if err := cmp.Or(l.applySlotChanges(model.states[header.Height-1].Header(), header), l.applyCredits(header)); err != nil {
		return err
	}
	for _, payout := range body.Payouts { // The audit of each root height detects an unfunded one.
		model.balances[header.Height][payout.Payee] += payout.Amount
		l.addAccount(payout.Payee)
	}
	outbound := make([][]*credit, len(l.shards))
	for index, transfer := range body.Transfers {
		executed, err := l.debitPayer(header, transfer, &body.Debits[index])
		if err != nil {
			return err
		}
		if executed.result != body.Debits[index].Result {
			return fmt.Errorf("P3: transfer %s has result %q, expected %q", transfer.ID, body.Debits[index].Result, executed.result)
		}
		for _, next := range executed.credits {
			if destination := l.getSlotMap(header).GetOwner(next.Payee); destination == header.Shard {
				l.creditPayee(header, next)
			} else {
				outbound[destination] = append(outbound[destination], next)
			}
		}
	}
	for destination, credits := range outbound {
		if len(credits) > 0 {
			model.outboxes[destination] = append(model.outboxes[destination], &creditBatch{header.Sent[destination], credits})
		}
	}
	return cmp.Or(l.compareBalances(execution.State, model.balances[header.Height]), l.compareHolds(execution.State), l.checkSnapshot(execution.State))
}

// applyCredits applies the model's own batches up to the header's cursors, whatever the block delivers.
func (l *Ledger) applyCredits(header *protocol.ShardHeader) error {
	for source, cursor := range header.Cursors {
		if sent := l.chain.states[header.RootHeight].Shards[source].Head.Sent[header.Shard]; cursor > sent {
			return fmt.Errorf("S9: cursor %d exceeds the %d final credits of shard %d", cursor, sent, source)
		}
		outbox := &l.shards[source].outboxes[header.Shard]
		for len(*outbox) > 0 && (*outbox)[0].end <= cursor {
			for _, next := range (*outbox)[0].credits {
				l.creditPayee(header, next)
			}
			*outbox = slices.Delete(*outbox, 0, 1)
		}
	}
	return nil
}

func (l *Ledger) creditPayee(header *protocol.ShardHeader, applied *credit) {
	l.shards[header.Shard].balances[header.Height][applied.Payee] += applied.Amount
	applied.shard, applied.height = header.Shard, header.Height
}

// countFees returns 1 for an open, and 0 for a void.
func countFees(transfer *protocol.Transfer) protocol.Amount {
	if transfer.GetKind() == protocol.KindOpen {
		return 1
	}
	return protocol.Amount(len(transfer.Payments))
}

func (l *Ledger) debitPayer(header *protocol.ShardHeader, transfer *protocol.Transfer, debit *protocol.Debit) (*outcome, error) {
	parameters := &l.chain.states[header.RootHeight].Parameters
	balances, fee, price := l.shards[header.Shard].balances[header.Height], parameters.Fee*countFees(transfer), parameters.AccountPrice
	if err := l.checkOwnership(header, transfer); err != nil {
		return nil, err
	}
	balance, exists := balances[transfer.Payer]
	locked := price + l.sumHeldFunds(transfer.Payer)
	switch signature, isSigned := l.signatures[transfer.BodyHash()]; {
	case !isSigned || signature != transfer.Signature:
		return nil, fmt.Errorf("S1: transfer %s is not signed by its payer", transfer.ID)
	case l.outcomes[transfer.Key()] != nil:
		return nil, fmt.Errorf("S7: transfer %s has a second outcome", transfer.ID)
	case header.Timestamp < transfer.AnchorTime || transfer.GetValidUntil() < header.Timestamp:
		return nil, fmt.Errorf("S7: transfer %s with anchor_time %d executes at time %d", transfer.ID, transfer.AnchorTime, header.Timestamp)
	case !exists:
		return nil, fmt.Errorf("S17: transfer %s debits an account that its shard does not hold", transfer.ID)
	case balance < fee+locked && fee > 0 && transfer.IsSignedByPayer():
		return nil, fmt.Errorf("P2: transfer %s takes fee %d from balance %d", transfer.ID, fee, balance)
	}
	executed := &outcome{debit: header, result: protocol.ResultInsufficientFunds}
	mayBeNew, err := l.checkDebit(header, transfer, debit)
	if err != nil {
		return nil, err
	}
	cost := transfer.Total() + debit.AccountPrice
	if mayBeNew && debit.Result != protocol.ResultCommitted {
		cost += price
	}
	if transfer.GetKind() == protocol.KindOpen {
		locked += transfer.Hold.Terms.Amount + transfer.Hold.Terms.ChargeReserve + price
	}
	if balance -= fee; balance >= cost+locked || !transfer.IsSignedByPayer() { // The hold funds a capture.
		balance, executed.result = balance-cost, protocol.ResultCommitted
		for _, payment := range transfer.Payments {
			next := &credit{Payment: payment, debit: header}
			executed.credits, l.creditsByPayee[payment.Payee] = append(executed.credits, next), append(l.creditsByPayee[payment.Payee], next)
		}
		if transfer.Hold != nil {
			err = l.applyHoldAction(transfer, debit.GetCharge(), price)
		}
	}
	balances[transfer.Payer], l.outcomes[transfer.Key()] = balance, executed
	return executed, err
}

func (l *Ledger) compareBalances(state *ledger.State, expected map[protocol.Address]protocol.Amount) error {
	// Imported accounts count only once the shard owns them.
	move := l.getSlotMap(state.Header()).FindMove(state.Header().Shard)
	isImported := func(key protocol.AccountKey, _ protocol.Amount) bool {
		return move != nil && slices.Contains(move.Slots, key.Slot())
	}
	for index, address := range l.accounts {
		if balance, _ := state.GetBalance(address); balance != expected[address] && !isImported(address.AccountKey(), balance) {
			return fmt.Errorf("P2: account %d has balance %d, expected %d", index, balance, expected[address])
		}
	}
	accounts := maps.Collect(state.Accounts())
	maps.DeleteFunc(accounts, isImported)
	if count := len(accounts); count != len(expected) {
		return fmt.Errorf("P2: the state has %d accounts, expected %d", count, len(expected))
	}
	return nil
}
