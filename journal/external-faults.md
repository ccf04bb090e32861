# Checking a cluster whose faults come from outside

The history check controlled its own processes, so it had never seen a power loss or a real network. The figures are
from a shared 32-core AMD EPYC VM.

## When the promises apply

The test is not told about faults. Three designs were considered, and only the last was built.

| design | judgment |
|---|---|
| The injector sends its schedule | It ties the test to one tool, and to clocks on several machines. |
| Infer healthy periods from `status` | A stuck cluster looks unhealthy, and so would excuse itself. |
| Check every answer, and require availability after a deadline | P2 says that a query fails if it cannot cover the bound, so no check of answers needs fault times. |

The cost: a shard that is unavailable under a minority failure, and recovers when that heals, passes. The test lists the
periods without writes for comparison with the schedule. The local schedules require progress during each fault.

## Causing splits

A shard splits above a third of a node's capacity, and the checker's time grows with ids times queries.

| attempt | result |
|---|---|
| 128 MiB nodes with the default schema | The capacity is 103,357 records, so one split needs 34,000 ids. |
| Unused fields | 28 of them give 32,768, and 60 give 11,807. The test uses 60 on 144 MiB nodes, about 24,500. |
| Ids chosen from 1/8 of the hashes, for several splits from few records | Wrong guess. A shard's record limit follows its range, so it refused creates at 18,311, below the split size of 24,000. |
| Uniform ids | 1 to 2 to 4 shards with 14,000 added records. Chosen. |

## What failed

**The feed check was wrong.** In a 3-minute run it explained a purge's delete at 1 s by a client's delete with an unknown outcome,
sent at 135 s, and then had no cause for that delete. It now prefers the purge, and accepts no cause that was sent after the change
arrived, which is stricter than before. The saved history passes. Local runs finish their purges early and last 20 s, which hid it.

## Failover under load

`bench --nodes 3 --cpus-per-node 4`, 1,000,000 records on each node, 6 s faults, one run each. Cells are the slowest write or
search in ms: through the healthy nodes, and then for a client that knows all three and makes one attempt per call.

| load | request | leader killed | leader paused | leader isolated |
|---|---|---|---|---|
| `marketplace`, 40,000/s | write | 84, 143 | 554, 1,053 | 558, 2,847 |
| `churn`, 18,000/s | write | 70, 116 | 557, 1,032 | 532, 3,277 |

| load | request | follower paused | follower isolated |
|---|---|---|---|
| `marketplace`, 18,000/s, one shard | search | 7, 1,021 | 6, 4,788 |

The first measurement had only the second figures, and could not separate the election from the client. The election takes about
0.5 s. The rest is time that requests spend at the failed node.

## On separate machines

A model that wrote none of the code ran the check at commit 530f0bd, on two clusters of six 2-core VMs, for three minutes a run.
Each run also had a pause, two decommissions and a join, and disks limited to 10-50 IOPS before some power losses. All four passed at the first attempt.
No node's log had a panic, a fence, a corruption report or a retired directory.

| seed | 61 | 62 | 63 | 64 |
|---|---|---|---|---|
| acknowledged writes | 129,421 | 154,264 | 120,613 | 113,563 |
| answered queries | 26,433 | 34,723 | 26,956 | 25,850 |
| splits, moves | 2, 8 | 3, 7 | 2, 8 | 3, 7 |
| backups, index backfills | 177, 65 | 180, 62 | 133, 59 | 125, 68 |
| power losses of all nodes, and of one | 4, 4 | 4, 3 | 8, 3 | 8, 3 |
| partitions | 5 | 5 | 5 | 5 |

On one machine, that commit passed the whole long set: `TestSeededSchedules` with seeds 30001 to 30200, and the other five seeded tests with 31001 to 31030.
