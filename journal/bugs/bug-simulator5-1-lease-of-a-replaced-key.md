# simulator5-1: a validator with new keys took its honest witnesses for forgers

- **Found by** the simulator with `--changes`, in 5 of its first 198 seeds: `refused message kind 0x3d from honest validator 5: lease of process ...: invalid payer signature`. Not run on real processes.
- **How it showed.** For up to 15 s after a key replacement, the new process refused each `LeaseReport` of its witnesses. A refusal makes the transport throttle the sender, and the process ignored the rest of the report, which may answer its own query.
  It needs a process that does not recognize the lease as that of its predecessor, as after a loss of data or a step of the clock.
- **Cause.** A witness keeps leases by validator ID. It reported the lease that the old key had signed together with the new one, and the receiver knows only its own key.
- **Fix.** A witness forgets a lease when exactly one of the two verifies under the identity in its head. That holds whether or not its head has the replacement.
- **Rejected.** Ignoring invalid leases at the receiver would also end the throttling of real forgers. Accepting the retired key there fails for a process whose head lacks the replacement.
- **Cost.** Two Ed25519 checks for each renewal, only while a witness holds the leases of two processes, and its head has next or retired keys for them or lags by an epoch.
  The first version checked at every restart. It also dropped the mutated leases of adversaries, which redrew a seed that a test of slot moves needs for its coverage.
- **Test.** `TestWitnessReportsNoLeaseOfAReplacedKey`.
