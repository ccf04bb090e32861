# The memory and processor time of a replica

## Problem

`init` accepts 1,024 shards on nodes of 128 MiB, but such nodes refused most requests ([H468](bugs/H468-many-replicas-exhaust-request-memory.md)),
failed `verify` ([H122](bugs/H122-verify-at-several-nodes.md)), and exceeded their limit when full ([B892](bugs/B892-change-index-grows-with-shards.md)).
Refusing the configuration would have broken clusters that exist, so the replicas had to become cheaper.

Profiles of an idle node showed 2,227 goroutines with 10 MB of stacks, 20 MB of live heap, and 60 MB of garbage a second. The Go runtime's limit is 44 MiB.
All figures are from three nodes and their client on four cores of a shared AMD EPYC VM. They are single runs unless stated.

## Changes

The load is five batches of 100 puts and two searches a second. Each row adds to the one above.

| change | idle CPU per node, % of a core | idle stacks, MB | failed batches of 75 |
|---|---|---|---|
| None | 65-74 | 9.8 | 73 |
| An applier has a goroutine only while it has work. One loop takes all background barriers, in one round of messages. Policies and reports allocate less. | 36-38 | 1.5 | 46 |
| A commit copies a 32nd of the change logs' index, not over 100 KiB. The governor counts the replicas' loan. | 36-38 | | 31 directly after `init`, 0 after a pause |
| At most 64 appliers run at once. | | | 0 |

The last row was needed because one write wakes hundreds of appliers, which then wait with their stacks for one of three transactions.
An apply holds such a transaction throughout, so it could never wait for another group's apply, and the 64 slots add no deadlock.
Snapshot installs, removals, detaches and the metadata group hold no slot.

The loop of barriers waits 20 ms at most before it turns to the other replicas, so a stalled shard delays their barriers by no more.
Reads of the log and comparisons of digests run outside it, and the replicas of a restarted node share their comparisons.

Two earlier leads had such nodes hold elections under four writers, and refuse writes for 90 s after `init`. In two runs of 15 s directly after `init`,
four closed-loop writers now had no failed batch and no change of a leader.

## How much the records must leave

A replica that takes writes still holds about 24 KiB: 12 in the structures of Raft, the shard and the store, and the rest in digest samples, reports and log positions.
The records left that amount less the allowance for overshoot, which is largest on the smallest node. That was the wrong way round: a larger runtime has more room for replicas.

Nodes of 128 MiB were filled with records of 1,024 dimensions, and then got five batches of patches and two searches a second.

| replicas | taken from the records, MiB | capacity | failed requests of 105 | peak, MiB |
|---|---|---|---|---|
| 1,024 | 4, as before | 21,054 | 99, at 85% of the capacity | 125 |
| 1,024 | 18 | 3,828 | 0 | 100 |
| 1,024 | **12** | 8,192 | 0 | 110 |
| 512 | **0** | 25,139 | 0 | 107 |

A 512 MiB node with 1,024 replicas, filled with keywords by ten clients in batches of 3 MB, peaked at 488 MiB with nothing taken. It had peaked at 491 to 500 MiB with 18 MiB taken.
So the runtime now holds 512 replicas at 128 MiB and 1,024 from 512 MiB on. A restore leaves the same memory as writes do.

## Cost

Three nodes with three shards took 1,000 single writes, 1,000 key reads, 100 searches and 100 queries a second for 7 s, open-loop and with the answers checked. Old and new ran alternately.

| change | nodes | CPU s of all nodes: old, new | p99 of key reads, ms: old, new |
|---|---|---|---|
| The first table | 512 MiB, 30,000 records | 11.4, 11.9, 12.3; 12.1, 12.2, 12.0 | 14, 19, 19; 16, 14, 16 |
| The first fix of [B48](bugs/B48-counts-exceed-memory-limit.md) | 128 MiB, 65,000 records | 12.9, 12.9, 12.8; 14.1, 13.4, 13.4 | 24, 27, 21; 18, 16, 20 |

So the replicas' changes cost nothing measurable, and the throttle costs 4 to 9% of the processor time on a node that is near its limit.

A node below about 240 MiB with over 512 replicas has a lower capacity than before, so the backup of such a full cluster needs fewer shards or more memory.

## Not built

An idle node with 1,024 replicas still takes a third of a core: ticks and heartbeats half of it, and reports a fifth.
Reports that list only changed replicas need a new peer format. [Idle groups keep their heartbeats](idle-cost.md#not-built).
