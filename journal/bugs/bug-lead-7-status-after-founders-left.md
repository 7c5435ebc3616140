# lead-7: `validator status` timed out after all founders had left

Seen by an independent tester (a model) of membership, and reproduced on real processes with 3 founders and 3 joiners.

**Symptom.** Without `bootstrap_urls`, `status` timed out for every joiner, although all three ran. `join` and `exit` use the same client.

**Cause.** The commands asked only the API URLs in the genesis.

**Fix.** They also ask the validator's own listener, or its `api_url` if it uses TLS. Its answers are verified like any other. A timeout without any answer names `bootstrap_urls`,
which a validator without an API, or a stopped one, still needs.

**Cost.** One refused connection while the validator's own node is stopped.

**Tests.** `TestOperatorUsesItsOwnNodeAfterAllFoundersHaveLeft` fails without the fix. `TestTimeoutWithoutAnEpochStateNamesBootstrapURLs` checks the message.
