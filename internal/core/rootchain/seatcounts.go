package rootchain

import (
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// seatCounts divides the seats by what their holders contribute to progress.
type seatCounts struct{ reachable, outboundOnly, silent int }

// isSilent reports whether validator id was sampled, but sent neither a vote nor a heartbeat in the last epoch.
func isSilent(s *State, id protocol.ValidatorID) bool {
	return countAbsentEpochs(s, id) > 0 && s.Evidence.GetEvidence(id).Samples > 0
}

func countSeats(s *State) (counts seatCounts) {
	for _, id := range listSeated(s) {
		switch {
		case isSilent(s, id):
			counts.silent++
		case s.Validators[id].PeerAddress == "":
			counts.outboundOnly++
		default:
			counts.reachable++
		}
	}
	return counts
}

func (c seatCounts) hasOutboundOnlyCapacity() bool {
	return protocol.CheckOutboundOnlyShare(c.outboundOnly+1, c.reachable) == nil
}

// CheckExit returns why the network needs the seated validator id in order to run. A ban or a release needs no such
// check, because that seat already serves nobody.
func CheckExit(s *State, id protocol.ValidatorID) error {
	counts := countSeats(s)
	activeCount := counts.reachable + counts.outboundOnly - 1
	switch {
	case isSilent(s, id):
		return nil
	case activeCount < protocol.RootQuorum(activeCount+counts.silent):
		return fmt.Errorf("%d of %d validators would be offline, expected under a third", counts.silent, activeCount+counts.silent)
	case s.Validators[id].PeerAddress != "":
		return protocol.CheckOutboundOnlyShare(counts.outboundOnly, counts.reachable-1)
	}
	return nil
}
