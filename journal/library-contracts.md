# Library contracts

A model that wrote none of the code compared Lagbound with the source of etcd raft 3.7.0, Pebble 2.1.7, grpc-go 1.85.0, the AWS
signer 1.49.0 and the SDK's `PutObject` (`service/s3` 1.119.8). Source locations are in those modules. Each fault was reproduced before its fix.

## Faults fixed

| | source | fault | fix | test |
|---|---|---|---|---|
| 1 | raft `campaign`, `stepCandidate` | With asynchronous writes, the other votes elect a candidate before its term is durable. After a crash it won the same term again, and **replicas diverged at an acknowledged write**. | Votes are counted only after the pending writes. | `TestCandidateLeadsOnlyAfterItsTermIsStored` |
| 2 | raft `send` | A vote request named entries that a crash could still discard. No wrong answer was shown. | It waits for them. | `TestEffectsFollowTheirSync` |
| 3 | Pebble `versionSet.load` | An invalid manifest record ends the manifest without an error. **Flushed results were lost**, so that one replica would apply a retry again. | Each flush saves the manifest's checksum in `manifest-checksum`. | `TestDamageIsReportedAsCorruption` |
| 4 | Pebble `findOrCreateBlob` | A damaged blob footer or a missing blob file **panicked** at each read of it. | Both are checked before Pebble reads them. | The same |
| 5 | Pebble `checkConsistency`, `getInternal` | A truncated table, or a damaged blob value in a snapshot, gave an error that started no repair. | Both are corruption. | The same |
| 6 | Pebble `Open` | A damaged `OPTIONS` file stopped the start. | It is deleted first. Pebble writes it again. | `TestDamagedOptionsFileIsIgnored` |
| 7 | Pebble `blob.FileWriter.Close`, `Runner.WriteTable`, `DB.flush` | A full disk at the end of a blob file **panicked**. Earlier in the file, each immediate retry left its partial file. | Blob writes wait for space, and their other errors restart the node. Retries wait 500 ms. | `TestFullDiskDelaysAFlushAndLeavesNoFiles` |
| 8 | S3 `api_op_PutObject.go` | An error with status 200 counted as success, so a **backup could lack a part**. Status 429 without XML was not retried. | Both are retried. | `TestTransientWriteFailuresAreRetried` |
| 9 | The same | A bucket with Object Lock refuses a write without a checksum header. | `Content-MD5`. | `TestWriteHasTheChecksumThatObjectLockRequires` |
| 10 | | A shard's second attempt reused part names, so a timed-out write that completed late could **replace a part**. | Names are never reused. | `TestDelayedWriteOfALostSnapshotReplacesNoPart` |
| 11 | | A write may take two minutes, and a snapshot expired after one. On a slow link every attempt would fail. | The snapshot is read every 15 s during a write. | `TestSnapshotIsRenewedDuringASlowWrite` |
| 12 | AWS `partitions.json` | The default host was wrong for `cn-*` and `eusc-*`. | Their own domains. | `TestDefaultEndpointIsInTheRegionsPartition` |
| 13 | gRPC `Server.stop` | A stop waits for all handshakes before it sends GOAWAY: up to 10 s for a silent client, and 120 s for a peer. | A stop closes those connections. | `TestGracefulStopInterruptsAHandshake`, `TestCloseInterruptsAGRPCHandshake` |
| 14 | gRPC `NewServerTransport` | An early failure closes the raw socket, not the credentials' wrapper. After 32 evictions at that moment, no connection was evicted again. | The handshake's timeout releases the slot. | `TestAbandonedHandshakesReleaseTheirSlots` |

| experiment | before | after |
|---|---|---|
| A candidate's log writes hang, it leads and crashes, one follower misses its entries, and the other stores them late | 59 of 100 runs diverged | 0 of 100 |
| One flipped bit in each byte of a 507-byte manifest | 468 lost results, 39 reported | 507 reported |
| 2 s of `ENOSPC` during a flush of 200 KB | 227 log lines, 235 files | 4 lines, 8 files |

A first attempt to show fault 1 gave no divergence in 100 runs. That follower had already stored the entries, which the vote floor covers.

## Options

- For fault 1, sending vote requests only after the candidate's own sync would put two syncs in series in every election. Delaying the count keeps them parallel.
- For fault 3, scanning the manifest cannot tell a damaged last record from a torn one, and an older version would delete a counter inside Pebble as garbage.
  The checksum file is optional, and Pebble ignores it. A store without one is unprotected until its first checkpoint that flushes results.
- For faults 4 and 7, turning off blob files was not tried. Existing ones must stay readable either way.

## Judged right

| contract | source | why it holds |
|---|---|---|
| Response buffers | gRPC `http2Server.write`, `closeStream`, `preprocessData`, `cleanupStreamHandler`, `mem.NewBuffer` | A buffer is dropped unreleased only after its call is canceled or its connection closed. Both release the reservation. Capacities exceed the pooling threshold. |
| Reading a request in chunks | gRPC `Stream.read`, `inFlow.maybeAdjust`, `writeStatus` | Each read widens the window by one chunk. `WriteStatus` takes a lock and cancels the read. |
| Unary methods as streams | gRPC `processRPC` | The stream interceptor skips them, so they are admitted once. No compressor, tap handler or stats handler is registered. |
| Transparent retries, and "not sent" | gRPC `shouldRetry`, `clientStream.finish` | Only an unprocessed stream is repeated. `grpc.Peer` is set whenever a stream was created. |
| Keepalive | gRPC `handlePing` | Peers ping every 10 s against a minimum of 5 s. The Python client uses HTTP. |
| Snapshot streams | gRPC `SendMsg`, `RecvMsg`, `finishStream` | The codec copies what it sends. A handler's return ends a pending `RecvMsg` with an error, and only `END_STREAM` gives `io.EOF`. |
| Certificate reload | gRPC `credentials/tls.go` | The cloned configuration keeps the callbacks. |
| Order of storage responses | raft `newStorageAppendRespMsg` | The dropped responses belong to outputs that write nothing. A change of term is always written. |
| `Storage` errors and slices | raft `raftLog.slice`, `term`, `maybeSendAppend` | Sentinels are unwrapped where Raft compares them. `ErrCompacted` during a read-ahead sends nothing. Slices are fresh, and proposals are cloned. |
| Placeholder entries | raft `acceptApplying`, `appliedTo` | Both count the same slice, because the applier loads into a copy. |
| Membership | raft `stepLeader`, `hasUnappliedConfChanges` | A change is stored with a commit index that covers the previous one. |
| Snapshots outside Raft | raft `maybeSendSnapshot`, `Progress.MaybeUpdate` | No follower enters `StateSnapshot`, so `ReportSnapshot` is not needed. |
| ReadIndex | raft `read_only.go` | A heartbeat's context is bounded before Raft uses it as an index. A sole voter's index is raised. |
| Iterators and values | Pebble `SeekPrefixGE`, `ValueAndErr`, `Iterator.Close` | Each scan returns the error of `Close`. No flipped bit in a table changed an answer. |
| `SyncTo`, `DisableWAL` | Pebble `vfs/default_linux.go`, `applyInternal`, `AsyncFlush` | Durability comes only from `SyncData`, `Sync` and `Flush`. |
| Signing | AWS `httpSigner.Build`, `EscapePath` | The path is escaped once, and is the one that is sent. A truncated body is retried. There is no listing or multipart upload. |

## Left

- Amazon S3 is untested. Faults 8 to 12 were shown with mocks, and the fixed client passes against SeaweedFS.
- Two simultaneous backups to one location both succeed, and the later manifest wins. Each is complete by itself.
- Some errors of admin calls repeat a name of any length, which can exceed a gRPC client's limit on trailers.

## Second review: effects that precede durability

Another model reviewed these fixes and the scan budget, and looked for more faults like fault 1. Each test failed before its fix.

| | found by | fault | fix | test |
|---|---|---|---|---|
| 15 | 2 of 5,000 seeds | A node that stopped during a membership entry applied the next batch with the earlier membership. **That replica kept a wrong membership**, and so wrong quorums. | Apply ends at the stop. | `TestStopBetweenBatchesKeepsAMembershipChange` |
| 16 | 4 of 2,000 seeds | A leader read ahead to its commit index, which included an entry that it had not written yet, and **reported corruption**. | It reads only what Raft knows is stable. | `TestLeaderReadsAheadOnlyStoredEntries` |
| 17 | Reading | A follower applied an entry before the committing term was durable. After a crash, a deposed leader fenced it. | Apply waits for the term. | `TestEntryIsAppliedOnlyAfterTheCommittingTermIsStored` |
| 18 | Reading | A discarded snapshot counted as an acknowledgment. An earlier term could replace its entry, and **the replacement was applied**. | The commit index is stored first. | `TestUnneededSnapshotCommitsItsEntry` |
| 19 | Reading | The fix of fault 1 made votes wait for one more group commit. | They wait for the term's own sync. | `TestVotesAreCountedWithoutAnotherSync` |
| 20 | Its test | Pebble creates a manifest and a marker and removes the old marker before one directory sync. A power loss that reorders them was **reported as corruption**. | The directory is synced between them. | `TestCrashBeforeAnyFileOperationIsNotCorruption` |
| 21 | Reading | After a kill, the metadata register was trusted although its rename was not synced. | `Open` syncs the directory. | `TestOpenMakesARenamedRegisterDurable` |
| 22 | Reading | Reconciliation shared the scan budget with clients. After 500 ms without room, **the builder failed and replaced its index**. | Its queries are exempt. | `TestMaintenanceQueryIgnoresAFullScanBudget` |

Faults 17 and 18 were shown with scripted messages, not by a seed.

`TestRandomStallsBeforePowerLoss` stalls a log's writes or syncs and then cuts the power, among leadership transfers, membership
changes, cut links and delayed messages. It runs 4 seeds by default. A seed does not fix goroutine scheduling, so a failure may not repeat.

```sh
go test ./internal/replication/host -run RandomStalls -parallel 200 -first-seed 0 -seed-count 2500
```

| code | failed seeds |
|---|---|
| Without the fix of faults 1 and 2 | 163 of 400. A replica forgot a term that it had led, and twice led it again. No values diverged. |
| With all fixes | 0 of 10,000 |

A first version, with fewer cut links and no check for a forgotten term, found fault 1 in none of 100 seeds. Over TCP, thousands of seeds
exhausted the ephemeral ports, and a reused port let parallel clusters exchange stamps. So the test uses in-memory connections.

Judged right:

- The manifest checksum reported no corruption after a crash before any file operation, with none, half or all of the unsynced data, and
  with runs that save no checksum in between, as after a downgrade. Pebble writes a new manifest at each `Open`, before it deletes a file.
- By reading: the handshake fixes, read barriers, splits, truncation and tombstones. A scan reserves memory before it takes a lock, and its helper goroutines never wait for memory.

Left:

- A snapshot does not carry its sender's term. If it ends before that term's first entry, a deposed leader that reaches the new replica
  before the next heartbeat can fence it. The replica stops and answers nothing. A fix needs a new wire format.
  An existing replica that discards the snapshot can be fenced in the same way. Since fixed, as fault 23.
- Nothing detects or repairs a membership that fault 15 has already stored, short of a snapshot.
- A file-by-file copy of a running node can pair an older manifest with a newer checksum, which is reported as corruption. That copy does lack flushed results.
- A scan that needs the whole scan budget makes other scans wait, and then fail with `OVERLOADED`, while it runs.

## The term of a snapshot's sender

Both faults were shown with scripted messages, not by a seed. Each test case failed in 20 of 20 runs before its fix.

| | fault | fix | test |
|---|---|---|---|
| 23 | A snapshot ended at an entry of term 2 that term 4 had committed. The recipient stayed in term 2, so an append from the deposed leader of term 3 **fenced a healthy replica**, whether the snapshot created it, replaced its data or was discarded. | The transfer carries the sender's stored term, read after the snapshot is opened. The recipient stores it before it installs or commits anything. | `TestDeposedLeaderDoesNotFenceASnapshotRecipient` |
| 24 | A replica that was fenced while a snapshot waited for its applier still installed it, which **replaced the data that a fence preserves**. | It discards the snapshot. | `TestFencedReplicaDiscardsAQueuedSnapshot` |

The first test also fails if the term is read before the snapshot is opened, or stored after the install.
A snapshot from a lower term is still accepted, because it holds only committed state. It changes neither the term nor the vote.

Only the last option was built.

| option for fault 23 | outcome |
|---|---|
| Another field in the stream's first message | 0.2.0 refuses trailing bytes there. |
| A second gRPC method, with a fallback | Needs two methods and a second attempt, and protects no more transfers. |
| Use the term of the last heartbeat | Needs no wire change, but a transfer can outlive that term, and a crash can lose it. |
| Optional gRPC metadata | Chosen. 0.2.0 ignores it, and its absence means term 0. |

A cluster of three processes and three shards, with 21,000 to 25,300 records, mixed this code with 0.2.0 (9d7d1e6). In each row,
the recipient installed a snapshot of every shard, and `verify` passed with the expected record count.

| senders | recipient | its data directory |
|---|---|---|
| 0.2.0 | 0.3.0 | emptied |
| 0.2.0 | 0.3.0 | behind the truncated Raft log |
| 0.3.0 | 0.2.0 | emptied |
| 0.3.0 | 0.2.0 | behind the truncated Raft log |
| 0.3.0 | 0.3.0 | emptied |

With both fixes, `TestRandomStallsBeforePowerLoss` passed seeds 100,001 to 105,000, the package passed 10 runs with `-race`, and the short set of `test/faults` passed.

Left: fault 23 remains possible in a transfer to or from a 0.2.0 node.

### Review of faults 23 and 24

A model that wrote neither fix found no fault in them.

| suspicion | why it does not hold | test |
|---|---|---|
| The sender's term overwrites a queued vote | The install suspends Raft and syncs the log before it reads the stored state. | `TestVoteQueuedBeforeInstallIsKept`, which fails without that sync |
| A group that starts during `Install` loses the term or its vote | The term is stored first, under the creation mutex, and an equal term changes nothing. | `TestVoteOfAGroupStartedDuringInstallIsKept` |
| A fenced replica stops its node, or accepts a snapshot after a restart | The applier does not report `ErrFenced`, and the fence is stored. | `TestFencedReplicaDiscardsAQueuedSnapshot` |
| Storing the term hides a restored disk | It raises only the counter of the new epoch, and a witnessed stamp names its own epoch. | Judged by reading |

## A timeout of `TestRefusedSnapshotIsRetried`

It failed once with `-race` at a load average of 280: the learner had no replica after 30 s. The test was wrong.
On a starved machine, a 3 MB entry delays heartbeats past the tests' 100 ms election timeout. The proposal's outcome is then unknown,
and the test repeated it. In four traced failures it had committed 9 to 12 copies. Each of the two refused attempts took 5 to 11 s,
because the test's state machine encodes all of its JSON before it writes, and the third was in progress at the timeout.
The test now learns the outcome from a later entry, and requires exactly one copy.

Sixteen race-enabled processes with `GOMAXPROCS=32`, half of each version, shared 8 cores of a loaded VM with 25 to 100 busy loops:

| test | runs | timed out in the transfer | timed out in the write |
|---|---|---|---|
| old | 32 | 10 | 19 |
| new | 32 | 0 | 0 |

The new test fails if a transfer is not retried, either slot leaks, a chunk is lost, or frames above 2 MiB are skipped.

Wrong guesses:

- That skipped frames were the cause. After 78d7a9c, the old test still failed in 7 of 8 runs.
- That a group which committed nothing for 30 s was stuck. The retries added entries as fast as they were replicated.
  Without new proposals, a backlog of eight such entries committed in 8 of 8 starved runs, at about one entry per term.
- That `TestProposalErrors` should commit its 4 MiB command in the same way. That timed out in 8 of 8 starved runs, in which the
  original passed: with three voters, each election discarded the entry.

Left: heartbeats share a stream and the group's mutex with appends, so an append that takes longer than the election timeout costs an election.
