# R1062: the snapshots of `verify` have no budget

**Status:** open. It was a part of U25. **Reproduced by** a model developer.

**How it showed.** A heap profile of a node with 1,024 replicas had 2.8 MB under `BeginSnapshot` during `verify`. The directory entries are in files, so the amount follows the number of replicas.

**Cause.** A replica begins its snapshot when it applies a log entry, which cannot wait or fail. [B37](B37-concurrent-verify-memory.md) bounded the number of snapshots, and charged nothing.

**Attempt.** A prototype reserved 3 KiB of request memory for each snapshot, for 4 s, and took no snapshot if that failed. Three full nodes of 128 MiB with 1,024 shards ran `verify` beside five batches and two searches a second.
They shared three cores of a busy machine. These are two alternating runs. The prototype also had two unrelated changes for large filters.

| build | `verify` | failed requests of 105 | peak, MiB |
|---|---|---|---|
| Without a reservation | succeeded in 26 and 30 s | 48, 28 | 114 |
| With it | had no result within 60 s | 59, 58 | 116 |

It lowered no peak and stopped `verify`, so it was not kept. Setting the memory aside for good would worsen [R111](R111-many-replicas-lower-capacity.md).

**Test.** `r1062_verify_snapshots_have_no_budget.py`.
