# Real-time tests failed on a loaded machine

**Found by** CI runs at a load average above 100, by loops of the same tests on three cores, and by reading them.
[The changed tests](../experiments/changed-tests.md#tests-that-assumed-a-fast-or-an-idle-machine) are listed separately.

| Symptom | Cause | Fix |
|---|---|---|
| Six gateway tests waited 60 s for a gateway that stayed behind | The test network served 4 blocks in a page and made 20 a second. A follower whose round trip exceeds 200 ms then never reaches the head (computed). A real validator's pages are bounded in bytes. | A page has half of the backlog |
| With 32 tests on three cores, many gateway tests timed out | Each test network made 16 BLS signatures in a round of 50 ms. That was 45% of the package's CPU time (measured). | One signature for each certificate, with the sum of the keys |
| A stream went to the lying validator again, or a faulty validator was never asked | A read that exceeds the answer timeout of 1 s marks the honest validator as slow too, and moves the entry node (inferred from the code) | Longer rounds, or the fault follows the first validator that is asked |
| `ReadDebits` lacked the last debit | It waits 2 s for a gateway that lags | The test waits for the gateway first |
| `audit` and `next-keys` missed the result of the previous command | Each command is a new client, whose read may be 10 s old | The tests pass tokens, or wait for lagging validators. Other reads of this kind were found by reading, and had not failed. |
| `status` failed in a halt | It ran 11 s after the halt, and the default maximum age is 10 s | A larger maximum age |
| A buyer found its hold about to expire | The hold accepted requests for only 8 s after its creation | 20 s |
| A TypeScript feed got no proof of its account for 60 s | 15 feeds verified signatures on one thread, and each read has 10 s (inferred) | 3 at a time |
| A payment beside a flooding client did not settle in 60 s | The flood has a fixed rate, and shares its process with the validator. On a third of a core, the test took 2 s, 15 s and over 14 s instead of 1 s (measured). | It no longer runs beside its package's simulations. It still needs that processor time. |
| A test of a key replacement hung for over 5 minutes | It repeated a request that had executed. Nodes refuse that, and `SubmitOwnerRequest` retries until its context ends, which had no timeout. | Each submission has 5 s |

With 32 tests at once on three cores of a busy machine, 36 of the first 80 gateway tests failed before these changes, and none of 112 after them
(measured, one run each). The changes were not measured separately, so the share of the page size is unknown.

No product code was changed. [A double charge](bug-kill-after-a-paid-handler.md) in another test was a bug of the product.

## What remains

- `validator replace-keys` [could retry in the same way](bug-replace-keys-retries-an-executed-request.md).
- A slot moves only under a sustained load, so the tests that wait for one need free processors. `TestNoOmissionIsAcceptedAcrossSlotMoves` saw no move in 60 s in one of four runs, beside five other tests on four cores.
- The test of orders in `orders.test.js` has 180 s, and takes 33-59 s in CI. It exceeded that once, on three cores that it shared with other networks.
- The seeded payout tests are not fully deterministic: two runs differed in 36 of 11,355 log lines. The two interleaved ones passed on 700 seeds.
- The dashboard's test of the charts assumes that a gateway has each block within 1.5 s. At a load average of 130, one sample had 87 payments a second against a bound of 82. A quiet run then had 81 against 67, so load may not be the cause. It is now the expected failure excess-chart-rate.
