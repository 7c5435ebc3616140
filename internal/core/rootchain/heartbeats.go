package rootchain

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// LastHeartbeat is a validator's latest recorded heartbeat. Most blocks of a large network record one, so it is not part
// of the registry, which each of them would have to copy.
type LastHeartbeat struct {
	Epoch protocol.Epoch     // In which it was recorded.
	Time  protocol.Timestamp // By the validator's own clock; 0 before its first heartbeat.
}

// Code implements codec.Value.
func (h *LastHeartbeat) Code(c *codec.Codec) {
	codec.Uint(c, &h.Epoch)
	codec.Uint(c, &h.Time)
}

// GetLastHeartbeat returns the zero value if validator id has sent none.
func (s *State) GetLastHeartbeat(id protocol.ValidatorID) LastHeartbeat {
	if int(id) < len(s.heartbeats) {
		return s.heartbeats[id]
	}
	return LastHeartbeat{}
}

// setLastHeartbeat copies the list on first use.
func (t *transition) setLastHeartbeat(id protocol.ValidatorID, heartbeat LastHeartbeat) {
	s := t.state
	if !t.areHeartbeatsCopied {
		s.heartbeats, t.areHeartbeatsCopied = slices.Clone(s.heartbeats), true
	}
	s.heartbeats = append(s.heartbeats, make([]LastHeartbeat, len(s.Validators)-len(s.heartbeats))...)
	s.heartbeats[id] = heartbeat
}

func hasHeartbeatInEpoch(s *State, id protocol.ValidatorID) bool {
	last := s.GetLastHeartbeat(id)
	return last.Time > 0 && last.Epoch == s.Epoch
}

func hasRecentHeartbeat(s *State, id protocol.ValidatorID) bool {
	last := s.GetLastHeartbeat(id)
	return last.Time > 0 && last.Epoch+1 >= s.Epoch
}
