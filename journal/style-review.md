# Review of style and duplication

Many authors wrote the code in parallel, so the same helper was likely to exist several times. A model that wrote none of
it scanned every Go file and read a sample: test fixtures, the command line, payouts, scenarios, and parts of the client and cores.

A line-based clone search found little but import lists and generated code. Comparing syntax subtrees with variable
names erased found more, and reading found the rest, because the copies differed in shape.

## Fixed

| Finding | Now |
|---|---|
| A cancellable sleep, written 11 times | `realtime.Sleep`, which the linter denies to the cores |
| Four strict JSON decoders. Two refused a byte order mark, and three ignored trailing data. | `jsonfile` |
| About 20 tests of committee membership, in four forms | `Committee.HasMember`, `State.IsSeated` |
| Copies of the encoded size, newest term, chunk index check, process CPU time, metric sums and `--timeout` | One function each |
| Copies of simulated validators, accounts, clients and vector files in tests | `validatortest`, `ledgertest`, `apitest`, `codectest` |
| Methods of `rootchain.State` in 17 files, and of `ledger.State` in 12 | 9 files each |
| `validator.New` had 81 lines, and two test files had over 400 | Split |
| 119 side effects in `if` headers, and 21 long parallel declarations | One statement on each line |

Simulator seeds 1 to 60 have the same trace hash before and after the changes to the cores.

## A test that timed out under load

`TestS4CommitteeCutOffFromTheRootServesOnlyAProvenState` had found a real fault, which 4b41ee2 fixed. On a slow machine more
epochs passed, and the client sent so many transitions that the holder retired the committee that signed the proof. With that
line reverted the test fails with the reported message. With it, 32 of 32 runs passed, eight at a time on one core.

## Left as it is

- `GetSlowMemberCapacity` and `listCapacityPreferences` both halve a median, but take different middle members of an
  even committee. Merging them would change the leaders that the root draws.
- Three rate limits keep a repayment time in one line each. `x/time/rate` uses floats, which the cores avoid.
- The history checker and the simulator's invariants repeat product rules, because they must be independent.
- The methods of `client.Client` are in 11 files, one for each part of the public API.
- `go test ./...` passed on two cores of a shared machine, measured once before these changes (4.5 min, compiled beforehand)
  and once after them (6.8 min, with compilation). The slowest packages were `cmd/salvora` (151 and 156 s),
  `lab/adversary` (58 and 70 s) and `lab/simulator` (33 and 60 s).
