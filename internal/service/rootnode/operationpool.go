package rootnode

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/crypto"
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

// operationPool holds each sender's operations in arrival order, and verifies only those of the next proposal.
type operationPool struct {
	bls          crypto.BLS
	quota        *bounded.EvictingQuota
	reservations map[*protocol.Operation]*bounded.Reservation
	pending      []*protocol.Operation
}

func newOperationPool(bls crypto.BLS) *operationPool {
	return &operationPool{bls: bls, quota: bounded.NewEvictingQuota(maxPooledOperationBytes), reservations: make(map[*protocol.Operation]*bounded.Reservation)}
}

// addOperation takes only the sender's own operations, at most one block's worth.
func (p *operationPool) addOperation(from protocol.ValidatorID, operation *protocol.Operation) {
	heldCount := 0
	for _, held := range p.pending {
		if held.Sender == from {
			heldCount++
			if held.Signature == operation.Signature || heldCount == protocol.MaxBlockOperations {
				return
			}
		}
	}
	if operation.Sender != from {
		return
	}
	onEvict := func() { p.removeOperations(func(other *protocol.Operation) bool { return other == operation }) }
	if reservation, err := p.quota.Reserve(len(operation.Payload)+operationOverheadBytes, onEvict, uint64(from)); err == nil {
		p.reservations[operation], p.pending = reservation, append(p.pending, operation)
	}
}

func (p *operationPool) removeOperations(isRemoved func(*protocol.Operation) bool) {
	p.pending = slices.DeleteFunc(p.pending, func(operation *protocol.Operation) bool {
		if !isRemoved(operation) {
			return false
		}
		p.reservations[operation].Release()
		delete(p.reservations, operation)
		return true
	})
}

func (p *operationPool) pruneOperations(final *rootchain.State) {
	p.removeOperations(func(operation *protocol.Operation) bool {
		return len(final.Filter(wrapOperation(operation)).Operations) == 0
	})
}

// collectOperations returns valid operations that apply to parent, and adds the senders of invalid ones to blocked.
// Each block starts at another sender: in arrival order, invalid operations could take all checks of every leader.
func (p *operationPool) collectOperations(parent *rootchain.State, blocked map[protocol.ValidatorID]bool) (verified []*protocol.Operation) {
	firstSender := protocol.ValidatorID(binary.BigEndian.Uint64(parent.BlockHash[:]) % uint64(len(parent.Validators)))
	slices.SortStableFunc(p.pending, func(a, b *protocol.Operation) int { return cmp.Compare(a.Sender-firstSender, b.Sender-firstSender) })
	largeCount := 0
	for _, operation := range parent.SelectOperations(p.listDealingsFirst(parent)) {
		if len(operation.Payload) >= minLargeOperationBytes {
			largeCount++
			if largeCount > getMaxLargeOperations(parent) {
				continue
			}
		}
		if parent.VerifySignatures(p.bls, wrapOperation(operation)) == nil {
			verified = append(verified, operation)
		} else {
			blocked[operation.Sender] = true
		}
	}
	p.removeOperations(func(operation *protocol.Operation) bool { return blocked[operation.Sender] })
	return verified
}

// listDealingsFirst gives half of a block's checks to key dealings. They have a deadline, and only the key's holders
// can forge one, whereas any validator can forge other operations.
func (p *operationPool) listDealingsFirst(parent *rootchain.State) []*protocol.Operation {
	var dealings, others []*protocol.Operation
	for _, operation := range p.pending {
		isFirstOfSender := len(dealings) == 0 || dealings[len(dealings)-1].Sender != operation.Sender
		if len(dealings) < protocol.MaxBlockOperations/2 && rootchain.IsKeyDealing(operation) && isFirstOfSender &&
			len(parent.Filter(wrapOperation(operation)).Operations) > 0 {
			dealings = append(dealings, operation)
		} else {
			others = append(others, operation)
		}
	}
	return append(dealings, others...)
}

// getMaxLargeOperations returns the limit for one block, which spreads the dealings of a key generation over
// about half of an epoch.
func getMaxLargeOperations(state *rootchain.State) int {
	return 1 + state.Parameters.BeaconSize/max(int(rootchain.GetEpochDuration(state)/state.Parameters.RootInterval), 1)
}

func wrapOperation(operation *protocol.Operation) *protocol.RootBody {
	return &protocol.RootBody{Operations: []*protocol.Operation{operation}}
}
