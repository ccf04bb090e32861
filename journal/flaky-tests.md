# Tests that failed under CPU starvation

CI failed once in `TestBoundedResultsAreCurrentAndReplaceDeletedCandidates`: after an edit of a search's first result, another record was
first. That looked like a lost pending edit. In fact the second answer was exact, and the first lacked puts that were under 2 s old.
All tests were then repeated on a 32-core AMD EPYC VM, at load averages of up to 420. Counts are failures of runs, under uneven load.
A model that had not written a test's change checked it, with planted bugs or by reading.

## Faults of the product

| symptom | cause and fix | before | after |
|---|---|---|---|
| Creates stayed refused after a lower `--memory-limit` and deletes. | The replay gave all memory to keywords, and no pass failed, so nothing replaced the index. It is now replaced. | 3 of 29; 51 of 51 from a checkpoint | 0 of 96, each with both cases |
| A rolling restart gave `OUTCOME_UNKNOWN` for writes without a key. | The call was canceled once a new leader was known, and the former leader gave up after 300 ms. Both now wait 1 s. The second change was not measured alone. | 5 of 373 | 0 of 467 |
| Bounded queries lacked listings right after `dev --sample`. | It waited for one replica of each shard. It now asks every node. Checked by a script, not by a committed test. | 10 of 20 | 0 of 20 |
| `TestStalledFramesDoNotBlockOtherStreams` timed out. | `semaphore.Acquire` fails after its context ends, even if the bytes are free, so a descheduled receiver skipped its frame. A unit test shows that fault; that it caused this failure is inferred. | once | none |

The first index fix replaced any full index without unassigned memory. A test without admission control showed that it also replaced
one that had filled while serving, which all replicas would do together. The second required that a catch-up had filled the index, and
[still did so](independent-check.md#third-check). Now only a running catch-up replaces an index, so later deletes need a restart to restore the capacity.
A complete fix would compact the keyword cells, or replace one replica's index at a time.

The longer waits did not slow a failover. In four alternated pairs of `bench` runs, with three 4-core nodes at 40,000 changes a second and a
leader that was paused, cut off and killed, the longest write outage was 1,019 to 1,071 ms at 5e8d37f and 1,020 to 1,084 ms at 7f8bf8b.
A change cost 129 to 159 and 121 to 144 µs of CPU, and 0.6 to 1.6% and 0.5 to 1.2% of the writes were refused or unsent.

## Faults of the tests

| test | wrong assumption | before | after |
|---|---|---|---|
| `TestBoundedResultsAreCurrentAndReplaceDeletedCandidates` | A strong count brings every replica's index up to date. | 58 of 400 | 0 of 400 |
| `TestPagingReturnsEachUnchangedRecordOnce` | The same. Measured with a slowed builder. | 17 of 77 | 0 of 64 |
| `TestRefusedSnapshotIsRetried` | A 3 MB value is committed once: see [library-contracts.md](library-contracts.md). | 29 of 32 | 0 of 32 |
| `TestReturningWitnessOfARestoredDiskIsFenced` | The witness always has the lower term. | once | 0 of 196 |
| `TestWriteSendsOneCallPerLeader` | A deposed leader answers within 200 ms. | once, and with an injected delay | none |
| The coordinator tests' leak check | A hedge that lost ends before its request returns. | once | none |
| `TestUnreachableClusterEndsRetries` | No other test takes a closed port. This cause is inferred. | once | none |

With six planted bugs, 50 runs each, the first test failed 292 of 300 runs after its change, and 294 before, false failures included.

The simulation ended every run after 2 minutes of real time, to stop a goroutine that never blocks. Seed 10 simulates 100 s and needs 58 s of CPU time,
and it exceeded that limit once beside the other stages of CI. The limit now applies to the time without a log line, which is the symptom of such a goroutine.
The scenario's own timeouts, which are in simulated time, did not change.

`TestCopyOutlastsTheRetention` waited 60 s in vain for a cursor to expire with a retention of 3 s. A node now saves its first checkpoint 200 ms after its start,
which on a busy machine was before the first write. Changes expire only below a checkpoint, and the next one was due after 60 s. The test is unchanged:
a retention below 60 s now makes checkpoints due that much sooner, but at most every 10 s.

`putUntilFull` assumed that a refusal is never preceded by an attempt with an unknown outcome, which is legal, and happened once directly after a restart.
It now reads such an id to count it, and still requires `CAPACITY_EXCEEDED` as the last cause, and the exact record count.
