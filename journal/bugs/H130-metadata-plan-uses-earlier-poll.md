# H130: the metadata group still shrinks to a hung disk if other disks are slow

**Found by** a model tester of the fix of H120.

**How it showed.** With `--replicas 1`, the file system of n0, one of three nodes, was frozen, and each sync took 200 ms.
`decommission n2` had not returned after 30 s, and a new purge got `OUTCOME_UNKNOWN` for lack of a metadata majority.
That happened in 6 of 7 runs, and in 2 of 3 with syncs of 50 ms. It happened in none of 3 runs without the delay.

**Cause.** The fix of [H120](H120-metadata-shrinks-to-hung-disk.md) waits for a node that the last poll found outdated.
`runControlStep` polls first, and its update then reads the newest state. If the decommission commits between the two,
the plan sees it although no node was outdated at the poll, and chooses n0 at once. Slow syncs lengthen that interval.

**Fix.** The plan compares the polled versions with the state that it changes, so every node counts as outdated in that case.
A node that has advanced since the previous step still counts as healthy, so frequent updates do not starve the plan.

**Test.** `TestMetadataGroupDoesNotShrinkToAHungDisk` also commits between the poll and the plan, and failed without the fix. The purge succeeded in 7 of 7 runs of the script.

**Cost.** A new metadata target or a balancing move may wait for one more poll. With the hung disk and syncs of 200 ms, the command took 28 to 45 s in four runs,
and outlasted the script's 30 s in three (four cores of a busy machine).
