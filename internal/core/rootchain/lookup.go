package rootchain

import (
	"fmt"
	"strconv"

	"github.com/salvora/salvora/internal/core/reputation"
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
	switch penalty := s.Validators[id].Penalty; {
	case penalty.IsBanned:
		return "banned for proven misbehavior"
	case s.Epoch < penalty.EndEpoch:
		return fmt.Sprintf("penalized for conflicting votes until epoch %d", penalty.EndEpoch)
	}
	return "only absence for a whole epoch, withheld work and a new seat lower it"
}

// GetWorkShare returns the trust that validator id would have if its missed votes were not excused.
func (s *State) GetWorkShare(id protocol.ValidatorID) reputation.Trust {
	evidence := s.Evidence.GetEvidence(id)
	return min(s.Validators[id].Trust, evidence.ComputeWorkShare())
}

// ExplainCapacity names the source of the capacity of validator id.
func (s *State) ExplainCapacity(id protocol.ValidatorID) string {
	evidence := s.Evidence.GetEvidence(id)
	if capacity, isMeasured := evidence.ComputeCapacity(); isMeasured && capacity == s.Validators[id].Capacity {
		return fmt.Sprintf("the median of %d leaders' measurements", len(evidence.Measurements))
	}
	return "the network's median, because too few leaders have measured it"
}
