package rootnode

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxPooledOperationBytes bounds an operationPool.
	maxPooledOperationBytes = 8 << 20
	// operationOverheadBytes is charged for each operation, which bounds their number too.
	operationOverheadBytes = 2048
	// minLargeOperationBytes is the size from which an operation noticeably delays its block.
	minLargeOperationBytes = 4096
)

// operationPool holds each sender's operations in arrival order. Without forgeries, it verifies only those of the next proposal.
type operationPool struct {
	bls          crypto.BLS
	signer       *voting.Signer
	quota        *bounded.Quota
	reservations map[*protocol.Operation]*bounded.Reservation
	pending      []*protocol.Operation

	isPrechecking  bool
	precheckBudget int // The remaining background checks. Only a proposal that reports a forger renews it.
	// precheckResults holds whether a pending operation was valid in a final state. It affects only their order.
	precheckResults map[*protocol.Operation]bool
}

func newOperationPool(bls crypto.BLS, signer *voting.Signer) *operationPool {
	return &operationPool{
		bls: bls, signer: signer, quota: bounded.NewEvictingQuota(maxPooledOperationBytes), reservations: make(map[*protocol.Operation]*bounded.Reservation),
		precheckResults: make(map[*protocol.Operation]bool),
	}
}

// addOperation takes only the sender's own operations, at most one block's worth. It reports whether it has added operation.
func (p *operationPool) addOperation(from protocol.ValidatorID, operation *protocol.Operation) bool {
	heldCount := 0
	for _, held := range p.pending {
		if held.Sender == from {
			heldCount++
			if held.Signature == operation.Signature || heldCount == protocol.MaxBlockOperations {
				return false
			}
		}
	}
	if operation.Sender != from {
		return false
	}
	onEvict := func() { p.removeOperations(func(other *protocol.Operation) bool { return other == operation }) }
	if reservation, err := p.quota.Reserve(len(operation.Payload)+operationOverheadBytes, onEvict, uint64(from)); err == nil {
		p.reservations[operation], p.pending = reservation, append(p.pending, operation)
		return true
	}
	return false
}

func (p *operationPool) removeOperations(isRemoved func(*protocol.Operation) bool) {
	p.pending = slices.DeleteFunc(p.pending, func(operation *protocol.Operation) bool {
		if !isRemoved(operation) {
			return false
		}
		p.reservations[operation].Release()
		delete(p.reservations, operation)
		delete(p.precheckResults, operation)
		return true
	})
}

func (p *operationPool) pruneOperations(final *rootchain.State) {
	p.removeOperations(func(operation *protocol.Operation) bool {
		return len(final.Filter(wrapOperation(operation)).Operations) == 0
	})
}

// collectOperations returns valid operations that apply to parent. It adds the senders of invalid ones to blocked, and
// reports them. The reports come first, because a valid proof of the same fact would make them obsolete.
func (p *operationPool) collectOperations(parent *rootchain.State, blocked map[protocol.ValidatorID]bool, includesConflicts bool) []*protocol.Operation {
	var reports []*protocol.Operation
	checkCount, largeCount, maxLargeCount := 0, 0, getMaxLargeOperations(parent)
	candidates := func(yield func(*protocol.Operation) bool) {
		for _, operation := range p.listByPriority(parent) {
			isSkipped := blocked[operation.Sender] || len(operation.Payload) >= minLargeOperationBytes && largeCount == maxLargeCount ||
				!includesConflicts && rootchain.IsConflictProof(operation)
			if checkCount == protocol.MaxBlockOperations || !isSkipped && !yield(operation) {
				return
			}
		}
	}
	verified := parent.SelectOperations(candidates, func(operation *protocol.Operation) bool {
		if checkCount++; len(operation.Payload) >= minLargeOperationBytes {
			largeCount++
		}
		if parent.VerifySignatures(p.bls, wrapOperation(operation)) == nil {
			return true
		}
		if blocked[operation.Sender] = true; !parent.Validators[operation.Sender].HasSentInvalidOperation {
			reports = append(reports, p.signer.SignOperation(parent.NewOperation(&rootchain.InvalidOperation{Operation: *operation})))
		}
		return false
	})
	p.removeOperations(func(operation *protocol.Operation) bool { return blocked[operation.Sender] })
	if len(reports) > 0 {
		p.precheckBudget = len(p.pending)
	}
	return append(reports, verified...)
}

// precheckOperations searches in the background for the valid operations among forged ones. It checks no
// operation behind an invalid one of the same sender.
func (p *operationPool) precheckOperations(loop host.Host, getFinal func() *rootchain.State) {
	if p.precheckBudget <= 0 || p.isPrechecking {
		return
	}
	var batch []*protocol.Operation
	final, isSkipped := getFinal(), make(map[protocol.ValidatorID]bool)
	for _, operation := range p.pending {
		isValid, isChecked := p.precheckResults[operation]
		if isValid || isSkipped[operation.Sender] || final.Validators[operation.Sender].HasSentInvalidOperation || rootchain.IsKeyDealing(operation) {
			continue
		}
		if isSkipped[operation.Sender] = true; !isChecked && len(batch) < protocol.MaxBlockOperations {
			batch = append(batch, operation)
		}
	}
	if p.isPrechecking = len(batch) > 0; !p.isPrechecking {
		return
	}
	p.precheckBudget -= len(batch)
	results := make([]bool, len(batch))
	loop.RunBackground(func() {
		for index, operation := range batch {
			results[index] = final.VerifySignatures(p.bls, wrapOperation(operation)) == nil
		}
	}, func() {
		for index, operation := range batch {
			if p.reservations[operation] != nil {
				p.precheckResults[operation] = results[index]
			}
		}
		p.isPrechecking = false
		p.precheckOperations(loop, getFinal)
	})
}

// listByPriority gives half of a block's checks to key dealings, which have a deadline. The other operations take turns by
// class, so a flood delays only its own class. Each block starts at another sender, so that none can always be first.
func (p *operationPool) listByPriority(parent *rootchain.State) []*protocol.Operation {
	firstSender := protocol.ValidatorID(binary.BigEndian.Uint64(parent.BlockHash[:]) % uint64(len(parent.Validators)))
	slices.SortStableFunc(p.pending, func(a, b *protocol.Operation) int { return cmp.Compare(a.Sender-firstSender, b.Sender-firstSender) })
	var dealings, suspect []*protocol.Operation
	classes := map[operationClass][]*protocol.Operation{}
	for _, operation := range p.pending {
		switch isFirstOfSender := len(dealings) == 0 || dealings[len(dealings)-1].Sender != operation.Sender; {
		case len(dealings) < protocol.MaxBlockOperations/2 && rootchain.IsKeyDealing(operation) && isFirstOfSender &&
			!parent.Validators[operation.Sender].HasSentInvalidOperation && len(parent.Filter(wrapOperation(operation)).Operations) > 0:
			dealings = append(dealings, operation)
		case parent.Validators[operation.Sender].HasSentInvalidOperation:
			suspect = append(suspect, operation)
		default:
			class := operationClass{p.precheckResults[operation], parent.IsRepeatable(operation)}
			classes[class] = append(classes[class], operation)
		}
	}
	ordered := dealings
	for index := range p.pending {
		for _, class := range []operationClass{{true, false}, {true, true}, {false, false}, {false, true}} {
			if index < len(classes[class]) {
				ordered = append(ordered, classes[class][index])
			}
		}
	}
	return append(ordered, suspect...)
}

// operationClass tells whether a background check has found an operation valid, and whether faulty validators can repeat valid ones of its kind.
type operationClass struct{ isPrechecked, isRepeatable bool }

// getMaxLargeOperations returns the limit for one block, which spreads the dealings of a key generation over
// about half of an epoch.
func getMaxLargeOperations(state *rootchain.State) int {
	return 1 + state.Parameters.BeaconSize/max(int(rootchain.GetEpochDuration(state)/state.Parameters.RootInterval), 1)
}

func wrapOperation(operation *protocol.Operation) *protocol.RootBody {
	return &protocol.RootBody{Operations: []*protocol.Operation{operation}}
}
