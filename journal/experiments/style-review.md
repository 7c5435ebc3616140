# Review of style and duplication

The packages were written in parallel, so the same function was likely to exist several times. A model that wrote none of
it read the code twice: first a sample, then the parts below. Performance work continued during the second pass, and
changes to a package after it was read are not covered.

| Part | Code | Tests |
|---|---|---|
| Commands, wallet, payouts, audit, gateway, genesis, assignment, reputation, the lab's tools and the TypeScript SDK | Read | Read |
| `client`, `protocol`, the protocol cores, storage, transport, `crypto`, `node`, `cluster`, `bench` and `simulator/scale` | Read | Not read |
| Assembly, the subpackages of `crypto`, generated code, and the dashboard's HTML and CSS | Not read | Not read |

A line-based clone search found little but import lists and generated code. Comparing syntax subtrees with variable
names erased found more, and reading found the rest, because the copies differed in shape. Every test that was read
asserts something.

## Bugs

Each has a test now.

| Bug | Fix |
|---|---|
| `salvora status` printed a node's repairs and conditions with their terminal escapes | The client removes control characters |
| Key files with a byte order mark were refused, and the SDK's syntax error could quote the secret seed | The mark is skipped, and the error quotes nothing |
| `limits.max_growth` passed when a run had too few samples to compare | That is a violation |
| `audit` and `pay` could overwrite the genesis file of `--dir` with their output | Refused, as with `--genesis` |
| Handover counts omitted a validator's rotated log file | Both retained files are read |

## Duplication and style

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
| Two memory samplers, three resolutions of `--dir` and `--genesis`, two tests of a current or next seat | `MeasureResidentMiB`, `networkSource`, `State.IsAssigned` |
| A cluster option that nothing set, and a block encoding that only tests used | Removed |

Simulator runs have the same trace hash before and after the changes to the cores: seeds 1 to 60 in the first pass, and
7100 to 7139 for the changes to `shard`, `statesync`, `simplex` and `rootnode` in the second.

## A test that timed out under load

`TestS4CommitteeCutOffFromTheRootServesOnlyAProvenState` had found a real fault, which 4b41ee2 fixed. On a slow machine more
epochs passed, and the client sent so many transitions that the holder retired the committee that signed the proof. With that
line reverted the test fails with the reported message. With it, 32 of 32 runs passed, eight at a time on one core.

## Left as it is

- `assignment.computeCappedWeights` takes the lower median of an even list, and `rootchain` the upper. Merging them would
  change the leaders that the root draws.
- Only tests call `mempool.Forwarder.Len`. The leak check in `query` needs it from another package.
- `cluster.Options` repeats the fields of `genesis.Shape`, and both `bench` and `scenario` group assignment hashes.
- Under a header with three columns, the payout row `ADDRESS,1,000` pays 1 with the reference `000`. It is valid CSV.
- Three rate limits keep a repayment time in one line each. `x/time/rate` uses floats, which the cores avoid.
- The history checker and the simulator's invariants repeat product rules, because they must be independent.
- The methods of `client.Client` are in 11 files, one for each part of the public API.
- `go test ./...` passed on two cores of a shared machine, measured once before these changes (4.5 min, compiled beforehand)
  and once after them (6.8 min, with compilation). The slowest packages were `cmd/salvora` (151 and 156 s),
  `lab/adversary` (58 and 70 s) and `lab/simulator` (33 and 60 s).
