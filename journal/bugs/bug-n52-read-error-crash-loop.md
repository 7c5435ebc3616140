# N52: A read error or a full archive stopped every start

Found by an independent tester (a model), in the part "disks".

| Script | Cause | Fix | Test |
|---|---|---|---|
| `read-error-crash-loop.py` | EIO was fatal, and the repair of a log read the whole file. | EIO counts as damage. A log keeps its readable prefix and renames the file. An offline scan still fails, as it has no peers. | `TestReadErrorCountsAsDamage` |
| `full-disk-ignores-archive-limit.py` | The archive was pruned only after the logs had opened, which needs space. | It applies its limit when it opens. | `TestLowerLimitFreesTheDiskBeforeTheFirstRootBlock` |
| `damaged-transitions-never-deleted.py` | Only pruning deleted damaged files. | They are deleted once the synced log has every epoch again. | `TestDamagedTransitionLogIsDeletedOnceItIsReplaced` |

**Cost.** A transient EIO causes a repair from peers.
