package rootchain

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/protocol"
)

// Each first seat uses up one Parameters.AdmissionInterval (S13). The limit counts time, because attackers can shorten
// epochs. A released validator has used its interval before, so its return needs none.

// GetNextAdmissionTime returns the earliest time of a closing block that gives a validator its first seat.
func GetNextAdmissionTime(s *State) protocol.Timestamp {
	return s.admissionTime.Add(s.Parameters.AdmissionInterval)
}

func needsAdmissionInterval(s *State, validator *Validator) bool {
	return s.Parameters.AdmissionInterval > 0 && validator.Membership.SeatEndTime == 0 && validator.Membership.JoinHeight > 0
}

func checkAdmissionTime(s *State, validator *Validator) error {
	if next := GetNextAdmissionTime(s); needsAdmissionInterval(s, validator) && s.Timestamp < next {
		return fmt.Errorf("the network admits one new validator every %v, and the next one from %s",
			s.Parameters.AdmissionInterval, next.Time().UTC().Format(time.RFC3339))
	}
	return nil
}

// recordAdmissionTime keeps unused intervals for one rotation of the cohorts, of which only some may have room.
func recordAdmissionTime(s *State, validator *Validator) {
	if needsAdmissionInterval(s, validator) {
		maxCredit := time.Duration(s.Parameters.CohortCount-1) * s.Parameters.AdmissionInterval
		s.admissionTime = max(GetNextAdmissionTime(s), s.Timestamp.Add(-min(maxCredit, s.Timestamp.Sub(0))))
	}
}

// ComputeTakeoverTime returns how long the limit on admissions delays a party with attackerShare of the seats from
// holding a third, if it takes every new seat and nobody leaves.
func ComputeTakeoverTime(s *State, attackerShare float64) time.Duration {
	seatCount := len(listSeated(s))
	missingCount := max(seatCount-3*protocol.CountAttackers(seatCount, attackerShare)+1, 0) / 2
	return time.Duration(missingCount) * s.Parameters.AdmissionInterval
}
