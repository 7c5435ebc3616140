# Proofs of misbehavior

**One carrier.** Proofs, key generation steps and membership requests all need a path to a root leader, a
bounded pool, a cheap test for "already recorded" and an expensive check by voters. They share one signed
`Operation`. Every member of a committee reports the same forged block, so the pool first selects the
operations that apply together and verifies only those.

**Forgery.** The payload root was one hash of the body, so a proof would have held up to 7 MiB. A tree
over byte ranges is unsound: a payer can place bytes that parse as a forged transfer inside a valid
batch, and frame an honest leader. The leaves are now groups of 8 transfers. The cost is that a fetched
body must be decoded before its hash is known.

**Split proposals.** An equivocating leader gives no member both blocks. Attaching proposal signatures to
votes does not help, because votes go to that leader. Gossiping every signature would add a message for
each member and block. Members gossip only when a block that they hold is not adopted, which an honest
term never causes.

**Left unpunished.** Colluders' votes on a forged block go only to their own leader, so no honest member
sees them. A wrong state root has no short proof; it costs the leader its term.
