# B27: a restore into 1,024 shards exceeded the memory limit, and stored nothing

**Found by** a model tester of the capacity fixes, from an earlier tester's lead.

**How it showed.** `restore --shards 1024` of 10,000 records took one of three 512 MiB nodes to 579 and 665 MiB in two runs on four cores.
Shards kept losing their leaders, and no record was stored in 100 and 60 s. Release 0.4.0 reached 517 MiB.

**Cause.** A call that cannot be repeated first probes an idle leader, and the probe's report lists all its replicas. A restore calls every shard at once,
so the coordinator decoded hundreds of reports. Also, each policy update searched the reports for every shard, and since [R31](R31-down-node-keeps-record-limit.md) several times.

**Fix.** Concurrent calls to a node share one probe, and the policy update indexes reports by shard. The two changes were measured only together.
The restore took 10 s, and 42 s on a busy machine, with a peak of 122 MiB. Nodes of 128 MiB peaked at 115 MiB there, but stored nothing in 60 s in two runs.

**Test.** `TestConcurrentCallsToAnIdleLeaderShareAProbe` fails without the fix. The index changes only CPU time, and has no such test.

**Cost.** A call that joins a failing probe is refused, and retried, before it has waited for a whole probe timeout.

## Nodes of 128 MiB

**Cause.** The heap and the stacks of 1,024 idle replicas fill the Go runtime's 44 MiB, so it collected without a pause: about half of an idle node's CPU time.
A restore then called all shards at once. Each new leader in a report copied the routing table, and waiting calls kept 11 MB of those copies alive.
`BeginRestore` called every shard twice within one timeout of 10 s, which each retry exceeded again.

**Fix.** The runtime borrows 16 KiB for each replica from the memory that the records do not use. A step of a restore makes 32 calls at a time, a report copies the table once,
and the two passes have a timeout each. A pass that still exceeds it names the cause.
On a machine with four runnable threads per core, the restore took 71 s with a peak of 97 MiB. With eight, it stored 8,764 records in 150 s, and the earlier build, beside it, none.

**Tests.** `TestRestoreIntoManySlowShards` and `TestReportOfManyNewLeadersCopiesTheTableOnce` fail without the fix. `TestManyReplicasBorrowOnlyTheMemoryThatRecordsDoNotUse` bounds the loan.

**Cost.** A node with 1,024 replicas and room for records has a higher RSS: 103 instead of 93 MiB under writes, and 111 MiB at two thirds of its capacity.
A node that is nearly full has little to lend, and is slow: one took 63 s to restore 24,000 records of 768 dimensions, 95% of its capacity, with a peak of 109 MiB.
A reservation still ends after 10 s, but `BeginRestore` may take longer.
