# R111: a node with many replicas has less than the documented capacity (open below 512 MiB)

**Found by** a model reviewer of the documents.

**How it showed.** A 512 MiB node with 384 replicas reported less than the documented capacity.

**Cause.** The fix of [B33](B33-many-replicas-on-a-full-node.md) took 24 KiB from the records for each replica beyond 256.

**Fix.** [Replicas take less memory](../replica-memory.md), so from 512 MiB on the records lose nothing. B33's load peaked at 488 MiB on a node with 1,024 replicas, in one run.
`TestRecordCapacityLeavesMemoryToManyReplicas` compares the capacities.

**What remains.** 1,024 replicas that take writes hold about 24 MiB, and a 128 MiB node has 28 MiB for its records. So the records of a smaller node still lose 24 KiB for each replica
beyond 512 at 128 MiB, or 682 at 256 MiB. At 128 MiB that threshold was 853, with which a nearly full node refused 99 of 105 requests.

**Test.** `r111_many_replicas_lower_capacity.py`, which is expected to fail.
