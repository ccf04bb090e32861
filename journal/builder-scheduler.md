# One owner each for the builder's time, the index's memory and a write's cost

## Problem

The builder had six rules for sharing its time, each beside the I/O that it governed, and four functions that looked for memory after a failed write.
Only the sweep's and the checkpoint's rules had tests without a real index and a real clock. Nine places decided whether something fits in memory,
and one of them built a fake `Index` to ask about another node. Five structures each held a subset of a write's costs.

## The scheduler

`builder/scheduler` takes the time and the outcome of each slice, and returns the next slice: a task, with a minimum and a maximum duration.
It also holds the catch-up, the checkpoint's schedule, and the order of remedies for a write that lacks memory.

The alternative was to let each component list tasks with their remaining work and reclaimable bytes, and to rank those by one formula. It was not built.
Each present rule answers a recorded failure, such as [creates after a purge](bugs/B38-creates-after-a-purge.md), and a formula would have had to be fitted
to all of them again. The scheduler therefore keeps the rules and their constants, with a fixed order of tasks.

With several components there is still one sweep, which finishes one component after the other. Its pace uses the sum of their tombstones, the least
of their spare slots, and the insert time of the default embedding. Sweeping all of them in each slice was rejected: a small component would start its next sweep
before a large one had finished, so a sweep would always be in progress.

`TestInsertsOfARecoveryAdvanceTheSweep` failed in 11 of 20 runs after the move to components, which looked like a regression. On 0.5.0 it failed in 12 of 20 when
run alone. A compaction in the same turn moved slots, and so left new tombstones. With that compaction paused, it passed 15 of 15.

## Capacity

Each structure describes itself as a `capacity.Footprint`. One `Model` gives the limits of this node, of a restore and of a peer, which is now
the same computation on other footprints. A shard's share, the room for a backfill and the capacity that placement uses follow from `capacity.Limits`.
The margins keep their values. Merging them would change how many records a node accepts, and so whether the backup of a full node can be restored.

A suspended backfill of fields measures the stored values to decide when to try again. One of a component does not: it tries again
once more memory is free than its last attempt had.

## The cost vector

`admission.Cost` holds weight, work, memory bytes and disk bytes, and `statemachine.EstimateCost` computes it.

The plan was also to delete the conversions of work and memory into weight, and to limit each resource by the leader's ledger alone. That does not work
with the present reports. A new leader's ledger lacks what its predecessor admitted, and weight is the only position that all replicas share.
So memory that is not yet indexed is still bounded as 128 bytes for each unit of weight. Weight counts only the fields and the default embedding, and apply
has fixed its formula. An index of text or of a second embedding therefore needs a bound of its own before it can hold the memory limit.
