# K35: a large entry does not commit over slow peer links (fixed in part)

**Found by** a model developer, in a test on a starved machine. Another tried it on three node processes with one shard.

**Symptom.** A batch was sent to each node in turn, and repeated for 25 s. A small write succeeded in every case.

| fault on every node | batch | outcome |
|---|---|---|
| `tc`, 100 Mbit/s inbound | 3 MB | commits in 0.3 to 0.7 s |
| `tc`, 8 Mbit/s inbound | 3 MB | fails at all three nodes, with repeated elections |
| `tc` or a proxy, 2 Mbit/s inbound | 900 KB | fails at all three nodes, with repeated elections |
| the same proxy | 15 writes of 60 KB | commits, with no election |
| `strace`, 1.5 s per sync | 3 MB | commits in 27 s, with no election |

**Cause.** Heartbeats wait behind the entry on the same stream, and a frame counts only once it is complete. So the followers campaign and the leader resigns.
The receiver also closes a stream whose large frame takes over 3 s plus 1 s per MiB.

**Fix.** The transport reports a frame's progress every 50 ms, and four timeouts use that.

- A replica gives Raft an empty append, or a heartbeat's response without a context. The peer could have sent either earlier in the term,
  so they acknowledge no entry and confirm no read. No format changes.
- It does so only after it has lost a leader during a slow frame. Waiting from the start would keep a leader whose own link is the slow one.
- The receiver closes a stream only if 64 KiB take 3 s, which is the sender's rule.
- A node that receives a slow request answers call 0 meanwhile, so that its caller does not report it as unreachable. It does not count itself as isolated either.

One run of each case on a busy machine, through proxies, with a batch sent to each node and repeated for 40 s:

| rate, batch, shards | batches that succeed before | after |
|---|---|---|
| 8 Mbit/s, 3 MB, 1 | 0 of 3 | 3, in 10 to 22 s |
| 8 Mbit/s, 3 MB, 12 | 2 of 3 | 3, in 9 to 13 s |
| 2 Mbit/s, 900 KB, 1 | 0 of 3 | 3, in 7 to 19 s |
| the same, with a node down | 0 of 2 | 1 |
| 2 Mbit/s, 3 MB, 1 or 12 | 0 of 3 | 0 |

**What remains.** A call to the leader ends after 5 s, which bounds the wait for a leader that hangs. A retry sends the batch again.

**Test.** `TestEntryThatIsSlowerThanTheElectionTimeoutCommits`, `TestSlowFramesCountAsContactAfterAnElection`, `TestFrameTimesOutOnlyBelowTheMinimumRate`
and `TestSlowRequestIsNotSilence` fail without the fix. `test/knownbugs/scripts/k35_large_entry_never_commits.py` shows what remains.

**Cost.** A leader whose link becomes slow within 30 s of such an election stays until it is found to be a slow node.
A slow sender can hold half of the memory for inbound frames longer. Throughput was not measured.
