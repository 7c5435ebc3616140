# dashboard4-5: one stalled committee hid the others' rate and the epochs

- **Found by** an independent tester (a model).
- **Cause:** the gateway dropped a whole sample if one shard's part was unknown, and the page takes its marks from the samples.
- **Fix:** the gateway counts by shard, and lists such samples as `partial_samples`. The page draws them dotted, and says how many committees they lack. `samples` keeps its meaning.
- **Tests:** `TestTimelineListsTheOtherShardsDuringAndAfterAStall`, and in the browser "marks each epoch while a committee is stalled" and "names a committee whose members are paused".
