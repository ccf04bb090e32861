# Replicas that cannot catch up

## Problem

The design says that a slow minority never blocks writes, and that a lagging replica always catches up. For a machine that is slower than the writes, [both cannot hold](bugs/K40-slow-replica-lags.md).
Since [writes stopped waiting for it](minority-limits.md), such a replica stayed behind until an operator acted. On 60 machines, three ended 260 to 410 s behind, and were mostly not found slow.

The rule is now that a replica which lags uses bounded memory and disk, catches up as soon as the load allows, and is replaced if it gains nothing.
[failures.md](../docs/internals/failures.md#replicas-that-cannot-catch-up) has the mechanism.

## Options

These were decided by reasoning.

| question | choice | rejected |
|---|---|---|
| What shows it? | The weight by which the node is behind its serving peers does not shrink. | The verdict on slowness misses a machine with less capacity but no higher delay. The reported lag grows until the log is applied, also while the node gains. |
| When? | After `--replace-after`, as for a node that is down. | A shorter time would copy a whole node after each burst. |
| How does placement see it? | As live but not eligible, so that the existing repair moves its replicas. | As down, like a hung disk: its vote would not count, so the loss of a second node would stop the repairs. As decommissioning: its copyset would dissolve, which copies three times as much. A lower weight: it moves whole shards, and never uses a spare. |
| Why does it not get them back? | The metadata has a mark, which the node's restart clears. | Without replicas it neither lags nor seems slow, so any timeout would copy the node back and forth. |
| What prevents a storm? | One node at a time, onto nodes with free processors, and none while over a quarter are impaired. | A limit on processors alone misses time that a host withholds. In an overload, one node of each copyset lags, which is a third. |

## The limit on an overload

A replica with a tenth of its majority's rate held an overload to 85% of that, unless its machine was found slow. It then gained, and so would never have been replaced.
A replica that was present all along now limits writes only if it has half of the drain rate. One that makes up for a silence or a rebuild keeps the floor of 5% until it has caught up.

One floor for both was rejected. The estimated drain rate was about 1.5 times the achieved one on three nodes of one core, and a returning replica has no hints, so a healthy one could stay behind for a whole overload.

| test | now | why |
|---|---|---|
| `TestSlowReplicaGainsDespiteAnOverestimatedRate` | `TestSlowReplicaLimitsAnOverloadOnlyUntilItHasCaughtUp` has the same backlog, deadline and floor, which it checks each second. It then requires the majority's full rate. | The replica no longer stays caught up at the majority's cost. |
| Its former load, which the majority can take | `TestSlowReplicaCatchesUpAsSoonAsTheLoadAllows` permits no refusal, no wait, and 10 ms beyond the time that the replica's spare capacity needs. | That load had no test of the catch-up. |
| `TestMinorityStopsLimitingWritesAfterAnOverload` | Its replica of 40% first pauses. | It would otherwise limit nothing. |

## Measurement

Four node processes on 4 cores of an AMD EPYC took 5,000 changes a second, with `--replace-after 20s`. One was stopped for 95% of the time, in bursts of 100 ms.
In one run it was marked after 48 s, and had no replica 15 s later. No write was refused, no answer was wrong, and `verify` passed.

## Left

- A cluster without room, such as one of three nodes, keeps the replica. It is still a vote and a copy of the records.
- A restart of the unrepaired machine gives it replicas again, which leave again after `--replace-after`.
- A new metadata leader starts the time again.
