package retry

// SetEntries replaces Config.Entries.
func (t *Tracker) SetEntries(entries []NodeID) { t.config.Entries, t.nodes.entries = entries, entries }
