# R111: a node with many replicas has less than the documented capacity (open below 512 MiB)

**Found by** a model reviewer of the documents.

**How it showed.** A 512 MiB node with 384 replicas reported less than the documented capacity.

**Cause.** The fix of [B33](B33-many-replicas-on-a-full-node.md) took 24 KiB from the records for each replica beyond 256.

**Fix.** [Replicas take less memory](../replica-memory.md), so from 512 MiB on the records lose nothing. B33's load peaked at 488 MiB on a node with 1,024 replicas, in one run.
`TestRecordCapacityLeavesMemoryToManyReplicas` compares the capacities.

**What remains.** 1,024 replicas that take writes hold about 24 MiB, and a 128 MiB node has 28 MiB for its records. So the records of a smaller node still lose 24 KiB for each replica
beyond 512 at 128 MiB, or 682 at 256 MiB. At 128 MiB that threshold was 853, with which a nearly full node refused 99 of 105 requests.

**Attempt to set less aside.** Three nodes of 128 MiB with 1,024 shards were filled with records of 1,024 dimensions, and then got five batches of 100 patches and two searches a second.
They shared three cores of a busy machine with the client. Each row has two runs.

| taken from the records, MiB | capacity | failed requests of 105 | peak, MiB |
|---|---|---|---|
| 12, as now | 8,192 | 1, 1 | 108 |
| 8 | 11,125 | 73, 65 | 113 |
| 4, as in 0.6.0 | 13,936 | 8, 3 | 110 |

Both lower amounts got more requests refused, though not in their order, so the amount stays. A profile of the live heap shows no single structure to shrink:
the largest parts of a replica take 1.7, 1.5, 1.2, 0.9 and 0.9 KiB, and 8 KiB would have to go.

**Test.** `r111_many_replicas_lower_capacity.py`, which is expected to fail.
