# Owner keys

## Problem

A validator's online identity key owned its bond and rewards, and a leaked key could be replaced only by an exit. [operations.md](../../docs/operations.md#owner-key) has the result.

## Decisions

| Decision | Why |
|---|---|
| `ValidatorInfo.Owner`, where zero means the identity | Formats 1 to 3 migrate without a change of any entry. |
| An approval has an expiry time, and no sequence number | It can be signed without the network's state, and a thief of the online keys cannot invalidate it with requests of its own. It names the current identity, so it applies once. |
| Both new keys sign the request | An owner cannot take the keys of another operator. |
| Keys change in a closing block, for the next assignment | Terms, samples and beacon keys keep their own `Committee.Keys`, so no certificate changes meaning. |
| The retired keys stay for 8 epochs | A replacement would otherwise void every proof of misbehavior. |
| At most 5% of the seats change keys in an epoch | Each such validator restarts and loses its share of the beacon key. |
| The identity still pays the deposit | A deposit by the owner would need a field for its validator. The online key holds the amount only until `join`. |

## Limits

A thief of the online keys gains nothing, but can sign a forgery, which forfeits the bond. No rule can tell that from the operator's own.
An owner cannot be replaced, so a lost owner key locks the bond.

## Checks

`TestS28OfflineOwnerGetsTheFundsAndApprovesNewKeysAndTheExit` runs the commands on real processes under load. `TestS28KeysChangeUnderFaults` replaces 4 of 10 validators' keys in the simulator; 40 of 40 seeds pass.
With a model of the handshake alone, most of its seeds halted: peers refuse the old identity of a validator that has missed the closing block. A real node recovers
by its registry lookup after 3 s, which the simulator now models too. So a change of keys needs a reachable API.
A validator whose root state precedes a peer's new keys refuses that peer's head poll, and throttles it.
