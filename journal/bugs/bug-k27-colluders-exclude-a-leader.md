# K27: colluders excluded an honest leader, and false slowness hid omissions (partly open)

Known from the journal.

## Two colluders excluded an honest leader

**Symptom.** After the demand had fallen by a third, two members that escalated transfers made the committee vote its leader slow.
A standby took over, and the leader was excluded for 15 minutes or more.

**Cause.** The verdict rests on the word of two members, but it ended the term like a fault, with an exclusion.

**Fix.** A slow verdict excludes nobody, as was already so when no standby exists.

**Cost.** A leader that really is slow can be drawn again, and then costs its shard about another second at a low rate. Not measured under load.

**Open.** The honest leader still loses the rest of its term. The others see the same messages if two honest members have all the clients
and a faulty leader limits its rate but includes every escalated transfer, which `TestL3SlownessNeedsEscalationsAtBothEndsOfAPeriod`
requires them to end. Counting escalations only beside full blocks, or only from a timeout quorum, would let that leader stay.

## Omitted payments to a slow committee were not judged

**Symptom.** Once two lying leaders had made their committee `slow`, any leader could ignore payments to it.

**Cause.** Members assumed that the credit window could always have been full.

**Fix.** A window that was full for the leader is also full after the parent block, at that block's root height. Members record when
they last saw that, and excuse an omission only for 3 s afterwards, or in a term's first 3 s.

**Open.** The two reports still make the committee `slow`, and a source leader can fill the window with its own payments: 210 every 3 s
with 40 shards. The root cannot check a probe's delay. More reports would only lower the odds and delay a true repair, and a window that
needs proven lag [ends that lag](../experiments/scenario-failures.md#a-credit-window-for-slow-committees-changes-l3).

## Attempts that were built and dropped

| Attempt | Result in the simulated tests | Why it was dropped |
|---|---|---|
| A backlog needs escalations from over a fifth of the seats | Two colluders of 12 end no term. A lasting backlog that two honest members report ends none either. | A leader could then limit the clients of a fifth of the members for its whole term, which costs payers more than a handover. |
| A low capacity needs the reports of three leaders | The tests of slow committees and false reports pass, and the expected failure remains. | Three liars still succeed, and a committee that really becomes slow gets its credit window from probes a term later. |

## Tests

[The takeover inside the committee](../decisions/leader-takeover.md) closed the first half: a member now judges only transfers that it has forwarded itself
(`TestSharedTransfersDoNotDeposeAnHonestLeader`). `TestReportsOfLeadersAloneMakeNoCommitteeSlow` is expected to fail.
