# B33: a full node with 1,024 replicas exceeded its memory limit

**Found by** a model tester of the capacity fixes.

**How it showed.** Keywords filled a single node of 512 MiB with 1,024 shards, while 12 clients sent 3 MB batches, queries and counts. It peaked at 501 to 527 MiB in four runs,
two of them above the limit. With 4 shards it peaked at 485 MiB. Release 0.4.0 reached 712 MiB under 20 writers of such batches.

**Cause.** No budget covers the heap and stacks of replicas, and on a full node they left the Go runtime no room for garbage. Each commit also copied the map of all
shards' states, 84 KiB, and a batch commits to hundreds of shards. The [loan](B27-probe-for-each-shard.md) to the runtime could take the governor's margin.

**Fix.** The reported limits leave 24 KiB for each replica, as far as that exceeds the allowance for overshoot. A commit copies 1/32 of the states, and the loan leaves two margins.
Four runs peaked at 491 to 500 MiB. The change of the loan alone gave 512 MiB, and that of the states alone 512 and 514 MiB.

**Tests.** `TestRecordCapacityLeavesMemoryToManyReplicas`, `TestCommitDoesNotCopyTheStatesOfAllShards` and `TestReplicaLoanLeavesTwoMarginsAtEachLimit`.

**Cost.** Capacity falls above 256 replicas from 512 MiB, and above 853 at 128 MiB. With 1,024, the records lose 18 of 383 MiB, or 4 of 28 MiB.

**Limit.** A restore may still use that memory, and records that were stored before a node gained its replicas keep theirs. Neither was measured.

[A later change](../replica-memory.md) replaced these amounts, and made a restore leave them too.

**Silent members.** A leader's estimate for a member that is down or catching up omitted that memory, so it could admit up to 18 MiB more than the member would.
It now withholds the same bytes. `TestPeerEstimateLeavesMemoryToManyReplicas` failed before. This came from reading the code, and was not shown on node processes.
