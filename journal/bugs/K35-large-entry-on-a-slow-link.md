# K35: a large entry does not commit over slow peer links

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

Arriving bytes show neither that a leader runs nor that the others are as slow.

**Fix.** Small entries commit over the same links, so the coordinator makes them smaller. After a call of at least 128 KiB has ended in an unknown outcome after at least 500 ms,
its calls carry a sixteenth as much, and at least 32 KiB. The limit doubles with each shortened call that succeeds within 100 ms, and once a minute.
A leader that is merely paused therefore costs about four short calls. No timeout changes, so none of those four bugs can return.

Each row is one run of four batches of 60 KB records, sent to n0, n1, n2 and n0, and repeated for 25 s. Proxies limited each connection.

| links, batch, shards | batches that succeeded before | now | seconds for each |
|---|---|---|---|
| 2 Mbit/s, 900 KB, 1 | 0 of 4 | 4 | 8.7, 19.2, 12.4, 3.8 |
| 8 Mbit/s, 3 MB, 1 | 0 of 4 | 4 | 4.4, 5.8, 7.2, 3.2 |
| 2 Mbit/s, 3 MB, 12 | 0 of 4, with 4 of 200 records | 2, with 174 of 200 records | 23 to 29 |

**Second fix.** A call had at least one operation for each of its shards, which explains the last row. The shards whose first operations do not fit now wait for the next call.
In one run of that row on a busy machine, 28 of 200 records succeeded before, with 718 elections. Afterwards all did, with 190 elections, of which 6 were in the fourth batch. A batch took 13 to 31 s.

**What remains.** Each node learns the limit from one failure, which causes elections. Starting with a low limit would avoid it, but a cluster whose commits take over 100 ms would then never raise the limit.
A limit also stops the combining of calls, so a node that restarted in an overload would stay slow. That is worse than one round of elections on links of a few Mbit/s.

**Tests.** `TestRetryAfterASlowUnknownOutcomeHasSmallerChunks`, `TestLimitedCallOmitsTheShardsWhoseRecordsDoNotFit` and `TestWriteCommitsOverLinksThatItsWholeBatchWouldBlock`.

**Third fix.** A model tester suspected that a shard which keeps answering `UNAVAILABLE` fills every call that has room for one shard. It did, so the leader's other shards waited for its retry timeout.
They are now sent before its retry (`TestUnavailableShardDelaysNoOtherInALimitedCall`).

**Attempt at a slow start.** The limit began at 32 KiB, and no longer doubled with time. It doubled after a shortened call that took at most 100 ms more than the node's fastest call,
so that slow commits alone did not keep it low. Requests below the limit were still combined. Three nodes shared three cores of an AMD EPYC with other work, for three runs of each build.

| batch of 900 KB | unchanged | slow start |
|---|---|---|
| The node's first, at 2 Mbit/s (the script): new terms | 3, 2, 2 | 1, 1, 1 |
| The first, with a round trip of 50 ms and no rate limit: ms | 112, 100, 108 | 316, 305, 311 |
| The third of those: ms | 139, 104, 86 | 109, 94, 107 |
| A fourth, after the links fell to 2 Mbit/s: new terms | 3, 3, 1 | 3, 3, 2 |

The logs of one more run showed that the remaining term was a handover: the leader's probes waited behind the entries, and it judged its network slow.

The change was not kept. The script still fails, and each node's first large batch takes three times as long on healthy links. A link that becomes slow later causes as many elections as before, because the limit has grown by then.
A complete fix must let heartbeats pass an entry, which changes the stream's format. It must also keep a leader from staying in office when only its heartbeats arrive.

`k35_large_batch_on_slow_links_causes_elections.py` shows the elections that remain.
