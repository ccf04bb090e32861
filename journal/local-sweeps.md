# Sweeps of few tombstones

Hardware: a busy 32-core AMD EPYC (family 26) virtual machine. Compared variants ran at the same time, once each.

## Problem

Edges are directed, so a sweep read every row to find those that lead to tombstones. One delete cost 2.9 CPU-seconds at
18,600,000 slots, as often as every 10 s.

## Options

| option | why not |
|---|---|
| Wait for more tombstones | `tombstone_count` must return to 0 after writes stop. |
| Symmetric links | They lost recall and reachability: see [graph-repair.md](graph-repair.md). |
| Count each slot's in-edges, and scan everything only if a local search misses one | It adds a write to each edge change. With 0.4% of the edges missed, 100 tombstones nearly always need the scan. Not built. |
| **Scan around each tombstone, and tolerate the missed edges** | chosen |

A local sweep reads the first 512 rows of a breadth-first search from each tombstone, on each of its layers. That search
computes no distance. In a graph of 16,384 x 32 it missed 6 of 1,429 in-edges.

A missed edge is harmless once its slot is reused, because levels and the order of the spanning tree depend only on slot
numbers. Until then there are three hazards:

- A search could read a code while it is overwritten. Searches therefore skip free slots, and retired ones during the drain,
  and a new slot counts as occupied only once its code is stored. The check runs only from a local sweep to the next full one.
- A free slot could become a parent. Writers remove such edges from a row before they use its tree edges.
- Stale tree edges could fill a row. A parent that exceeds its limit while it has retired children is always scanned.

## Result

    go test ./internal/index/vectorindex/hnsw -run '^$' -bench SmallSweeps -benchtime 1x -v -graph.slots 2500000

| tombstones among 2,500,000 x 64 | full scan, CPU ms | now |
|---|---|---|
| 1 | 294 | 0.9 |
| 100 | 307 | 11 |
| 1,220 | 350 | 132 |
| 4,882 | 481 | 478, a full scan |

A sweep is full from one tombstone per 1,024 slots, where both cost about 0.1 ms per tombstone. A local sweep still passes over
the slot bitsets, at one bit per slot, which is most of the 0.9 ms.

Two turnovers of 200,000 x 64, with only local or only full sweeps. Recall@10 at a beam of 64 is among the 3,000 queries that
found their cluster:

| | clustered: recall, missed clusters | hard |
|---|---|---|
| full | 0.9991, 21 | 0.9873, 26 |
| local | 0.9992, 25 | 0.9868, 38 |
