package rootchain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// An incarnation is a part of the chain that ends once as many root members as a fork needs have restarted. Only a
// conflict of the current one is penalized, and a member votes for no such penalty until its own start is recorded.
//
// So if a reverted quorum notarizes a penalty, the starts of its honest members precede it, and have ended an incarnation.
// The current one's id then depends on a nonce from after the revert, and no statement of the lost chain names it (S13).

// recordedStart is a validator's latest StartNotice of the current incarnation.
type recordedStart struct {
	validator protocol.ValidatorID
	nonce     protocol.Hash
}

// Code implements codec.Value.
func (r *recordedStart) Code(c *codec.Codec) {
	codec.Uint(c, &r.validator)
	r.nonce.Code(c)
}

// StartNotice records that its sender's process has started.
type StartNotice struct {
	// Incarnation keeps a faulty leader from counting one notice in several incarnations.
	Incarnation protocol.RootID
	// Nonce is drawn by the process, so no block from before its start has it.
	Nonce protocol.Hash
}

// Code implements codec.Value.
func (n *StartNotice) Code(c *codec.Codec) {
	n.Incarnation.Code(c)
	n.Nonce.Code(c)
}

func (*StartNotice) getKind() protocol.OperationKind { return kindStartNotice }

func (n *StartNotice) checkState(s *State, sender protocol.ValidatorID) error {
	switch {
	case !s.HasRootSeat(sender):
		return fmt.Errorf("validator %d has no seat in this root or the next", sender)
	case s.HasStart(sender, n.Nonce):
		return errors.New("the start is already recorded")
	}
	return checkIncarnation(s, n.Incarnation)
}

func (*StartNotice) verifyProof(*State, crypto.BLS, protocol.ValidatorID) error { return nil }

func (n *StartNotice) applyTo(t *transition, sender protocol.ValidatorID) {
	s := t.state
	s.starts = slices.DeleteFunc(slices.Clone(s.starts), func(start recordedStart) bool { return start.validator == sender })
	s.starts = append(s.starts, recordedStart{sender, n.Nonce})
}

// GetIncarnation returns the RootID of the block that ended the previous incarnation, or the zero value in the first one.
func (s *State) GetIncarnation() protocol.RootID { return s.incarnation }

// HasRootSeat reports whether validator id is a member of the root in this epoch, or is assigned to the next one's.
func (s *State) HasRootSeat(id protocol.ValidatorID) bool {
	return s.Assignment.Root.HasMember(id) || s.NextAssignment != nil && s.NextAssignment.Root.HasMember(id)
}

// HasStart reports whether nonce is that of the latest StartNotice of validator id in this incarnation. That holds at least
// in the state after the notice's block.
func (s *State) HasStart(id protocol.ValidatorID, nonce protocol.Hash) bool {
	return slices.Contains(s.starts, recordedStart{id, nonce})
}

// IsStartNotice reports whether operation holds a StartNotice.
func IsStartNotice(operation *protocol.Operation) bool { return operation.Kind == kindStartNotice }

// IsConflictProof reports whether operation holds a ShardConflict or a RootConflict.
func IsConflictProof(operation *protocol.Operation) bool {
	return operation.Kind == kindShardConflict || operation.Kind == kindRootConflict
}

func checkIncarnation(s *State, incarnation protocol.RootID) error {
	if incarnation != s.incarnation {
		return fmt.Errorf("incarnation is %s, expected %s", incarnation, s.incarnation)
	}
	return nil
}

// advanceIncarnation runs before the items of a block. The threshold is the fewest honest signers of a notarization, which
// the faulty members alone do not reach.
func advanceIncarnation(s, parent *State) {
	members := parent.Assignment.Root.Members
	missingCount := 2*protocol.RootQuorum(len(members)) - len(members)
	for _, start := range parent.starts {
		if _, isMember := slices.BinarySearch(members, start.validator); isMember {
			missingCount--
		}
	}
	if missingCount <= 0 {
		s.incarnation, s.starts = parent.GetRootID(), nil
	}
}
