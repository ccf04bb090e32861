# L56: `recover` from a copied directory repeated itself, until no backup could be restored

**Found by** a model tester of the operator's tools. The fix of [L20](L20-single-voter-copy.md) caused it, so no release has it.

**Symptom.** A copy that had missed 8,400 writes and a change of members was recovered 4,200 times in one call. Each round added 2^40
to the versions, which passed the 2^52 that `restore` accepts.

**Cause.** `recover` repeated while a shard had no majority, and a forced copy has none until it passes its copy check. That check
awaited the lost voters that the metadata had observed at a later index, until the recovery's own entries reached that index.

**Fix.** A call forces each shard once. An observation adds no voter to a forced copy.
[The skipped versions](W24-second-recover-repeats-versions.md) also shrink before they reach 2^52.

**Tests.** "forced copy awaits no voter of the entries that it has given up" in `internal/replication/replica`, and
`TestRecoveredCopyServesAfterAnImmediateRestart`, which counts the recoveries of each group. Both failed before the fix.

**Cost.** None.
