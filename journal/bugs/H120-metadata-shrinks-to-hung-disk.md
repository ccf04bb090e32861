# H120: a decommission shrinks the metadata group to a node with a hung disk

**Found by** a model tester of the fixes of H115 and H116.

**How it showed.** With `--replicas 1`, the file system of n0, one of three nodes, was frozen. `decommission n2` had not returned after 35 s,
and a new purge got `OUTCOME_UNKNOWN` for lack of a metadata majority. That happened in 2 of 2 runs, and in one before the fix of [H116](H116-hung-disk-blocks-other-decommission.md).
With n0 killed instead, the command took 1.8 s.

**Cause.** Two nodes have one metadata voter. The leader chose n0 at once, but needs 10 s to recognize a hung disk.
By then the healthy n1 had lost its vote, so the leader could not correct its choice.

**Fix.** A new metadata target waits until each of its live nodes has stored a newer state, or counts as down.

**Test.** `TestMetadataGroupDoesNotShrinkToAHungDisk` failed without the fix.

**Cost.** A change of that target waits up to 10 s for a hung disk. The command took 15.2 and 16.0 s.
