package rootchain

import (
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// seatCounts divides the seats by what their holders contribute to progress.
type seatCounts struct{ reachable, outboundOnly, silent int }

// isSilent reports whether validator id sent neither a vote nor a heartbeat in the last epoch, as in a stalled committee.
// Before its first sample, a validator counts as running.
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
	switch {
	case isSilent(s, id) && s.Evidence.IsSampledInNewestEpoch(id):
		return nil
	case isSilent(s, id):
		counts.silent-- // Its committee was stalled, so it may be running and vote in the root.
	case s.Validators[id].PeerAddress == "":
		counts.outboundOnly--
	default:
		counts.reachable--
	}
	activeCount := counts.reachable + counts.outboundOnly
	switch seatCount := activeCount + counts.silent; {
	case activeCount < protocol.RootQuorum(seatCount):
		return fmt.Errorf("%d of %d validators would be offline or in a stalled committee, expected under a third", counts.silent, seatCount)
	case s.Validators[id].PeerAddress != "":
		return protocol.CheckOutboundOnlyShare(counts.outboundOnly, counts.reachable)
	}
	return nil
}
