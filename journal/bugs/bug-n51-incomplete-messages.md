# N51: Incomplete messages blocked a snapshot download

Found by an independent tester (a model), in the part "peers". 200 identities filled the receive budget with incomplete messages of
28 kB (`incomplete-messages-block-recovery`).

**Cause.** A message was charged its announced size, and the largest was evicted: each honest chunk.

**Fix.** A buffer grows fourfold as its bytes arrive, and the oldest message is evicted. To evict an honest one, attackers must deliver
32 MiB during its transfer. An incomplete message has no deadline, but holds only memory that nobody else needs.

**Cost.** A message of over 16 KiB is copied while it grows, up to 1.33 times its size.

**Test.** `TestIncompleteMessageCannotHoldTheReceiveBudget`. It gained a small incomplete message and a lower budget, and sends a
first fragment, because a header alone is no longer charged.

## One peer could evict everybody

Found by an independent tester (a model) in the fix above. A peer has three connections with eight messages each. With 16 messages of 8 MiB, for which it sends
32 MiB, it filled the budget alone, and every honest message was older.

**Fix.** Peers that hold over 8 MiB are evicted first. `TestFewPeersCannotEvictAnHonestMessage` failed before.

## Sixteen peers

**Fix.** Two kinds of message are evicted last, the largest first: those of a peer that holds at most 128 KiB, and those of a peer that was asked for state or root blocks in the last 15 s.
A fifth of 4,000 cannot fill the budget with the first kind, and does not choose whom a validator asks. `TestFaultyFifthCannotEvictADownloadOrASmallMessage` covers both.
Archive and routed reads do not count as asked, because peers and clients can direct those at their accomplices.

**What remains.** Sixteen registered peers that each hold one message can still evict any other, by sending 32 MiB during its transfer, or 7 MiB beside 800 peers that hold 128 KiB each
(`TestSixteenPeersCannotEvictAnHonestMessage`, expected to fail). Until a message is complete, each of them looks like an honest peer that sends a large block.

| Rejected on paper | Why |
|---|---|
| Evict the largest holder, or the oldest above the mean | 200 peers with small messages then evict each honest chunk, as at first. |
| Evict by size times age | Against a chunk of 1 MiB, one peer needs 4 GiB, but 800 peers need only 5 MiB. |
| Guarantee each registered peer its share | That is 32 KiB with 4,000 validators. |
