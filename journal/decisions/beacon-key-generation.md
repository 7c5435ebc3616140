# Beacon key generation

A dealer of the beacon key can predict every assignment, so the validators must generate the key.

## Options

| Option | Finding |
|---|---|
| Pedersen DKG with responses and justifications, as in drand/kyber | Not built. A dealer must keep its polynomial until the last round, and a holder must store its share. Every wiped disk then loses a share until the next renewal. |
| Publicly verifiable sharing with proofs of correct encryption | Not built. Each of 600 root members would verify every dealing on the consensus path. |
| Joint Feldman with encrypted shares on the chain and self-contained complaints | Chosen: two rounds, no stored secret, and one signature check per dealing for voters unless someone cheats. |

A complaint reveals one Diffie-Hellman point. The dealer's signature with its ephemeral key both binds
that key to the dealing and gives the G1 element with which a pairing checks the point, so no separate
proof of equal logarithms is needed.

The first plan summed all commitments in the root state machine. That is 55 x 55 point decompressions on
the root loop of every validator, seconds on a weak machine (extrapolated). The state keeps the dealings
instead, about 475 kB for 100 holders (computed), and sums only their constants. A leader derives public
shares in the background, and only after an interpolation has failed.

Checking only the sum of a holder's shares would be cheaper, but two dealers can give errors that cancel
and then have one of them removed. Each dealing is checked by itself.

The first version had voters check nothing, and relied on complaints to remove any bad dealing. That was
unsafe. The last dealer could set its constant to its own key minus the other constants, and then sign the
confirmation and every seed alone. Only a complaint within an eighth of an epoch stopped it, and with short
epochs one faulty root leader's run lasts that long. A dealer now signs with its constant, and voters check
that signature before the dealing is recorded (`TestS14LastDealerCannotChooseTheGroupKey`).

## CPU cost

With 100 idle holders, a renewal raised each one's CPU use from 12 to 50 ms/s for 12 s, which is 70% of a 0.07-core
validator. Most of it was 55 x 55 point decompressions, each a square root and a subgroup check. Every validator also
summed the 55 constants on its root loop. Measured on a shared Zen 5 machine, one run each:

| Figure | Before | After |
|---|---|---|
| `BenchmarkOpenShare`, ms | 5.7 | 2.5 |
| Sum of 55 constants, ms | about 5 (computed) | 0.6 |
| CPU added by a renewal, ms/s per holder, in two clusters side by side | 38 | 14 |

The square roots now use the vector kernels. Commitments get no separate subgroup check, because the share equation and
the proof of the constant make it redundant; `SumCommitments` has the argument. Turns span three quarters of the epoch
instead of half. The three changes were not timed apart.

| Rejected on paper | Reason |
|---|---|
| Turns over a whole epoch | With 24% silent holders, the confirmation would miss the closing block |
| Commitments in G1 | About half the remaining cost, but signature shares are checked against keys in G2 |
| Checking the ephemeral key's signature only before a complaint | Saves a fifth, but a dealer could then deal shares that are related to another's |

## Limits

The last dealer can bias the public key, but cannot compute a signature of it, so it learns nothing about
any seed. Root leaders [cannot suppress a complaint](root-long-runs.md#key-complaints).
If the network delays complaints beyond a sixteenth of an epoch, a key can be confirmed for which some
honest holders have no share. Attackers could then see a seed and withhold it, which gains them one new
draw after 2 epoch durations.
