package rootchain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// ExplainExitWait returns why changeSeats would now hold back the exit of the seated validator id. No rule depends on it.
func ExplainExitWait(s *State, id protocol.ValidatorID) error {
	seated, cohort := listSeated(s), s.Validators[id].Cohort
	if len(seated) <= s.minSeatCount {
		return fmt.Errorf("the network has %d seats, and keeps at least %d", len(seated), s.minSeatCount)
	}
	if countSpareSeats(s, len(seated), 1) < 1 {
		return errors.New("smaller committees would be unsafe, unless a shard retires")
	}
	members := slices.DeleteFunc(seated, func(other protocol.ValidatorID) bool { return s.Validators[other].Cohort != cohort })
	dependents := slices.DeleteFunc(countStayers(s, cohort)[:len(s.ListOpenShards())], func(stayerCount int) bool { return stayerCount > 0 })
	if len(members) <= len(dependents) {
		return errors.New("a committee would have no member, unless a shard retires")
	}
	if err := CheckExit(s, id); !errors.Is(err, ErrNoSample) {
		return err
	}
	return nil
}
