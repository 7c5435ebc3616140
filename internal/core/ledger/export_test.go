package ledger

// SetReplayLimits lowers the replay table's limits for s and its descendants.
func (s *State) SetReplayLimits(tableEntries, slotEntries int) {
	s.replayLimits = replayLimits{tableEntries: tableEntries, slotEntries: slotEntries}
}
