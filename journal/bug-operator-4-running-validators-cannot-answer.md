# A restored root waits for validators that run but cannot answer (open)

- **Found by** an independent tester (a model) of the operator's tools, as operator-4 and operator-6. Both come from the fix for N2.
- **Symptom.** Over a third of the root is restored, every validator runs, and the network stays halted until `validator resume`.

| Cause | Options, judged on paper |
|---|---|
| Two restored members have new addresses. Publishing one needs a root block, so neither can dial the other for its report. | Skipping each other is unsafe, because a moved validator looks like an absent holder. A fix needs signed reports that a third validator relays, or signed address hints. There was no time to build and test either. |
| A validator that joined in the head's epoch is in the registry, but opens its ports only once an epoch's opening state lists it. | Skipping it would add a case of a second chain: if the head is outdated, it has started since, and may be the only holder. A fix needs a proof of its entry at the head. There was no time for that. |

`TestRestoredMembersAtNewAddressesResume` is expected to fail. The second case has no test in the project.
