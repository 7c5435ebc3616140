# root-7: blocks that become final at once take quadratic memory

- **Found by** an independent tester (a model), which saw memory rise by 110 MB when 680 root blocks became final at once.
- **Cause.** Each block's proof had its own copy of all later headers, at 240 bytes each. So many blocks at once also suspend the validator, and `returnGuard` then holds every update.
- **How far it goes.** An ordinary halt notarizes nothing, so it adds no such blocks. They need a fifth that withholds finalize votes while another fifth is offline.
  Their number then grows by [128 with each doubling of the halt](bug-operator-16-fillers-exceed-proof-limit.md): 1,114 after an hour (simulated), about 1,900 after three days and under 4,000 after a year (computed).
  The manual allows 120 MiB plus the shard's state, so a small machine could run out of memory just as the root resumes. No such exit was provoked.
- **Fix.** `Node.commitBlock` makes consecutive proofs share one append-only array of headers (`rootnode/descendants.go`). No message, file or rule changes.
- **The same mistake elsewhere.** A follower decodes each proof separately, and a cheating peer can choose its length. Those proofs take the same path.
- **Tests.** `TestProofsOfBlocksThatBecomeFinalAtOnceTakeLinearMemory` counted 21,409 stored headers before the fix, and allows 1,199. `TestInternedProofsAreUnchangedForAnyLengths` covers a peer's choices.

About 1,900 blocks on six real processes, one run each (measured). Both builds were patched to withhold finalize votes and to skip the delay before a run, with rounds of 50 ms.

| Peak resident memory | During the halt | After it, without the fix | With the fix |
|---|---|---|---|
| Four root members | 46-48 MiB | 776-799 MiB | 66-89 MiB |
| Two followers | 38-39 MiB | 101-111 MiB | 81-90 MiB |

**What remains.** The encodings are still quadratic in time and disk space. In both runs the validators were ready again within 10 s, and a member's `root/` held 81 MiB.
That extrapolates to 360 MiB for 4,000 blocks, of the 5 GB that the manual allows. The transport bounds its send queues by bytes.

**Rejected on paper.** Sharing the array only where consensus builds the proofs leaves followers exposed. Dropping held updates would make shards skip root blocks after each long pause.
