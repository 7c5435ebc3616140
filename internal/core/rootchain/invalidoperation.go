package rootchain

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// InvalidOperation is a root leader's report of a signed operation whose proof fails. It sets the sender's
// HasSentInvalidOperation. That is no penalty, because an honest sender may have verified the proof on another state.
type InvalidOperation struct{ protocol.Operation }

func (*InvalidOperation) getKind() protocol.OperationKind { return kindInvalidOperation }

func (a *InvalidOperation) checkState(s *State, _ protocol.ValidatorID) error {
	if a.Kind == kindInvalidOperation {
		return errors.New("the reported operation is itself a report")
	}
	_, err := decodeOperation(s, &a.Operation)
	if err == nil && s.Validators[a.Sender].HasSentInvalidOperation {
		return fmt.Errorf("an invalid operation of validator %d is already recorded", a.Sender)
	}
	return err
}

func (a *InvalidOperation) verifyProof(s *State, bls crypto.BLS, _ protocol.ValidatorID) error {
	action, err := decodeSignedOperation(s, &a.Operation)
	if err == nil && action.verifyProof(s, bls, a.Sender) == nil {
		return fmt.Errorf("the reported operation of validator %d is valid", a.Sender)
	}
	return err
}

func (a *InvalidOperation) applyTo(t *transition, _ protocol.ValidatorID) {
	t.editValidator(a.Sender).HasSentInvalidOperation = true
}

// IsReportable reports whether an InvalidOperation could hold operation if its proof failed. A pool takes no other.
func (s *State) IsReportable(operation *protocol.Operation) bool {
	if operation.Kind == kindInvalidOperation || codec.MeasureSize(operation) > protocol.MaxOperationSize {
		return false
	}
	_, err := decodeSignedOperation(s, operation)
	return err == nil
}

// IsRepeatable reports whether operation is a heartbeat, a second start or a registered validator's request. Faulty validators can
// send valid ones without a limit on their total, whereas each valid proof or join costs them a seat or a bond.
func (s *State) IsRepeatable(operation *protocol.Operation) bool {
	var request protocol.MembershipRequest
	if operation.Kind != kindMembership || codec.Decode(operation.Payload, &request) != nil {
		return operation.Kind == kindHeartbeat || IsStartNotice(operation) && hasStartOf(s.starts, operation.Sender)
	}
	_, isRegistered := s.FindIdentity(request.Info.Identity)
	return isRegistered
}
