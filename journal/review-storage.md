# Review of the storage code and of index compaction

This is a model review, by a model that wrote none of the code. It looked for lost data, wrong answers, false reports of
corruption, unbounded resources and hangs. It covers [blob streams](blob-streams.md), the store's cleaner, checkpoints and
snapshots, stamps, the disk budget, the Raft log's replay, rotation and retention, snapshot transfers,
[incremental checkpoints](incremental-checkpoints.md) and index compaction. The Raft log's frame format, the file system of
the saved results and the repair of a loaded graph were not read. No real power loss or full disk was tried.

## Faults found

| fault | cause | change |
|---|---|---|
| With the leader lost, a diverged replica and a lagging one elected nobody in 30 s. `recover` would then give up writes that the diverged replica's log held. | The diverged replica rejected the older log, and never campaigned. | It campaigns if it still rejects a candidate after three election timeouts without a leader. As the leader it serves nothing, changes no member and hands over. |
| After a diverged replica was replaced, a crash before the next index checkpoint left its rows in the index. | The snapshot brings the changes after the old watermark, so the restart replayed them instead of reconciling. | The checkpoint is removed before the records are, and later ones have no watermark for that replica. A crash in between costs a rebuild. |
| A transfer was not resumed if, more than a minute earlier, a stream had broken without progress. | Only a resumption cleared the deadline. | Chunks that have left the resend buffer count as progress. |
| A restarted replica without a majority blamed its digest comparison. | The comparison waits for a read barrier. | It reports the missing leader. |

The tests of the first three fail without their changes. For the first, forcing the membership at the diverged replica was
rejected by reasoning: if the other survivor needs a snapshot, the shard would have no usable source.

## Longer runs

| run | result |
|---|---|
| `TestCrashLeavesAPrefixOfTheCommits` with 150 seeds | 6 failed, all on saved results. The test recreated a removed shard after a crash, by plain commits and without garbage collection. A node does so only by an install, which deletes the old results. |
| The same with that garbage collection, and every assertion kept, with 300 seeds | All passed. |
| The new `TestRandomReadsAndChecksAreExactDuringCompaction` with 120 seeds and up to 90,000 keys | No count, query or search missed or repeated a row, and no structure check reported damage. |

## Changed tests

| test | judgment |
|---|---|
| Those of the store, the key directory and the Raft log | As strict. `TestEditDuringCleaningKeepsItsBlob` fails if the cleaner ignores blobs, and if a relocation does not reread its item. |
| `TestMemoryOfDeletedKeywordsServesEmbeddings` | Stricter: the index must not be replaced. |
| `TestDeletesDoNotReplaceAServingIndex` | It keeps its check of the epoch. Its three assertions that memory stays fragmented gave way to one that capacity returns. |
| `TestWriteFixture` | Its assertions are unchanged. But a kill, rather than an older copy, now puts the store behind the Raft log, and nothing checks that it did. |

## What remains, from reading

- `recover` still gives up the log of a diverged replica if the survivors are no majority, or if the others need a snapshot.
- No compaction runs while an index checkpoint is written. A batch that needs its memory at that moment causes a reconciliation.
- A commit that waits for space after the last reserve file holds the mutex that the store's maintenance needs, so retired segments stay until something else frees space.
- Each start begins up to four segments, and small ones that stay live are never merged. Each keeps a file descriptor.
