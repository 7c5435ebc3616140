package creditmodel_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

// rule is one clause of S18-S24.
type rule string

const (
	proveDigest          rule = "S18 an entry proves its digest under its outbox root"
	refuseLaterBatches   rule = "S18 a claim covers no batch that the inbox lacks"
	refuseEmptyBatch     rule = "S18 no batch is empty"
	matchTerm            rule = "S19 a confirmation compares the term"
	matchOutboxRoot      rule = "S19 a confirmation compares the outbox root"
	dropOnlySuffix       rule = "S19 an entry stays while a later one is undecided"
	neverTimeOut         rule = "S19 no entry times out"
	removeDeliveredEntry rule = "S20 a delivery removes the matching entry"
	keepAfterMatch       rule = "S20 a matching delivery keeps the later entries"
	clearOnMismatch      rule = "S20 a mismatch removes all entries"
	rememberConfirmation rule = "S21 a confirmation outlasts its header"
	proveHead            rule = "S22 a balance proof is of the head"
	proveOwner           rule = "S22 a balance proof is of the owner"
	proveAllEntries      rule = "S22 a balance proof has all entries"
	proveStatus          rule = "S22 a balance proof counts only confirmed entries"
	orderByRootHeight    rule = "S22 a session orders reads by root height"
	deferRejection       rule = "S23 undecided entries defer a rejection"
	saturateSum          rule = "S23 their sum saturates"
	sealAppliedCredits   rule = "S24 a seal uses applied cursors"
)

var (
	errForged   = errors.New("a balance differs from the final debits")
	errLost     = errors.New("the account's owner lacks a settled credit")
	errDetached = errors.New("the inbox does not continue the applied stream")
	errStale    = errors.New("a client accepts a balance without a settled credit")
	errRejected = errors.New("a block can reject a transfer of the settled credits")
)

func checkThat(holds bool, violation error) error {
	if holds {
		return nil
	}
	return violation
}

// sumCredits returns the balance with the staged credits below position end.
func (d *shard) sumCredits(end uint8, isSaturating bool) uint8 {
	sum, position := d.balance, d.cursor
	for _, e := range d.entries.getElements() {
		amount := e.batch.getAmount()
		if isSaturating {
			amount = min(amount, math.MaxUint8-sum)
		}
		if position += e.batch.countCredits(); position <= end {
			sum += amount
		}
	}
	return sum
}

// proveBalance returns the lowest or highest balance that the destination can prove at the root height of s.
func (m model) proveBalance(s *state) (balance uint8, isProvable bool) {
	end := s.getSettledCount()
	switch m.omittedRule {
	case proveHead, proveAllEntries: // The leaf of a header that is not a head has no status.
		end = 0
	case proveStatus:
		end = math.MaxUint8
	default:
	}
	return s.head.sumCredits(end, false), m.isOwner(s.head.phase) && (m.isOwner(s.root.phase) || !m.hasRule(proveOwner))
}

// checkState checks conservation and the three properties of `settled`.
func (m model) checkState(s *state) error {
	head, first, settled := &s.head, s.head.entries.elements[0], s.getSettledCount()
	balance, isProvable := m.proveBalance(s)
	isExported := !m.isSlotArriving && s.root.phase == slotMoved
	return cmp.Or(
		checkThat(settled <= s.root.sent && head.balance == head.cursor && head.digest == hashSentBatches(head.cursor), errForged),
		checkThat(head.sumCredits(settled, true) <= settled && (!isProvable || balance <= settled), errForged),
		checkThat(head.sumCredits(settled, true) == settled && (!isExported || head.balance == s.root.sent), errLost),
		checkThat(head.entries.length == 0 || first.digest == head.digest.extendBy(first.batch), errDetached),
		// The next owner may have settled further payments.
		checkThat(!isProvable || balance == settled && !isExported, errStale),
		// Every block is a head in some state, so this covers the transfers of all later blocks.
		checkThat(m.getRejectionLimit(head) >= settled, errRejected),
	)
}

// getRejectionLimit returns the highest amount whose transfer the block of d may not reject.
func (m model) getRejectionLimit(d *shard) uint8 {
	if !m.hasRule(deferRejection) {
		return d.balance
	}
	return d.sumCredits(math.MaxUint8, m.hasRule(saturateSum))
}

// checkStep checks that `settled` is irrevocable, and that a session accepts no lower balance after a higher one.
func (m model) checkStep(before, after *state, isSameHead bool) error {
	oldBalance, wasProvable := m.proveBalance(before)
	newBalance, isProvable := m.proveBalance(after)
	acceptsOldProof := isSameHead && !m.hasRule(orderByRootHeight) && wasProvable && isProvable
	return cmp.Or(
		checkThat(after.getSettledCount() >= before.getSettledCount(), errLost),
		checkThat(!acceptsOldProof || oldBalance >= newBalance, errStale),
	)
}

// searchStates runs a breadth-first search, and returns the first violation with the steps that lead to it.
func (m model) searchStates() (stateCount int, err error) {
	type node struct {
		state       state
		step        string
		parentIndex int
	}
	nodes, isVisited := []node{{}}, map[state]bool{{}: true}
	for index := 0; index < len(nodes) && err == nil; index++ {
		current := nodes[index].state
		visit := func(step string, next state, isSameHead bool) {
			if err != nil {
				return
			}
			if err = m.checkStep(&current, &next, isSameHead); err != nil || !isVisited[next] {
				isVisited[next], nodes, err = true, append(nodes, node{next, step, index}), cmp.Or(err, m.checkState(&next))
			}
		}
		m.visitRootSteps(current, func(step string, next state) { visit(step, next, true) })
		m.visitBlocks(current, func(step string, next state) { visit(step, next, false) })
	}
	for index := len(nodes) - 1; err != nil && index > 0; index = nodes[index].parentIndex {
		err = fmt.Errorf("%w\nafter %s: %+v", err, nodes[index].step, nodes[index].state)
	}
	return len(nodes), err
}

func TestStagedCreditsAreSafeInEveryReachableState(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, isSlotArriving := range []bool{false, true} {
		t.Run(fmt.Sprintf("isSlotArriving=%t", isSlotArriving), func(t *testing.T) {
			t.Parallel()
			stateCount, err := model{isSlotArriving: isSlotArriving}.searchStates()
			require.NoError(t, err)
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEachRuleOfStagedCreditsIsNecessary(t *testing.T) {
	longtest.SkipIfShort(t)
	for expected, rules := range map[error][]rule{
		errForged:   {proveDigest, refuseEmptyBatch, matchOutboxRoot, proveStatus},
		errDetached: {removeDeliveredEntry, clearOnMismatch},
		errLost:     {refuseLaterBatches, matchTerm, dropOnlySuffix, neverTimeOut, keepAfterMatch, rememberConfirmation, sealAppliedCredits},
		errStale:    {proveHead, proveOwner, proveAllEntries, orderByRootHeight},
		errRejected: {deferRejection, saturateSum},
	} {
		for _, omitted := range rules {
			t.Run(string(omitted), func(t *testing.T) {
				t.Parallel()
				_, err := model{omittedRule: omitted}.searchStates()
				require.ErrorIs(t, err, expected)
			})
		}
	}
}
