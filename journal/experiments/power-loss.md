# Power loss on every machine

## Problem

P1 says that an acknowledged transfer survives any crash. Killing processes does not test that, because the page cache
keeps their unsynced writes. The simulator drops unsynced writes, but only for the files of the protocol cores.

## Setup

Five virtual machines with 8 AMD EPYC virtual cores and 32 GiB each, about 3 ms apart. Four run 25 validators each, and
the fifth runs the clients and keeps the history. A power loss ends all programs on the four at once, without closing
their connections, and drops the writes that were not fsynced. It tears no 4 KiB block, and any fsync saves all
creations and renames, so only `storagetest.MemoryFS` covers torn records and missing directory syncs.

```sh
# On each machine; HOST_INDEX is -1 on the clients' one.
salvora cluster up --dir net --validators 100 --committees 4 --accounts 1000000 --epoch 20s \
  --hosts alpha,beta,gamma,delta --host-index "$HOST_INDEX" --seed 7 --genesis-time "$GENESIS_TIME"

# On the clients' machine.
salvora bench --dir net --rate 7500 --duration 60s --seed 1 --history history.jsonl --json &
sleep 3; salvora-lab check --dir net --history history.jsonl --json

# The power is cut about 19 s and 49 s into the load. On each validator machine, 2 s after each cut:
salvora cluster up --dir net
```

7,500 per second was the first build's peak: it settled about 7,600 per second when offered 16,000 or 24,000. The later
build settled 11,894 per second when offered 20,000, and ran at 11,500.

## The first run failed

No validator restarted: `genesis.json` and `config.toml` were empty. `storage.WritePlainFile` renamed its temporary
file and synced the directory, but never synced the file. The crash tests missed it because they cover chunk files,
whose writer had its own fsync. `salvora pay` stores its record with the same function, so a payer could have lost
the record of a payment that was sent. The fsync is now in `replaceFile`, which both formats share.

## Results

All measured. Each run has two power losses and three reshuffles.

| | First build with the fix | Commit a662e81 |
|---|---|---|
| Rate per second | 7,500 | 11,500 |
| Transfers sent | 450,000 | 690,000 |
| Settled / expired / unresolved | 375,426 / 74,574 / 0 | 657,870 / 32,130 / 0 |
| Acknowledged transfers lost or reversed | 0 | 0 |
| `bench`: supply, and every balance against a replay of the outcomes | passed | passed |
| `check`: P1-P5 | passed: 668 blocks, 3,459 reads | passed: 812 blocks, 3,195 reads |
| From restart to the first acknowledgement | 3 s, 4 s | 6 s, 6 s |
| From restart to 2,000 acknowledgements per second | 7 s, 6 s | 6 s, 9 s |

The second run misses the goal of resuming within 5 s. Its cause was not profiled.

The load is open-loop and already at the peak, so the backlog of an outage cannot drain while it lasts. Transfers that
waited past their 30 s validity expired, each with a proof that it was not paid.

A third run, on commit a59ca91 with the validators on six machines, cut the power once at 12,000 per second. All 540,000
transfers settled, and `bench` and `check` passed. The peak rate of six machines was not measured.

A fourth run, on commit d536961 with 48 validators on one machine, cut the power twice at 6,000 per second. All 450,000
transfers settled, and `bench` and `check` passed. The first acknowledgements came 3.6 s after each restart.

A fifth run, on commit b6a9f79 with 100 validators on three machines, cut it twice at 10,000 per second. All 1,000,000
transfers settled, and both checks passed. The first acknowledgements came 5.3 s and 7.9 s after the restarts, which
**misses 5 s**. After the second cut, every validator had the root chain within 3.5 s, and the shards took the rest. The
likely cause is that 33 processes on 8 cores replay their logs at once, and most now skip every second snapshot. It was
not profiled.
