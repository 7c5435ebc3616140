package ledger

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// From protocol.Version5 on, a shard remembers each run of an accounts table in which a witness has shown a payee. Any other
// account of that run and owner then needs only a protocol.AccountLeaf, which voters check and no block stores.

// leafTarget is an account that a leaf must prove.
type leafTarget struct {
	key protocol.AccountKey
	// ownedSlots has a bit for each slot in the partition of key that has the same owner. A run proves nothing about other
	// slots: a faulty leader can import false records for a move, which then fails.
	ownedSlots [16]byte
}

// assumedPayee is a payee that a block treats as existing, without a proof in its body.
type assumedPayee struct {
	leafTarget
	transferIndex, paymentIndex int
}

func (s *State) newLeafTarget(key protocol.AccountKey) leafTarget {
	target, slot := leafTarget{key: key}, key.Slot()
	slotCount := protocol.Slot(protocol.SlotCount >> protocol.TableAccounts.GetLayout().PartitionBits)
	for offset, owner := range s.owners[slot-slot%slotCount:][:slotCount] {
		if owner == s.owners[slot] {
			target.ownedSlots[offset/8] |= 1 << (offset % 8)
		}
	}
	return target
}

// deriveRecords returns the keys in protocol.TablePayees for a run that has t. Together they hold a whole hash: with only one,
// 2^80 steps would find an invented run that collides with the key of a payee. They share a partition, so they are forgotten together.
func (t *leafTarget) deriveRecords(runHash protocol.Hash) (records [2]protocol.AccountKey) {
	hash := crypto.Sum(crypto.DomainRememberedRun, runHash[:], t.ownedSlots[:])
	records[0], records[1] = protocol.AccountKey(hash[:]), protocol.AccountKey(hash[len(hash)-len(records[1]):])
	records[1][0] = records[0][0]
	return records
}

func (s *State) hasPayeeRecord(key protocol.AccountKey) bool {
	_, found := s.tables[protocol.TablePayees].Get(key[:])
	return found
}

func (s *State) remembersRun(runHash protocol.Hash, target leafTarget) bool {
	records := target.deriveRecords(runHash)
	return s.hasPayeeRecord(records[0]) && s.hasPayeeRecord(records[1])
}

// appendRunRecords appends the records that s lacks for the runs in the witnesses of transfers.
func (s *State) appendRunRecords(records []byte, transfers []*protocol.Transfer) []byte {
	if !s.config.GetRuleSet().AllowsLeaves() {
		return records
	}
	isAppended := make(map[protocol.AccountKey]bool)
	for _, transfer := range transfers {
		for _, proof := range transfer.Witness.GetProofs() {
			_, runHash, found := proof.FindLeaf()
			if !found {
				continue
			}
			target := s.newLeafTarget(proof.Payee.AccountKey())
			for _, record := range target.deriveRecords(runHash) {
				if !isAppended[record] && !s.hasPayeeRecord(record) {
					isAppended[record], records = true, append(records, record[:]...)
				}
			}
		}
	}
	return records
}

// AttachProofs returns a copy of transfer with proofs, each of which is for one of its payees. It has only the leaf of those
// whose run s remembers.
func (s *State) AttachProofs(transfer *protocol.Transfer, proofs []*protocol.PayeeProof) *protocol.Transfer {
	var leaves []protocol.AccountLeaf
	var remainingProofs []*protocol.PayeeProof
	for _, proof := range proofs {
		if leaf, runHash, found := proof.FindLeaf(); found && s.remembersRun(runHash, s.newLeafTarget(proof.Payee.AccountKey())) {
			index := slices.IndexFunc(transfer.Payments, func(payment protocol.Payment) bool { return payment.Payee == proof.Payee })
			leaves = append(leaves, protocol.NewAccountLeaf(index, leaf))
		} else {
			remainingProofs = append(remainingProofs, proof)
		}
	}
	return transfer.WithLeaves(leaves, remainingProofs...)
}

// requireLeaf takes a payee that needs a proof, and has no protocol.PayeeProof. With a nil view, it leaves the check to ValidateLeaves.
func (t *transferSet) requireLeaf(view RootView, transfer *loadedTransfer, payee *account) error {
	paymentIndex, allowsLeaves := slices.Index(transfer.payees, payee), t.parent.config.GetRuleSet().AllowsLeaves()
	switch {
	case allowsLeaves && view == nil:
		t.assumed = append(t.assumed, assumedPayee{t.parent.newLeafTarget(payee.key), len(t.outcomes), paymentIndex})
	case !allowsLeaves || !t.parent.hasValidLeaf(transfer.Transfer, paymentIndex, t.parent.newLeafTarget(payee.key)):
		return ErrPayeeUnproved // Each first admission gets it, and formatting an address would cost more than its proof.
	}
	return nil
}

func (s *State) hasValidLeaf(transfer *protocol.Transfer, paymentIndex int, target leafTarget) bool {
	leaf := transfer.Witness.FindLeaf(paymentIndex)
	if leaf == nil {
		return false
	}
	runHash, err := leaf.ComputeRunHash(target.key)
	return err == nil && s.remembersRun(runHash, target)
}

// ValidateLeaves checks that the leaves of a proposed block prove each payee that it treats as existing. execution is the
// result of Execute for that block after s. A final block has no leaves, and needs none.
func (s *State) ValidateLeaves(block *protocol.ShardBlock, execution *Execution) error {
	for _, payee := range execution.assumed {
		if transfer := block.Body.Transfers[payee.transferIndex]; !s.hasValidLeaf(transfer, payee.paymentIndex, payee.leafTarget) {
			return wrapTransferError(block, transfer, fmt.Errorf("%w: %s", ErrPayeeUnproved, transfer.Payments[payee.paymentIndex].Payee))
		}
	}
	return nil
}
