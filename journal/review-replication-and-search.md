# Model review of replication, reads and search

A model that wrote none of the code read what changed after 0.3.0 in `replica`, `host`, log retention, batched read barriers and calls,
the admission queue, and the index's cells, traversals, collections and counts. It looked only for data loss, wrong answers,
unbounded resources and hangs, and then compared the changed tests with those of 0.3.0.

## Faults

| fault | evidence | fix |
|---|---|---|
| The retained Raft log could outgrow its limit while a member was absent. A trim marked one segment (at most 20 MiB) as excess, and a group requests four trims a second. | `TestExcessIndexBoundsTheLog` failed with several segments per trim. It was not reproduced on a cluster. | A trim marks up to one more segment than was started since the last. Marking all at once was not built: a brief lack of disk space would cost every absent member a snapshot. |
| A log read that started after its replica's destruction got `ErrUnavailable`, which stopped every group of the node. 0.3.0 ignored that error. | `TestLateLogReadOfARemovedReplicaDoesNotStopTheHost` | It counts as a read of discarded entries. |

## A search that found 0 of 20 records

`TestAnswersAreCompleteWhileARangeChangesOwner` was wrong. Twelve copies on two cores all failed, always in the first scans, before any
change of owner. Those scans are bounded, and may omit a write for 5 s. The fixture now waits for the index first, and the assertions are unchanged.
Under the same starvation, 3,378 runs passed and none failed.

## Tests that had become weaker

- **The recall checks of `hnsw` for cosine and L2.** Their helper gave the planner no `FarDistance`, so a full beam was always widened to 2,048 slots,
  about half of a test's graph. It now searches with the stated beam only, which is stricter than 0.3.0, and the same limits hold.
- **Four of those tests need the planner.** With one plain beam, three had recalls of 0.65 to 0.87, and one missed 9 of 10,000 embeddings. They are now three
  tests of `Index.Search`, with the same limits, on at least 19,900 rows, because a smaller index is scanned. Recall is at least 0.998, and no embedding is missed.
  A planner that accepts its first beam fails all three.
- **That ordinary queries stay in the graph** was no longer asserted on real data. It is again, and a planner that accepts no beam fails.
- **`TestCodeIdentityAndSerialization`** had lost its case of three dimensions, which now have extended codes. It has both.

## Tests that are as strict

Each of these planted bugs failed its test in every run. The outbox's own assertion was disabled for the first two.

| planted bug | test |
|---|---|
| A vote request precedes the sync of its entries | `TestEffectsFollowTheirSync` |
| An earlier write makes a later term count as durable | `TestEffectsFollowTheirSync` |
| A pending write hides the stored commit index | `TestRestoredLogs` |
| The vote floor counts from the start of the process | `TestVoteFloorStartsAtTheFirstHandshake` |
| Three times as many entries wait for apply | `TestBlockedApplyBoundsMemoryAndKeepsReplicating` |
| Truncation ignores retention | `TestLogIsKeptForSnapshotInTransfer` |
| An install does not wait for pending writes | `TestVoteQueuedBeforeInstallIsKept` |
| An install precedes its sender's term | `TestDeposedLeaderDoesNotFenceASnapshotRecipient` |
| An unneeded snapshot stores no commit index | `TestUnneededSnapshotCommitsItsEntry` |

The last three cover the order of a snapshot's installation, which the outbox does not see.

The rest was compared by reading. `test/faults` keeps its limits, timeouts and seeds. 15% of its generated writes became upserts, and it has more crash points.
`TestKernelsMatchPortable` has 5 dimensions in place of 1, which is the same padded length. Three limits changed with the design:

- The default budget must hold 1.35 million records, not 1.5, because of the cells.
- The limiter admits 256 reads beside its writes, not 384, because each class has a reserve.
- A repair's destination is limited by its transfers, not by its transfers and index builds together.

## Where nothing was found

- A batched call's start time is that of the socket read that delivered it, which follows the start of its query. A call shares only barriers sent after that time, so P3 holds.
- A command that waits for admission holds a memory reservation, has a timer, and passes its preconditions again at each decision.
- `TestLastingMatchesAreFoundWhileCellsGrowAndShrink` is new. It passed, and fails if moves between cells are not logged.
