# The order of escalations decided whether a slow leader was replaced

Found by `TestL3SlownessNeedsEscalationsAtBothEndsOfAPeriod`, when format 3 gave it other draws.

**Symptom.** Only 5 of 11 members voted against a slow leader, so it kept its term.

**Cause.** An escalation confirmed a backlog only when its inclusion request opened. A member that first received the escalation of the
backlog's reporter queued the others, and the next block removed them unseen.

**Fix.** A valid escalation confirms the backlog when it arrives. It still takes two members, so cheaters gain nothing.

**Cost.** At most one more signature check for each queued escalation. The test is unchanged.
