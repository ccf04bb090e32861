# B27: a restore into 1,024 shards exceeded the memory limit, and stored nothing

**Found by** a model tester of the capacity fixes, from an earlier tester's lead.

**How it showed.** `restore --shards 1024` of 10,000 records took one of three 512 MiB nodes to 579 and 665 MiB in two runs on four cores.
Shards kept losing their leaders, and no record was stored in 100 and 60 s. Release 0.4.0 reached 517 MiB.

**Cause.** A call that cannot be repeated first probes an idle leader, and the probe's report lists all its replicas. A restore calls every shard at once,
so the coordinator decoded hundreds of reports. Also, each policy update searched the reports for every shard, and since [R31](bug-R31-down-node-keeps-record-limit.md) several times.

**Fix.** Concurrent calls to a node share one probe, and the policy update indexes reports by shard. The two changes were measured only together.
The restore took 10 s, and 42 s on a busy machine, with a peak of 122 MiB. Nodes of 128 MiB peaked at 115 MiB there, but stored nothing in 60 s in two runs, whose cause was not examined.

**Test.** `TestConcurrentCallsToAnIdleLeaderShareAProbe` fails without the fix. The index changes only CPU time, and has no such test.

**Cost.** A call that joins a failing probe is refused, and retried, before it has waited for a whole probe timeout.
