# K35: a large entry does not commit over slow peer links (open)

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

**Attempt.** The transport reported a frame's progress every 50 ms. After one election during a slow frame, a replica counted that progress as contact,
by giving Raft an empty append or a heartbeat's response. The receiver's timeout measured progress too. No format changed.

| links, batch, shards | batches that succeeded before | with the attempt |
|---|---|---|
| proxies at 8 Mbit/s, 3 MB, 1 | 0 of 3 | 3 |
| proxies at 2 Mbit/s, 900 KB, 1 | 0 of 3 | 3 |
| proxies at 2 Mbit/s, 3 MB, 1 or 12 | 0 of 3 | 0, because a call to the leader ends after 5 s |
| second version, `tc` at 20 Mbit/s, 3 MB, 1 | 0 and 1 in 45 s | 10 and 10 |
| the same at 50 Mbit/s | 21 | 22 |

The first version caused H123, H124 and H125. The second did not wait for the leader that had just been replaced, and still had H125 and H134.
With either, one faulty node could stop writes for 9 s or more instead of about 2 s. That is worse than a fault that needs slow links on a majority, so both were undone.

**Why it is open.** Arriving bytes show neither that a leader runs nor that the others are as slow. A fix needs heartbeats on their own stream, and a handover
to a follower that has not caught up.

**Not tried.** Small entries commit over the same links, so the coordinator could size a write's parts by the measured rate of its link. That changes no timeout, and so risks none of those four bugs.

**Test.** `test/knownbugs/scripts/k35_large_entry_never_commits.py`, as an expected failure.
