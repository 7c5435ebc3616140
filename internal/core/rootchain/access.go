package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// IsRevoked reports whether validator id, which must exist, has no role in consensus. That is permanent, and starts
// once it has neither a seat nor a bond, and no shard can still need its data (S16).
func IsRevoked(s *State, id protocol.ValidatorID) bool {
	validator := &s.Validators[id]
	m := &validator.Membership
	return m.Status == Exited && (validator.Penalty.IsBanned || s.HasBondLockEnded(m)) &&
		!slices.ContainsFunc(s.Shards, func(record *ShardRecord) bool { return record.Head.Epoch < m.SeatEpoch })
}

// IsConnectionRefused reports whether peers refuse validator id, which must exist. Unless it is banned, they accept a
// revoked validator for protocol.HistoryDuration of history time after its SeatEndTime, because its archive may hold
// the only copy of a block (S16).
func IsConnectionRefused(s *State, id protocol.ValidatorID) bool {
	validator := &s.Validators[id]
	return IsRevoked(s, id) && (validator.Penalty.IsBanned || !mayHoldArchive(s, &validator.Membership))
}

func mayHoldArchive(s *State, m *Membership) bool {
	return m.SeatEndTime > 0 && s.GetHistoryTime().Sub(m.SeatEndTime) < protocol.HistoryDuration
}

// checkSender returns why validator id may not send operations.
func checkSender(s *State, id protocol.ValidatorID) error {
	validator, err := findValidator(s, id)
	if err == nil && (validator.Penalty.IsBanned || IsRevoked(s, id)) {
		return fmt.Errorf("sender %d is banned or has exited", id)
	}
	return err
}

// checkOutboundOnlyLimit returns an error unless the validator with identity, registered or not, can
// become outbound-only. Those that wait for a seat count only if they would raise the share.
func checkOutboundOnlyLimit(s *State, identity protocol.Address) error {
	outboundOnlyCount, reachableCount := 1, 0
	for id := range s.Validators {
		switch validator := &s.Validators[id]; {
		case validator.Identity == identity || validator.Membership.Status == Exited || validator.Membership.Status == Released:
		case validator.PeerAddress == "":
			outboundOnlyCount++
		case validator.Membership.Status == Seated:
			reachableCount++
		}
	}
	return protocol.CheckOutboundOnlyShare(outboundOnlyCount, reachableCount)
}

// GetLastView returns the view of the last block, or 0 if that block closed an epoch.
func (s *State) GetLastView() protocol.View { return s.lastView }
