# R1003: the onset of a congested link delays writes more than a stop

**Status:** open. **Found by** a model developer, in [the simulation](../onset-of-slowness.md).

**How it showed.** A proxy limited each connection to a leader to 50 kB/s. The p99 of writes in those 10 s was 3.9 and 5.9 s in two runs, against 1.5 s with that node paused. At 20 kB/s it was 1.9 s, in one run. The simulation had shown at most 2.5 times.

**Cause.** The probes and the handover wait in the link's queue.

A peer also reports a node as unreachable only if no call is answered at all, and a congested connection still answers old calls.

**Attempt.** While calls were pending, `ProbeIfSilent` kept one probe in flight on their connection. A probe that was unanswered for four heartbeat intervals marked the node as unreachable, and it handed over.
That took about 20 lines, and no new message. Three nodes with one shard shared three cores of an AMD EPYC with other work, for three runs of each build. The proxies limit each connection separately.

| limit, load | measure | unchanged | attempt |
|---|---|---|---|
| 50 kB/s toward the leader (the script) | p99 in ms, against about 1,460 for a pause | 4,583, 4,238, 5,021 | 683, 927, 786 |
| 50 kB/s toward every node, the same load | new terms | 4, 6, 7 | 7, 8, 8 |
| | failed writes of 600 | 371, 362, 421 | 468, 382, 407 |
| 1 MB/s toward every node, 16 writers of 60 KB batches in a closed loop, for 12 s | new terms | 0, 0, 1 | 2, 5, 2 |
| | successful batches | 185, 193, 187 | 185, 166, 191 |
| | failed batches | 0, 0, 0 | 0, 4, 0 |

**Why it is open.** The attempt passes the script, but was not kept. A late probe does not tell a bad link from a good one that a bulk load fills, because the other nodes' links are idle until they lead.
So a plain bulk load moved the leadership repeatedly, and in one run failed 4 batches. A fix must compare the rates of the links, or stop after a handover that gained nothing.
The attempt was not measured on a link whose connections share one queue, in which the report would wait too. [Two other options](../onset-of-slowness.md#options-that-were-not-built) were rejected.

**Test.** `r1003_congested_link_delays_writes.py`.
