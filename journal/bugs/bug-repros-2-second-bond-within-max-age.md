# repros-2: a repeated `validator join` deposited a second bond

Found by the port of `second-bond-from-revoked-nodes.py`, one of [the reproduction scripts of earlier testers](../experiments/old-reproductions.md): 2 deposits in 96 joins of a seated validator.

**Cause.** Format 3 compared the heads of many nodes. Format 4 accepts any proof within `max_age`, so a node that was cut off under 10 s ago proved the epoch before the join, and denied the deposit. The second deposit is refunded after 4 epochs, but not its fee.

**Fix.** Before `join` or `exit` acts on an absent registration, it waits for a root block from after the command's start. If that is in a later epoch, it continues with that epoch's state. A count of agreeing nodes was rejected, because all that the command asks may lag.

**Cost.** About one root interval for a first join, plus the lead of the local clock. A clock that is behind shortens the wait by its error.

**Test.** `TestAbsentRegistrationIsNotJudgedByAnEarlierEpoch` fails without the fix.

**The first fix was wrong.** It read the newest epoch again for every state. With epochs that are shorter than a slow link's download, the state was never current, and `join-on-old-network.py` timed out.
The command now keeps the first epoch that it has proved, and the test covers that.
