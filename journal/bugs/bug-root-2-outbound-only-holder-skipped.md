# Restored outbound-only members forked past an outbound-only holder

- **Found by** a model that read the head poll. Shown in a simulation, not on real processes.
- **Symptom.** Of ten root members, the five outbound-only ones and two faulty ones finalized blocks while three were down. Four of the five
  were wiped, the fifth was down, and the faulty two replayed their old state. The root finalized a second chain.
- **Cause.** Two outbound-only validators cannot connect, so such a poller skipped the others of its kind, and waited for the polls of the
  reachable members instead. If no reachable member had lost its votes, nobody waited for the holder.
- **Fix.** The exception is gone. Every poller needs every validator's report, through a relay if necessary
  (`bug-operator-4-running-validators-cannot-answer.md`). A report no longer says whether its sender polls.
- **Cost.** An absent outbound-only validator now also holds up restored outbound-only members, until it runs or `validator resume` names it.
- **Tests.** `TestS6OutboundOnlyMembersWaitForAnOutboundOnlyHolder` forked before. `TestL8RestoredOutboundOnlyMembersReachEachOther` covers progress.
