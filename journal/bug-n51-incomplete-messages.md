# N51: Incomplete messages blocked a snapshot download

Found by an independent tester (a model), in the part "peers". 200 identities filled the receive budget with incomplete messages of
28 kB (`incomplete-messages-block-recovery`).

**Cause.** A message was charged its announced size, and the largest was evicted: each honest chunk.

**Fix.** A buffer grows fourfold as its bytes arrive, and the oldest message is evicted. To evict an honest one, attackers must deliver
32 MiB during its transfer. An incomplete message has no deadline, but holds only memory that nobody else needs.

**Cost.** A message of over 16 KiB is copied while it grows, up to 1.33 times its size.

**Test.** `TestIncompleteMessageCannotHoldTheReceiveBudget`. It gained a small incomplete message and a lower budget, and sends a
first fragment, because a header alone is no longer charged.
