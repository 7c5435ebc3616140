# consensus4-1: a delay report of replaced keys halts a small root

- **Found by** an independent tester (a model), with one faulty validator among ten.
- **Symptom.** After the faulty validator had replaced its keys, every honest leader proposed its old report, and every voter refused the block, until a leader was restarted.
- **Cause.** A pool remembered that it had verified the report, but a voter checks the delays with the leader's current key. So a result from a final state did not hold for its descendants.
  The same check blocked an honest leader for an epoch if its last report arrived after its own replacement.
- **Fix.** `State.Filter` drops a report with delays once the leader's key differs from the one in the block's committee. A pool filters on the parent of each proposal, before it uses any result.
  Operations already had this rule, and are verified again for each proposal. Headers, votes and ready certificates use their committee's own keys.
- **Rejected.** Verifying with the committee's key is simpler to state, but changes which blocks are valid, so it would help only after an upgrade of the rules. Clearing the cache would leave the honest leader blocked.
- **Cost.** A leader that replaces its keys loses the delay reports of its last open samples.
- **Test.** Both cases of `TestPoolProposesNoDelaysThatItsLeadersReplacedKeyHasSigned` failed without the fix.
