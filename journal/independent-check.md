# Independent check of the promises

The tests here were written from the requirements, the public interface and `docs/` alone. The server's code was read only
after a check had failed. The machine was a shared 32-core AMD EPYC VM, of which the tests used 4 cores. A [second check](#second-check),
by another model that wrote none of the code, added the rows that name a `TestSeeded` test.

## Promises and their checks

The `TestSeeded` tests are in `test/faults`, and the others in `test/conformance`. "History" is a check in `test/checker`, fed by `test/faults`.

| promise | check |
|---|---|
| P1 to P5 | History, as [guarantees.md](../docs/reference/guarantees.md) describes |
| A put replaces; a patch changes only what it names, `null` clears, and it never re-creates | `TestPutReplacesAndPatchChangesOnlyWhatItNames` |
| Embeddings, int64 values and payload text are returned exactly; `/v1/read` gives `null` for an absent id | `TestValuesAreReturnedExactly` |
| Any 1 to 256 bytes of UTF-8 are an id, `.` and `..` included | `TestUnusualIDsAreDistinctRecords` |
| Versions rise across deletes and stay below 2^53; `if_version`; a delete of an absent id | `TestVersionsRiseAndConditionsHold`, `TestConcurrentDuplicatesApplyOnce` |
| Operations on one id apply in order, and none after a refused one | `TestBatchOrdersOperationsOnOneID`; History (`batches.go`) |
| An invalid operation fails alone, with its code, status and parameter, and applies nothing | `TestInvalidOperationFailsAloneAndAppliesNothing` |
| Unknown and duplicate keys, trailing text, invalid UTF-8, depth, and request limits | `TestMalformedJSONAppliesNothing`, `TestInvalidRequestsNameTheParameter` |
| A retry at any node returns the first result and applies only the rest; another operation under the key is refused | `TestRetryReturnsTheFirstResultAtAnyNode`, `TestBatchRetryAppliesOnlyTheRemainder` |
| Idempotency keys and version floors survive failover and restart | `TestLifecycleIsVisibleInReadinessAndStatus`; History |
| gRPC has the same records, keys and codes; NaN and infinity are refused | the two tests in `grpc_test.go` |
| Every operator, absent fields, order, stable ties, and cursors only on full pages | `TestFiltersOrderAndPagingMatchAReference` |
| The defaults of `k`, `limit` and `with_embedding` | `TestDefaultsAndCursorScope` |
| Paging returns each unchanged record once | `TestPagingReturnsEachUnchangedRecordOnce`; History |
| A record with a pending edit stays in results; deleted candidates are replaced | `TestBoundedResultsAreCurrentAndReplaceDeletedCandidates`; History |
| Exact distances for three metrics, `exact`, and `like_id` without its own record | `TestSearchDistancesMatchAReference`, on five distributions |
| `allow_partial` lists exactly the unavailable shards; otherwise `UNAVAILABLE` | `TestAllowPartialAnswersWithoutAnUnavailableShard`; History (`queries.go`) |
| A purge deletes its matches, resumes after a restart, and can be canceled; `dry_run` deletes nothing | `TestPurgeDeletesExactlyItsMatches`, and the previous test |
| A node creates no cluster; `init` repeats; `/healthz`, `/readyz`, status, `verify`; tombstones reach 0 | `TestLifecycleIsVisibleInReadinessAndStatus` |
| `OVERLOADED` has `Retry-After` and `retry_after_ms` | every conformance request that gets it; History |
| 4,096 dimensions, 16 MiB and 1,000 results stay within 512 MiB | `TestLargestRequestsStayWithinMemory` |
| A full node gives `CAPACITY_EXCEEDED`, keeps serving, restarts, and has room after deletes | `TestFullClusterServesAndRecoversCapacity` |
| The feed has each committed change once, in order for its id, across failover, splits and moves; an empty page means caught up | History (`feed.go`) |
| A backup holds each shard at one moment after its start, and restores exactly | History (`snapshots.go`) |
| A query on an index that is being built is refused or complete | History, while two indexes are dropped and added again |
| P1 to P5 hold over HTTP, with the documented statuses, and through the Go client's retries and hedges | `TestSeededClientSchedules` |
| Paging cursors and idempotency keys stay valid across splits, moves, snapshots and restarts | `TestSeededClientSchedules` |
| Checkpoints, log truncation and cleaning change no answer, also with a crash at their steps | `TestSeededCleaningSchedules` |
| `import`, `export` and `restore` resume; an id's last row wins; no row is applied twice; `backup` survives node failures | `TestSeededCommandSchedules` |
| Purges, cancellations and expiry survive failovers and splits; `deleted_count` is exact; values below 1 never expire | `TestSeededPurgeSchedules` |
| Tokens, TLS, the dashboard, S3, file formats and the other commands | not repeated here: `test/operations`, `test/features` and the packages' own tests |

Not checked here: the 30 s for tombstones at a million records, recall and lag at full size, and power loss.
The API does not give a missing shard's hash range, so the history check bounds how many ranges are incomplete, not which.

## What failed

**Long keywords stopped a shard for good (fixed).** A 128 MiB node was filled in batches of 1,000 creates, each with a unique
256-byte seller. Instead of `CAPACITY_EXCEEDED`, every write got `OVERLOADED` (`index_recovering`) until the test gave up after 60 s.

- Keywords were refused by a flag from the last report, set below 512 KiB of free memory, and a write could overshoot its
  window by its own weight. One such batch takes about 730 KB. So live records exceeded the index, and the replica could
  not serve. A shard without a serving replica refuses deletes too.
- Now each replica reports a keyword window of one unit of weight for 128 free bytes. No write may overshoot it, and one
  that exceeds it by itself gets `CAPACITY_EXCEEDED` for its keyword changes. A larger margin was rejected without a trial: it would
  have to hold the largest request for every shard of the node.
- Reading the code showed a second fault: free keyword memory was the minimum over the fields, so deleting long sellers freed
  nothing while `category` had no free cells. The dictionaries now share one pool. The cost is that a dropped index's
  keyword memory becomes record capacity only after a restart.
- The node now fills at 62,000 such records, with a peak RSS of 119 MiB.

**A full 128 MiB node exceeds its memory limit under large requests (fixed).** After the fill, 4 concurrent batches of 100 patches with
60 KiB payloads and then 8 concurrent reads of those records gave peaks of 145, 135 and 126 MiB, on an overloaded machine. Without them the
peak is 113 to 119 MiB. At 512 MiB and 538,000 records, the one run peaked at 493 MiB.

- The live heap reached 33 MB with 14.7 MB of request memory. A read reserves each round once, but holds both the stored records and their copies.
- Reserving rounds twice, at half the size, gave 126, 124, 123 and 128.3 MiB, and one of those runs failed with a request error that was
  not captured. [memory-overshoot.md](memory-overshoot.md) has the complete fix.

**A legal read can be refused (fixed for HTTP).** 1,000 records with 64 KiB payloads get HTTP 413, because one response may hold 21.7 MiB at a
512 MiB limit. The interface's limits allow that request, and no document stated this one. The refusal is clean and names the
remedy. [large-responses.md](large-responses.md) has the fix.

**The tests were wrong** in two expectations. An id, keyword or key above 256 bytes gets 413, as "413 is for bytes" says, not 400.
A cancellation while a shard is down is `OUTCOME_UNKNOWN`, which is right, and is now documented. The feature
schedule also waited for an empty feed page while writers ran, which timed out for seeds 8102 and 8104. It now waits before they start.

**The documents were imprecise** in two figures. A value just above 1 MiB can fail only its operation, and request memory is 29 MiB, not 32.

## Runs

`TestSeededFeatureSchedules` passed with seeds 7001 to 7006, before the keyword fix, and with 8101 to 8115 after it. A run has 10,000 to 25,000
changes, 14 to 37 snapshots, 10 to 25 index drops, and 7 to 18 partial results. Consumers that did not keep up got `CURSOR_EXPIRED` after
replicas were replaced, as documented, although the message names only retention. The new checks are tested on constructed histories, not on planted server bugs.

## Second check

This check of 0.2.0 read the code of writes, paging, purges, imports and restores before it wrote its tests. It ran on 16 cores of the
same kind of VM, shared with other tests, mostly at load averages of 50 to 190.

### The design's failures and hazards

Tests without a package are in `test/faults`. Those of other packages were matched by name, and not read or run.

| hazard | check |
|---|---|
| Tombstones exhaust memory (F1); a burst outruns the builders (F2) | At full size only `lagbound bench`. `TestGraphIsEmptiedAndRefilled`, `admission.TestBurstKeepsGoodputAndLag` |
| A builder crashes in a batch (F3) | `TestEveryFault`, `TestRecreatedIDHasOneEntryAfterBuilderCrash` |
| Creates block the deletes that would free slots | `TestFullNodesAcceptDeletesAndReuseMemory`, `operations.TestDeletesRecoverFromALowerMemoryLimit` |
| A restored disk votes | `TestEveryFault`, `operations.TestReturningWitnessOfARestoredDiskIsFenced` |
| A checkpoint does not match the store | `builder.TestCheckpointOlderThanAnInstalledSnapshot`, `TestSeededCleaningSchedules` |
| A long reader stops slot reuse | `TestStalledMoveAndOpenBackupDoNotStopSlotReuse` |
| Paging or a purge reads a lagging index | `TestPagingAndPurgeWaitForALaggingIndex` |
| One builder lags and another replica dies | `TestWritesContinueWithOneServingReplica` |
| A retry re-creates a deleted record | `TestRetryDoesNotRecreateDeletedRecord`, `TestSeededClientSchedules` |
| A hot key is never indexed | `builder.TestHotKeyIsIndexedWhileNewerChangesWait` |
| No survivor has room for a dead node's replicas | Only in simulation: `placement.TestShardThatFitsNowhereSplitsAndIsRepaired` |

### What failed

**A resumed restore reported success with records missing.** A restore's reservation is in the metadata, and each coordinator checks only
its own copy. After `BeginRestore` had returned, other nodes each acknowledged one more put in a healthy cluster, and one node did so for 1.2 s
in a partial partition. A repeated `restore` first asked the cluster to finish if it held the backup's record count, and such creates counted.
With 48 of them and a backup of 24 records, it printed `Restored the backup`, exited with 0 and had loaded nothing, in 3 of 3 runs.
Only a sealed shard proves that an earlier run has sent every record, so the command now skips the load only then.
`BeginRestore` also fails until every node has stored the reservation. That costs availability: a restore cannot start while a node is down.
A lock in each shard's log would not, but needs a new entry version, and was not built.

**The new tests were wrong** twice. The HTTP adapter expected `found` from `PUT` and `PATCH`, which return only `version`.
The cleaning schedule held a feed cursor beyond its retention of 2 s.

### Deviations from the public interface

| the interface says | the product |
|---|---|
| `go build ./cmd/lagbound` gives a static binary. | With a C compiler installed, it links libc dynamically unless `CGO_ENABLED=0` is set. |
| A request may read 1,000 records with 64 KiB payloads. | Over gRPC, a response above three quarters of the request memory is `INVALID_ARGUMENT`. |
| The same key with a different operation on the same id is `INVALID_ARGUMENT`. | Only if an applied operation had the same position among those on its id. After a patch got `NOT_FOUND`, a put under its key applies. So does a delete that is appended to a repeated put. |
| An invalid operation fails alone. | Invalid UTF-8, a bare `NaN` or a value well above 1 MiB fails the whole HTTP batch. |
| Nesting deeper than 64 is refused. | The depth counts from the payload, so a body may be deeper. |
| `INVALID_ARGUMENT` is 400 or 413. | A wrong method gets it with 405. |
| The listed limits. | There are more: `ef` 32,768; 64 fields; keys of 256 bytes; 16 running purges; a finished purge is `NOT_FOUND` after 100 later ones. |
| A version rises with each change to its id. | A restore into a cluster that deletes have emptied brings back the backup's lower versions. |

### Runs

| test | passed with seeds |
|---|---|
| `TestSeededSchedules`, `TestSeededFeatureSchedules` | 20001 to 20030 |
| `TestSeededClientSchedules`, before it had large payloads and snapshots | the 17 of 20101 to 20124 that had finished when the run was stopped |
| `TestSeededCleaningSchedules` | likewise 13 of 20401 to 20430 |
| `TestSeededCommandSchedules`, `TestSeededPurgeSchedules` | 20601 to 20608 |

Two bugs were planted in a split, and seed 1 detected each: a child without its parent's saved results, and a child that keeps `deleted_count`.

One run of 24 minutes, which is not a committed test, checked the lifetime of idempotency keys through 50 faults, among them two joins with splits and
a decommission. All 9,408 batches that were repeated after 595 s returned their first results. All 5,646 that were repeated after 17 minutes applied again.

## Third check

A third model that wrote none of the code repeated the runs at commit 7f8bf8b, once each.

| test | seeds | result |
|---|---|---|
| `TestSeededSchedules` | 40001 to 40200 | passed |
| The rest of the long set | 41001 to 41030 | passed, and detected all 7 planted bugs |
| `TestExternalCluster`, on six 2-core VMs for 3 or 4 minutes | 65 and 68 | passed |
| The same | 66 and 67 | failed: the feed check timed out on 3 and 2 ids, and reported nothing else |

Each external run had 4 power losses of all nodes and 2 or 4 of one, 4 partitions, 2 pauses, slow disks, a join, 3 decommissions,
and 6 or 7 starts on an emptied directory. Together they acknowledged 657,827 writes and installed 146 shard snapshots.
No node logged an error, a panic or a fenced replica.

**The timeouts were the checker's (fixed).** Each change of a feed page was a step at the same instant. With about 25 simultaneous steps of one id,
a backtrack tried all their subsets. A page is now one step with the same conditions, and both saved histories pass the whole check.

A review of the capacity fixes reproduced two faults at that commit. Both need a restart with a lower `--memory-limit`, and
records that fit it but exceed its record capacity, here because most or all lack embeddings. Each record had a unique keyword.

- If the restart rebuilt the indexes, later deletes replaced the index of every replica at once. At 512 MiB and 1,500,000 records,
  a query got `UNAVAILABLE` after 3 s with no node failed. Before c5f8c98, the slowest took 11 ms.
  Since ff07ce9, an index is replaced for capacity only during a catch-up. In a run by that fix's author, the same case had
  no replacement and no failure in 1,650 queries, and the slowest took 3.4 ms.
- If it loaded current checkpoints, deletes do not restore the capacity. At 128 MiB, 30,000 remaining records of 210,000 left a capacity
  of 3,828, and 934 before c5f8c98. Another restart gave 114,688. This fault remains: that author measured the same figures after ff07ce9.

The check was repeated after both fixes, at commit 41bd17f, by a model that wrote none of the code. Each test ran once.

| test | seeds | result |
|---|---|---|
| `TestSeededSchedules` | 42001 to 42150 | passed |
| The rest of the long set | 43001 to 43020 | passed, and detected all 7 planted bugs |
| `TestExternalCluster`, on six 2-core VMs for 3 or 4 minutes | 69 to 72 | passed |

Each external run had the faults above, with 2 power losses of one node and 5 or 6 starts on an emptied directory.
Together they acknowledged 678,021 writes. No node logged an error, a panic or a fenced replica.
