# Audit of durability, replication and the index

A model that wrote none of the code read it for ways to lose an acknowledged write, return a stale record, diverge
replicas, get stuck or pass the memory cap.

Read in full: `wal`, `multiraft`, `store`, `datalog`, `keydir`, `resultstore`, `safefile`, `statemachine`, `shard`,
`dataservice`, `transport`, `node`, the S3 client, and the write path of `coordinator` and `routing`. Read in part:
`builder` (not hints, backfill or verify), `cluster` (register, local copy, joins, control loop), `purge` (expiry), the
query collector, backup creation and restore, the Go client's retries, and etcd raft 3.7 (`Step`, appends, campaigns,
ReadIndex, and `RawNode`'s asynchronous writes). Pebble and gRPC were checked against their documented
contracts, not their source. Not read: `index`, `hnsw`, `fieldindex`, `placement`, `admission`, the protocol edges.

## Faults fixed

The tests of faults 1 to 6 and 9 were seen to fail before their fixes. Faults 7 and 8 are plain from the code, and their tests need the
fixes' new arguments.

| | fault | fix | test |
|---|---|---|---|
| 1 | With `--replicas 1`, damage found during the start set the only copy aside: the check used a cluster state that was not loaded yet. A missing identity file skipped the check altogether. | The check reads the state from disk, from either of its two files. | `TestOnlyCopyIsNeverSetAside` |
| 2 | Any healthy cluster pruned `retired-*`. After fault 1, or damage to every node, a repeated `init` **deleted all data**. | Only a cluster in which that node ID has departed prunes it. | `TestRetiredDataIsDeletedOnlyByItsOwnCluster` |
| 3 | A restored disk forgot a vote, and gave one term a second leader. Raft cannot tell their entries apart, so the returning witness **diverged for good, with no error**. | Before its first election with an unconfirmed voter, a replica skips a random number of terms. | `TestReturningWitnessOfAForgottenVoteIsFenced` |
| 4 | The fence compared only applied entries while a log write was pending. A restarted witness always has one (the leader's term), so with real processes it missed the contradiction in 1 of 3 shards and reported that replica as serving. | It compares up to the stored commit index. | `TestRestoredLogs`, `TestReturningWitnessOfARestoredDiskIsFenced` |
| 5 | The commit index was stored only with the next entry, so a witness let its last acknowledged write be overwritten, however long ago that was. | An idle replica stores it after two ticks. | `TestReturningWitnessKeepsItsLastCommittedEntry` |
| 6 | The vote floor ended 3 s after the process started, so it never applied to a voter that came up later. | It runs from the first handshake with each voter. | `TestVoteFloorStartsAtTheFirstHandshake` |
| 7 | Expiry used the metadata leader's clock, and the docs said that a clock that is ahead deletes records early. | It uses a time that a majority of the metadata voters has reached. | `TestClockOfAMinorityExpiresNoRecordEarly` |
| 8 | A node on a wrong mount retired its old ID while another replica of its shards was down. If that one never returned, the intact directory could no longer restore the majority. | The replacement needs a live majority in each group. | `TestReplacementWaitsForALiveMajority` |
| 9 | All results of an idempotency key were one value, which each write decoded and rewrote. The Go client sends a write of any size under one key. After 400,000 operations in one shard, each batch of 1,000 **allocated 100 to 123 MiB** outside any budget and took 58 to 93 ms. | Past 32 KiB, each result is a value of its own. The same batches allocate 1 to 6 MiB and take 5 to 9 ms (4 cores of an AMD EPYC VM, store in memory). | `TestResultsOfOneKeyAreStoredInBoundedValues` |

Two smaller changes have no test: an I/O error on the retirement marker now stops the start, and an unknown format
version takes precedence over corruption when both are reported.

Three hazards of the design had no direct test, and passed their new ones: paging and purging over a lagging index,
slot reuse under a stalled checkpoint, and a hot key.

## Stamps are stored lazily

The design asked a peer to store a node's counter with the vote or append that it counts. That is kept for votes: the
stamp is in the frame of the winner's first entry. For appends it is stored within a tick, which is safe:

- A stamp in memory is lost only if the witness crashes. For the loss to matter, the restore must fall inside that
  same outage, because the restarted witness otherwise replicates the entry again. That is two failed nodes.
- If both are then back, the witness's handshake gives the restored node a vote floor, and the longer log is elected.
- A stored stamp would not remove the timeouts: a node that hears nothing from its witness for 1 s votes either way.

Counting an append only after another sync would put two syncs in series in every commit, for no case that is promised.

For fault 3, comparing entry checksums in the handshake was rejected, since it needs disk reads and only one side
learns of the difference. Random terms in every election would slow every failover. The chosen rule costs at most an
election timeout, once per process, and only while a voter has been unreachable since the start.

## Judged safe

| subject | why |
|---|---|
| A follower's barrier without heartbeats | The request carries the follower's term from after the read began, and the leader is still in that term. With at most 3 voters, any later leader needed one of the two. The leader has committed in its term. |
| Shared and reused barriers | `sentAt` precedes the first sending, a resend keeps its ID, and IDs are random per process. |
| Asynchronous storage writes | Responses wait behind every pending write. Only stable entries are applied. The commit index is raised to the applied one at a restart. |
| Early campaigns, `ForgetLeader` | They go through PreVote, and no read uses a lease. |
| Membership | One change at a time, validated alike on all replicas. A voter becomes a learner before it is removed. Tombstones precede deletion. |
| Snapshots outside Raft | They hold committed state. A log that has the snapshot's entry is kept, and the acknowledgment follows a sync. Overlap checks cover splits and removals. |
| Truncation | The Raft log stays above the store's flushed index, and change logs above the checkpoint, which is renamed only after a flush. |
| The data log | The manifest gives a prefix of whole frames. A segment is deleted only after its relocations are durable and no view or snapshot pins it. Staged records pin theirs. |
| Pebble without a WAL | It receives a result only after the data log has it durably, and is flushed before a checkpoint skips those frames. |
| "Not applied" | `WasNotSent` covers an incomplete frame or a refusal before the handler, also through a relay. A handler's own errors lose that type. A dropped proposal was never appended, or its index was committed with another term. After one unknown outcome, only success is definite. |
| gRPC snapshot streams | Only `io.EOF` completes one, the stream has its own end marker, and the sender reads the status after a failed send. |
| S3 | Payloads are signed by digest, parts are verified by SHA-256, redirects are not followed, and both requests are idempotent. |

## Review of the speed work after 0.1.0

A second model, which also wrote none of the code, read every change since commit 19d16eb to replication, storage,
routing, the coordinator, the HTTP server and the Go client. It read Pebble's source for `Compact`, write stalls, `ReuseForWrite`
and `SyncingFile`, and etcd raft's for heartbeat responses and leadership transfer. The S3 client and the gRPC servers had not changed.

The tests of faults 10 to 12 failed before their fixes. Fault 13 was found by reading, and has no test.
Fault 14 was found by `TestFullClusterServesAndRecoversCapacity` on a starved machine.

| | fault | fix | test |
|---|---|---|---|
| 10 | A peer message that fit neither backlog budget closed its connection, so **unrelated writes got `OUTCOME_UNKNOWN`** in a healthy cluster. | The whole frame is reserved first, and only that frame is refused. | `TestRequestWithoutBacklogMemoryFailsNoOtherCall` |
| 11 | TLS charged a frame in 16 KiB records, which bypassed the cap on one charge. A legal message above the free budgets could not cross a slow link. | The same. | `TestLargestFrameFitsAnUnusedBudgetInRecords` |
| 12 | Pebble's `Compact` ignores its context while it waits for room in the memtables, and holds the commit lock. With flushes failing, as on a full disk, it **blocked the cleaner** that frees the space. | Expired results are compacted only while no flush is pending. | `TestCompactDeletedReturnsWhileFlushesFail` |
| 13 | Concurrent callers could log pipelined entries out of the order of their elapsed times. If two entries passed one that carried an idle period, and a generation opened between them, the first one's results could expire that much too early. | A mutex spans the header and the proposal. | |
| 14 | Spilled records became garbage without any large reservation, which is what waits for a collector that is behind. Eight reads of 6 MiB took a 128 MiB node **to 134 MiB**. With seven copies of the test on four or five cores of an AMD EPYC VM, the peak was 102 to 131 MiB, and 104 to 105 without spilling. | Storing and loading check the heap every 128 KiB: 96 to 104 MiB. | `TestStoreAndLoadWaitForACollectorThatIsBehind` |

| judged safe | why |
|---|---|
| Reused barriers and start tokens | A barrier is joined only if its `sentAt` follows the request's start. A token is the node's own monotonic time from within the same client request, and any other process ignores it. |
| Shorter generations of saved results | A generation is dropped 11 minutes after its successor opened, whatever their length. The entry's version selects the length, so all replicas agree. |
| An isolated node | It refuses before it sends, or cancels the context. A canceled call that was sent is `OUTCOME_UNKNOWN`. `init` requires as many nodes as replicas, and one replica disables the check. |
| Skipped Raft frames | Each heartbeat response resumes a follower that is behind. |
| Early hedges | Either the call's response or the hedge's is used, never both. |
| Spilled responses | A failed load closes the connection before the JSON is complete. |
| The recycled checkpoint | The old file becomes the spare only after the directory sync of its replacement. |
| Opening the store and the log together | They share no state. An unknown version still takes precedence over corruption. |

| change to a fault test | as strict as before |
|---|---|
| c4f78ac, the causes of a feed's changes | Stricter about time, but a purge that was long done could explain a delete, which left a delete with an unknown outcome to explain one that had no cause. The earlier checker reported that history. Restored, with the case `feed has two deletes after a purge is done`. |
| `TestLargestRequestsStayWithinMemory` | The response limit was checked for three request types and its status, and then for one type without its code. Restored over gRPC, where the limit remains. |
| `ReadSnapshot` retries a page that was not sent | Yes: more snapshots are checked. |
| `hotSetLifetime`, `purgeInterval`, `-recovery-timeout` | Yes: their defaults are the old values, and only the new external test sets the first two. |
| Routes from any node, backup endpoints, shared test functions, the planted bugs' patches | Yes: no limit, workload or assertion differs. |

## Review of the index's speed work after 0.1.0

A third model, which wrote none of it, read every change since 19d16eb in `hnsw`, `index`, `fieldindex`, `vector`, `builder`,
`hints`, `concurrent` and `memory`, assembly included, and followed a sorted query through `dataservice` and `coordinator`.
The tests of `index`, `hnsw`, `fieldindex` and `vector` passed with AVX-512, with AVX2 only, and with the portable kernels.
Each test below failed before its fix.

| | fault | fix | test |
|---|---|---|---|
| 1 | Only a completed reconciliation cleared the index-full flag. A fragmented index is replaced by its checkpoint, whose replay needs none, so the ready replica **refused every index query** until its next restart or reconciliation. | A checkpoint's watermark clears the flag. | `TestFullIndexRecoversFromItsCheckpoint` |
| 2 | A failed urgent checkpoint was retried after 250 ms, or three times its duration. On a nearly full disk, each attempt takes the space that the Raft log needs. | It waits for the whole interval. | `TestFailedCheckpointIsRetriedAfterTheInterval` |
| 3 | A hint's limit of three expansions also applied to the upper layers, where it compared with a distance left over from the worker's previous search. | It applies to layer 0 only. | `TestHintDoesNotChangeUpperNeighbors` |
| 4 | A panic in the load of a checkpoint left the partial index charged to the budget of the rebuild. This was also in 0.1.0. | The load frees it and returns an error. | `TestPanicDuringLoadReleasesAllMemory` |

Wrong guess: that fault 3 cost recall. In the index's `BenchmarkChurn`, it was 0.9625 before the fix and 0.9617 to 0.9633 after it.
Apply took 13.4, 14.4 and 15.6 µs of CPU per change before, and 13.6, 14.6 and 15.8 after (three simultaneous pairs on shared cores
of an AMD EPYC VM). The fix stays, because a hinted insert gets no second search if it misses its cluster.

| judged safe | why |
|---|---|
| Merged changes | The chunks cover the watermark up to the barrier before the index is read, and a watermark moves back only with a new epoch, which voids the scan. A key is proposed at its earliest position, and the coordinator ranks its current one. Cursors carry the barrier. |
| Pipelined row writes, and the sweep beside them | The row writer touches no part of the graph. Vacated slots become tombstones only after both stages end. `TestExhaustionInsideThePipelineGivesExactState` is new, and passed at once. |
| The lock bit in a row | The tree count uses words 0 to 5 and the lock word 7. Every unlock is deferred, and writes without the lock happen only in rows that no other worker can reach. |
| The sweep's scan without a lock | Two equal reads around a free lock are a snapshot, unless two rewrites restore every word in between. |
| Prefetches without the index's lock | They run on the writer's goroutine, and change only its location cache, whose items are validated. |
| Kernel tails | Float kernels take multiples of eight and leave the rest to Go. Code kernels repeat the last slot. Scans read whole batches, and `findEntry` a whole leaf. |
| Yielding | It holds only the builder's turn, which no read or write takes. |

Panic capture, which was written three times, is now `concurrent.CatchPanic`. The package table listed `spill` below two of its imports.

Refusing requests on an isolated node also weakened the suite: a symmetric partition now exposes a stale replica for only about
600 ms. The planted bug `stale-replica-validates-candidates` was detected in 6 of 8 runs under that fault, in 8 of 8 with the
refusal patched out, and in 8 of 8 under a partial partition, where the stale node still hears a peer. Its test now uses the
partial partition, which is one of the suite's faults. `read-without-barrier` was detected in 8 of 8 runs in all three cases.

## Last review before 0.2.0

A fourth model, which wrote none of the code, read the product commits from 6a8119f to b8e6e03 and the last two changes to fault tests.
It also examined two failures of `TestFullClusterServesAndRecoversCapacity`, each seen twice in 40 starved runs. Figures are from shared cores of an AMD EPYC VM.

| | fault | fix | test |
|---|---|---|---|
| 1 | The keyword window allows 1,280 bytes for a create, whatever its keywords. Once the graph had allocated its slots for tombstones, the window stayed below one batch, so 1,000 creates with 72 KB of keywords got **`CAPACITY_EXCEEDED` for good**. | A write beyond the window is judged by the size of its keywords, up to the reserve that the record limit leaves. | `TestLargeBatchesRefillNodesWhoseGraphsHaveGrown`, which timed out on one node before the fix |
| 2 | With fix 1 alone, three nodes refused a batch for 60 s. Each shard admitted one write per report, and the client's whole retries took that room with repeated operations. | A write above an eighth of the window waits up to 500 ms. | The same, and `-fill-nodes 3` |
| 3 | Reads in progress could fill the request budget, but a finished response had to fit under 22/32 of it. Retrying clients kept it above that, so **finished reads were discarded**. | Each later round checks that the response would fit. | `TestLargeReadIsRefusedEarlyWithoutRoomForItsResponse` |
| 4 | Evicted chunks that waiting sorted queries held had no bound. | They count toward the cache's size until the last query ends. | `TestEvictedChunksCountUntilTheirQueryEnds` |
| 5 | Each goroutine of a parallel scan could keep results for a limit of 32,768. | A scan for more than 2,048 candidates uses one goroutine. | |

Wrong guess: that fault 1 came from unindexed work. That already got `OVERLOADED`. A 128 MiB node now takes 90,112 records in batches of 1,000, instead of 88,000.

For fault 3, 32 clients each read 6 MiB from a 128 MiB node, with four such tests on one core. Before the fix, 8 to 17 of them had
succeeded after 15 s. After it, all had within 12.4 s. Eight clients took 4.5 to 6.1 s before, and 3.7 to 3.8 s after.

| judged safe | why |
|---|---|
| Records encoded as unknown fields | Only gRPC's unary handler asks for them, and only `distance` is set afterwards. The cursor is built first. Each record has its own buffer. |
| A first read of k candidates and their near ties | The rule that ends a search is unchanged, so a rejected or moved candidate still leads to another round. |
| Prefetches in the product kernel | Slots past the end repeat the last one, and the two borrowed registers are restored before the store. |
| Prefetched result rows, and the bulk copy of embeddings | The rows are those that the next loop reads, in a buffer that is not in use. The copy stays within the grown capacity. |

| change to a fault test | as strict as before |
|---|---|
| 80b5e1d, a purge that was done before a write | Stricter than its parent, but not yet as strict as the checker before c4f78ac: only an acknowledged write ruled out a finished purge. Now a write with an unknown outcome does too, from the earliest of those that fit. The new case fails with 80b5e1d, and passes before c4f78ac and now. |
| 091df05, the planted bug under a partial partition | Yes: the patch, seed, lag bound and assertion are the same, and the suite runs that fault. It no longer shows that a symmetric partition exposes this bug. |

## Reviews before 0.3.0

Each was by a model that wrote none of the code: [library-contracts.md](library-contracts.md), [defaults.md](defaults.md),
[design-review.md](design-review.md) and the second check in [independent-check.md](independent-check.md).
They refuted two judgments above. Asynchronous storage writes did not make a candidate wait for its own term, and S3's requests were not
safe to repeat with reused part names. Both had been judged by reading, and were refuted by tests that stall a write.

### The change feed check

The check attributed each change greedily to a write or a purge. Three patches each closed one invalid history and left others.
It now linearizes the id's writes, purges and reads with Porcupine, and a step may change the record only as the feed's next change does.
Another model compared the versions with an exhaustive oracle, on seeded histories of one id whose feed was opened first:

| | 19d16eb | a0cd213 | first linearization | with empty pages and flags |
|---|---|---|---|---|
| invalid and accepted, of 83,677 | 7,827 | 6,735 | 5,674 | 239 |
| valid and rejected, of 172,316 | 188 | 57 | 0 | 0 |

The last 239 were conditional deletes of absent records. They are now rejected, and feeds that were opened late are compared with the others.
Both changes have unit tests, but the comparison was not repeated. Wrong guess: that the feed's order keeps the search small. Twenty lost
puts on one id took over 60 s, until steps without an effect were ordered last. Hundreds of unknown writes on one id can still
cause a timeout, which is reported as a violation.

## Left

- A witness is not fenced if it returns after the new leader has truncated past the conflict or replaced it, or if it
  crashed within two ticks of its only lost commit. Each needs a failed majority. The restored node still stops with an error.
- Once the witness is fenced and the restored node has stopped, a shard of three has no majority, and no command
  promotes a surviving replica. Recovery is from a backup.
- A replica whose records do not fit in its index keeps its change log until they do. Its disk then grows until writes are refused.
- A peer's response is charged to no budget between its arrival and its decoding, beyond its request's estimate.
- A parallel scan's extra goroutines can occupy the processors that the limit on scans leaves to Raft.
- A repeated operation counts toward the admission windows, although it changes nothing.
- The first failure of a full node's reads was not reproduced at its original concurrency of eight. A governor that withholds two thirds of
  the request budget also refuses large reads, for as long as the live heap stays near its limit.
- A restarted node stays in its catch-up while any of its shards has no leader, and so defers sweeps up to 17% tombstones.
