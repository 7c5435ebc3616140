package rootchain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// An incarnation is a part of the chain. It becomes void once as many root members as a fork needs have restarted since it began.
// No conflict of a void one is penalized, and a member votes for no penalty of a conflict until its own start is recorded.
//
// So if a reverted quorum notarizes a penalty, the starts of its honest members precede it, and have voided each incarnation
// from before the revert. The ids of the others depend on a nonce from after it, so no statement of the lost chain names one (S13).
//
// In version 4, an incarnation lasts until it is void. From version 5, each block with a notice ends one, so that the
// starts from before a conflict do not count against its proof.

const (
	// endMarker is the validator of a recordedStart that ends an incarnation, whose id is the prefix of its nonce.
	endMarker = protocol.ValidatorID(protocol.MaxValidators)
	// maxEndedIncarnations bounds the end markers. Faulty members can add one in each block, and so limit a proof to that many blocks.
	maxEndedIncarnations = 4096
)

// recordedStart is a validator's latest StartNotice, or an end marker. State.starts has those of the valid incarnations, oldest first.
type recordedStart struct {
	validator protocol.ValidatorID
	nonce     protocol.Hash
}

// Code implements codec.Value.
func (r *recordedStart) Code(c *codec.Codec) {
	codec.Uint(c, &r.validator)
	r.nonce.Code(c)
}

func (r recordedStart) isEndMarker() bool { return r.validator == endMarker }

func newEndMarker(incarnation protocol.RootID) recordedStart {
	marker := recordedStart{validator: endMarker}
	copy(marker.nonce[:], incarnation[:])
	return marker
}

// StartNotice records that its sender's process has started.
type StartNotice struct {
	// Incarnation keeps a faulty leader from counting one notice twice.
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
	starts, err := listStartsSince(s, n.Incarnation)
	switch {
	case !s.HasRootSeat(sender):
		return fmt.Errorf("validator %d has no seat in this root or the next", sender)
	case s.HasStart(sender, n.Nonce):
		return errors.New("the start is already recorded")
	case s.ProtocolVersion >= protocol.Version5 && hasStartOf(starts, sender):
		return fmt.Errorf("a start of validator %d is recorded since incarnation %s began", sender, n.Incarnation)
	}
	return err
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

// HasStart reports whether nonce is that of the latest StartNotice of validator id in a valid incarnation. That holds at least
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

func hasStartOf(starts []recordedStart, id protocol.ValidatorID) bool {
	return slices.ContainsFunc(starts, func(start recordedStart) bool { return start.validator == id })
}

// listStartsSince returns the part of s.starts from the beginning of incarnation, or an error if that is void or of another chain.
func listStartsSince(s *State, incarnation protocol.RootID) ([]recordedStart, error) {
	index := len(s.starts)
	if incarnation != s.incarnation {
		if index = slices.Index(s.starts, newEndMarker(incarnation)); index < 0 {
			return nil, fmt.Errorf("incarnation %s is void or unknown; the current one is %s", incarnation, s.incarnation)
		}
	}
	for index > 0 && !s.starts[index-1].isEndMarker() {
		index--
	}
	return s.starts[index:], nil
}

// CheckIncarnation returns an error unless a conflict in incarnation can be penalized.
func (s *State) CheckIncarnation(incarnation protocol.RootID) error {
	_, err := listStartsSince(s, incarnation)
	return err
}

// advanceIncarnation runs before the items of a block.
func advanceIncarnation(s, parent *State) {
	voidCount := countVoidStarts(parent)
	isEnded := voidCount > 0
	if parent.ProtocolVersion >= protocol.Version5 {
		isEnded = len(parent.starts) > 0 && !parent.starts[len(parent.starts)-1].isEndMarker()
	}
	if isEnded {
		s.incarnation, s.starts = parent.GetRootID(), append(slices.Clip(s.starts), newEndMarker(parent.incarnation))
	}
	if voidCount > 0 { // The rest of that incarnation goes too.
		rest := s.starts[voidCount-1:]
		s.starts = append([]recordedStart(nil), rest[slices.IndexFunc(rest, recordedStart.isEndMarker)+1:]...)
	}
}

// countVoidStarts returns a number of entries of s.starts that ends within the latest void incarnation, or 0. The threshold is the
// fewest honest signers of a notarization, which the faulty members alone do not reach.
func countVoidStarts(s *State) int {
	members := s.Assignment.Root.Members
	missingCount, markerCount := 2*protocol.RootQuorum(len(members))-len(members), 0
	for index, start := range slices.Backward(s.starts) {
		if start.isEndMarker() {
			markerCount++
		} else if _, isMember := slices.BinarySearch(members, start.validator); isMember {
			missingCount--
		}
		if missingCount == 0 || markerCount > maxEndedIncarnations {
			return index + 1
		}
	}
	return 0
}
