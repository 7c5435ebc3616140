package rootchain

import (
	"fmt"
	"iter"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Operation kinds. The values are part of the protocol.
const (
	kindShardConflict protocol.OperationKind = iota
	kindRootConflict
	kindForgery
	kindKeyDealing
	kindKeyComplaint
	kindKeyConfirmation
	kindMembership
	kindHeartbeat
	kindInvalidOperation
	kindOwner
	kindStartNotice
)

// Action is the decoded payload of a protocol.Operation.
type Action interface {
	codec.Value
	getKind() protocol.OperationKind
	// checkState is cheap. It fails if the action does not apply to s, so also once it is recorded.
	checkState(s *State, sender protocol.ValidatorID) error
	// verifyProof does the expensive checks, after checkState. Only root members run it.
	verifyProof(s *State, bls crypto.BLS, sender protocol.ValidatorID) error
	// applyTo runs after checkState has passed on t.state. It must not panic on an unverified action.
	applyTo(t *transition, sender protocol.ValidatorID)
}

func newAction(kind protocol.OperationKind) (Action, error) {
	switch kind {
	case kindMembership:
		return new(MembershipAction), nil
	case kindOwner:
		return new(OwnerAction), nil
	case kindStartNotice:
		return new(StartNotice), nil
	case kindHeartbeat:
		return new(HeartbeatAction), nil
	case kindInvalidOperation:
		return new(InvalidOperation), nil
	case kindShardConflict:
		return new(ShardConflict), nil
	case kindRootConflict:
		return new(RootConflict), nil
	case kindForgery:
		return new(Forgery), nil
	case kindKeyDealing:
		return new(KeyDealing), nil
	case kindKeyComplaint:
		return new(KeyComplaint), nil
	case kindKeyConfirmation:
		return new(KeyConfirmation), nil
	}
	return nil, fmt.Errorf("operation kind %d is unknown", kind)
}

// NewOperation returns action as an unsigned operation of the current epoch.
func (s *State) NewOperation(action Action) *protocol.Operation {
	return &protocol.Operation{Epoch: s.Epoch, Kind: action.getKind(), Payload: codec.Encode(action)}
}

func findValidator(s *State, id protocol.ValidatorID) (*Validator, error) {
	if int(id) >= len(s.Validators) {
		return nil, fmt.Errorf("validator %d is not in the registry of %d", id, len(s.Validators))
	}
	return &s.Validators[id], nil
}

// decodeOperation returns the action of operation if it applies to s.
func decodeOperation(s *State, operation *protocol.Operation) (Action, error) {
	if operation.Epoch > s.Epoch || operation.Epoch+1 < s.Epoch {
		return nil, fmt.Errorf("operation of epoch %d is invalid in epoch %d", operation.Epoch, s.Epoch)
	}
	if err := checkSender(s, operation.Sender); err != nil {
		return nil, err
	}
	// A pool may have verified it with the sender's previous identity key.
	if s.Validators[operation.Sender].hadOtherKeys(operation.Epoch) {
		return nil, fmt.Errorf("validator %d has replaced its keys since epoch %d", operation.Sender, operation.Epoch)
	}
	action, err := newAction(operation.Kind)
	if err != nil {
		return nil, err
	}
	if err := codec.Decode(operation.Payload, action); err != nil {
		return nil, err
	}
	return action, action.checkState(s, operation.Sender)
}

func isOperationPending(s *State, operation *protocol.Operation) bool {
	_, err := decodeOperation(s, operation)
	return err == nil
}

// decodeSignedOperation is decodeOperation with a check of the sender's signature.
func decodeSignedOperation(s *State, operation *protocol.Operation) (Action, error) {
	action, err := decodeOperation(s, operation)
	if err == nil && !crypto.VerifySignature(s.Validators[operation.Sender].Identity, s.Network.OperationMessage(operation), operation.Signature) {
		return nil, fmt.Errorf("operation of validator %d: %w", operation.Sender, protocol.ErrInvalidSignature)
	}
	return action, err
}

func (v verifier) verifyOperation(operation *protocol.Operation) error {
	action, err := decodeSignedOperation(v.state, operation)
	if err != nil {
		return err
	}
	return action.verifyProof(v.state, v.bls, operation.Sender)
}

// checkOperation also checks the parent state, on which voters verify the operation.
func checkOperation(t *transition, operation *protocol.Operation) (Action, error) {
	if t.operationCount == protocol.MaxBlockOperations {
		return nil, fmt.Errorf("block already has %d operations", t.operationCount)
	}
	action, err := decodeOperation(t.parent, operation)
	if err != nil {
		return nil, err
	}
	return action, action.checkState(t.state, operation.Sender)
}

func applyOperation(t *transition, operation *protocol.Operation) error {
	action, err := checkOperation(t, operation)
	if err == nil {
		action.applyTo(t, operation.Sender)
		t.operationCount++
	}
	return err
}

// SelectOperations returns the first candidates that one block can apply together. It calls isValid only for a
// candidate that applies after the selected ones, so that a pool need not verify several proofs of one fact.
func (s *State) SelectOperations(candidates iter.Seq[*protocol.Operation], isValid func(*protocol.Operation) bool) (selected []*protocol.Operation) {
	t := newTransition(s, s.lastView, s.Timestamp)
	for operation := range candidates {
		if _, err := checkOperation(t, operation); err == nil && isValid(operation) && applyOperation(t, operation) == nil {
			selected = append(selected, operation)
		}
	}
	return selected
}
