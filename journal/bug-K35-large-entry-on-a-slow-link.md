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

**Fix.** None was built. It needs heartbeats that overtake entries, which is a new version of the Raft stream, and timeouts that measure progress in a frame.
Smaller entries alone would not do, because up to 2 MiB of a group's appends are in flight before a heartbeat.

**Test.** `test/knownbugs/scripts/k35_large_entry_never_commits.py`, as an expected failure.
