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

## Left

- A cluster without room, such as one of three nodes, keeps the replica. It is still a vote and a copy of the records.
- A restart of the unrepaired machine gives it replicas again, which leave again after `--replace-after`.
- A new metadata leader starts the time again.
