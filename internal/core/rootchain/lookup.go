package rootchain

import (
	"fmt"
	"strconv"

	"github.com/salvora/salvora/protocol"
)

// LookUpValidator returns the validator whose index or address is text.
func (s *State) LookUpValidator(text string) (protocol.ValidatorID, error) {
	if index, err := strconv.Atoi(text); err == nil && index >= 0 && index < len(s.Validators) {
		return protocol.ValidatorID(index), nil
	}
	if address, err := protocol.ParseAddress(text); err == nil {
		if id, isRegistered := s.FindIdentity(address); isRegistered {
			return id, nil
		}
	}
	return 0, fmt.Errorf("validator is %q, expected an index below %d or a validator's address", text, len(s.Validators))
}

// ExplainTrust names the rule from which the trust of validator id follows.
func (s *State) ExplainTrust(id protocol.ValidatorID) string {
	switch validator := &s.Validators[id]; {
	case validator.Penalty.IsBanned:
		return "banned for a forgery or a false key share"
	case validator.Penalty.HasEquivocated:
		return "it has signed two conflicting statements, and loses its seat"
	case validator.ProbationEpochs > 0:
		return fmt.Sprintf("a new validator, with full trust after %d more epochs with a correct vote", validator.ProbationEpochs)
	}
	return "only a proof of misbehavior can lower it"
}

// ExplainCapacity names the source of the capacity of validator id.
func (s *State) ExplainCapacity(id protocol.ValidatorID) string {
	evidence := s.Evidence.GetEvidence(id)
	if capacity, isMeasured := evidence.ComputeCapacity(); isMeasured && capacity == s.Validators[id].Capacity {
		return fmt.Sprintf("the median of %d leaders' measurements", len(evidence.Measurements))
	}
	return "the network's median, because too few leaders have measured it"
}
