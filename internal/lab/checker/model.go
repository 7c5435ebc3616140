package checker

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
)

// balanceVersion is an account's balance after block.
type balanceVersion struct {
	block   *Block
	balance uint64
}

// account is a payer or payee of the history.
type account struct {
	index          uint64
	address        Address
	slot           int
	isInGenesis    bool
	initialBalance uint64 // In the state of its chain's base.
	versions       []balanceVersion
	debitCount     uint64     // The latest debit index in the run, or 0.
	holds          []openHold // Never modified in place, because holdVersions shares it.
	holdVersions   []holdVersion
}

func (a *account) String() string { return fmt.Sprintf("account %d", a.index) }

// findBalance returns the balance after the last block that satisfies isIncluded, as all earlier ones must.
func (a *account) findBalance(isIncluded func(*Block) bool) uint64 {
	count := sort.Search(len(a.versions), func(index int) bool { return !isIncluded(a.versions[index].block) })
	if count == 0 {
		return a.initialBalance
	}
	return a.versions[count-1].balance
}

// getBalance returns the balance after block, whose shard must own the account.
func (a *account) getBalance(block *Block) uint64 {
	return a.findBalance(func(other *Block) bool { return other.isAtOrBefore(block) })
}

// setBalance must be called in the order of Block.isAtOrBefore.
func (a *account) setBalance(block *Block, balance uint64) {
	if last := len(a.versions) - 1; last >= 0 && a.versions[last].block == block {
		a.versions = a.versions[:last]
	}
	a.versions = append(a.versions, balanceVersion{block, balance})
}

// transferKey has at most one outcome (S7).
type transferKey struct {
	payer Address
	id    string
}

// transferBody holds the signed fields that a history records.
type transferBody struct {
	transferKey
	validUntilMillis uint64
	payment          Payment
	morePayments     string
}

func newTransferBody(transfer *Transfer) transferBody {
	body := transferBody{transferKey: transferKey{transfer.Payer, transfer.ID}, validUntilMillis: transfer.ValidUntilMillis}
	if len(transfer.Payments) > 0 {
		body.payment = transfer.Payments[0]
	}
	if len(transfer.Payments) > 1 {
		body.morePayments = fmt.Sprintf("%x", transfer.Payments[1:])
	}
	return body
}

// execution is a transfer's position in the committed order.
type execution struct {
	*Transfer
	block         *Block
	batches       []*creditBatch // That hold its credits for other shards.
	shortfall     uint64         // The further balance with which a rejected transfer would have committed.
	unknownPayees []*account     // Those for which a committed transfer may cost the account price.
}

// model is the ledger that results from applying the final blocks one transfer at a time.
type model struct {
	chains           []chain
	owners           *ownership
	accountCount     uint64 // Of the genesis.
	startsAtGenesis  bool
	executions       []*execution // In the order of the replay.
	accountByIndex   map[uint64]*account
	accountByAddress map[Address]*account
	streams          [][]stream             // By source, then destination.
	creditsByBlock   map[*Block][][]Payment // The batches that each block applies.

	// executionByBody has an entry for each sent transfer, which is nil until the transfer executes.
	executionByBody map[transferBody]*execution
	executionByKey  map[transferKey]*execution

	orders     []*order // In the order of the history.
	orderByKey map[transferKey]*order
}

func newModel(h *history, chains []chain) *model {
	m := &model{
		accountCount: cmp.Or(h.start.AccountCount, math.MaxUint64), startsAtGenesis: h.before == nil,
		chains: chains, accountByIndex: map[uint64]*account{}, accountByAddress: map[Address]*account{},
		executionByBody: map[transferBody]*execution{}, executionByKey: map[transferKey]*execution{}, creditsByBlock: map[*Block][][]Payment{},
		orderByKey: map[transferKey]*order{},
	}
	for range chains {
		m.streams = append(m.streams, make([]stream, len(chains)))
	}
	m.loadAccounts(h.submissions)
	for _, sent := range h.submissions {
		m.executionByBody[m.getBody(sent)] = nil
	}
	for _, call := range h.orderCalls {
		m.addOrderCall(call)
	}
	if h.before != nil {
		for _, record := range h.accounts {
			m.loadAccount(record.Account).initialBalance = record.InitialBalance
		}
	}
	return m
}

func (m *model) newAccount(index uint64) *account {
	address := deriveAddress(index)
	created := &account{index: index, address: address, slot: address.getSlot(), isInGenesis: index < m.accountCount}
	if created.isInGenesis {
		created.initialBalance = developmentBalance
	}
	return created
}

func (m *model) addAccount(created *account) {
	m.accountByIndex[created.index], m.accountByAddress[created.address] = created, created
}

// loadAccount returns the development account at index, and creates it on first use.
func (m *model) loadAccount(index uint64) *account {
	if m.accountByIndex[index] == nil {
		m.addAccount(m.newAccount(index))
	}
	return m.accountByIndex[index]
}

// loadAccounts derives the addresses of all payers and payees in parallel, which is most of a check's work.
func (m *model) loadAccounts(submissions []*submission) {
	var indices []uint64
	for _, sent := range submissions {
		indices = append(indices, sent.From, sent.To)
		for _, payment := range sent.MorePayments {
			indices = append(indices, payment.To)
		}
	}
	slices.Sort(indices)
	indices = slices.Compact(indices)
	accounts, workerCount := make([]*account, len(indices)), runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for position := worker; position < len(indices); position += workerCount {
				accounts[position] = m.newAccount(indices[position])
			}
		})
	}
	workers.Wait()
	for _, created := range accounts {
		m.addAccount(created)
	}
}

// convertPayments returns the payments of a record.
func (m *model) convertPayments(to, amount uint64, morePayments []RecordPayment) []Payment {
	payments := []Payment{{m.loadAccount(to).address, amount}}
	for _, payment := range morePayments {
		payments = append(payments, Payment{m.loadAccount(payment.To).address, payment.Amount})
	}
	return payments
}

func (m *model) getBody(sent *submission) transferBody {
	payments := m.convertPayments(sent.To, sent.Amount, sent.MorePayments)
	if sent.Kind == KindOpen || sent.Kind == KindVoid {
		payments = nil
	}
	return newTransferBody(&Transfer{Payer: m.loadAccount(sent.From).address, ID: sent.ID, ValidUntilMillis: sent.ValidUntilMillis, Payments: payments})
}

// findExecution returns nil if no final block holds sent.
func (m *model) findExecution(sent *submission) *execution { return m.executionByBody[m.getBody(sent)] }

// addSaturating keeps an overflow from passing as a small amount.
func addSaturating(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }
