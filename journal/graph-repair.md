# Graph repair and slot reuse

Hardware: AMD EPYC (family 26) virtual machine, 32 vCPUs, AVX-512 VNNI, shared with other jobs.
Identical runs differed by up to 1.6x in time, and each figure is one run with one seed. Data: 64
dimensions, cosine, 1,000 Zipf-sized clusters. Recall is recall@10 at ef 40 after an exact rerank of 16.
Churn replaces the oldest slots, with a sweep after each 8%.

    go test -run '^$' -bench Churn -benchtime 1x -v ./internal/index/vectorindex/hnsw

## Problem

A purge deletes 8% of the graph, and ordinary traffic replaces all of it many times. Deleted slots must
become reusable without extra memory, without blocking readers or inserts, without losing recall, and
without ever disconnecting a live slot.

## What the prior art decided

| system | observation | consequence |
|---|---|---|
| Weaviate | Cleanup is unbounded, and aborts when memory is short. | The sweep runs in timed slices from a cursor, in fixed scratch memory. |
| Qdrant | A rebuild holds the old and the new graph. | Repair is in place. |
| pgvector | A new search for each affected node takes hours. Slots are freed after scans drain, and carry versions. | Repair is local. Reader epochs and slot generations are adopted. |
| hnswlib | Reusing a deleted slot strands live points. | A slot is freed only after all its in-edges are gone, and a spanning tree is protected. |
| Lucene | Small repeated losses erode recall. | Each rule is judged after several turnovers, against a rebuild of the same data. |
| Vespa | Symmetric links make repair immediate and local. | Links stay asymmetric, but the first phase visits a deleted slot's own neighbors. See "Symmetric links" below. |

## Design

**Sweep.** It retires the current tombstones, then runs three phases. *Detach* visits each retired slot,
gives its children new parents and repairs the edges from its own neighbors. *Scan* visits every other
slot and repairs the rest. *Drain* waits for older readers. A repair redirects the edge to the first
non-redundant of the four nearest out-neighbors of the retired slot, otherwise to the nearest, and adds
the reverse edge if there is room.

**Reachability.** A breadth-first tree rebuilt in each sweep would need 12 bytes per slot and a graph
that holds still. Instead, slots have a fixed order (level, then number), and each has one protected
in-edge from an earlier slot, flagged in the edge's top bit. That needs no memory and no cycle check, and
holds between any two writer calls. If all nearby parents are full, a heap-style insertion from the root
always succeeds.

**Layout.** A slot's level is a function of its number, so upper layers need no pointers. Per slot: code
64, scale 4 (8 for L2 and dot), edges 128, upper layers 8.5, generation 4, duplicate index 6, bitsets 0.6.

**Batches.** Workers search and link under striped locks, so only encoding, the duplicate lookup and
allocation are serial (about 2.3 of 27 µs in a profile). Each search also starts from the batch members
that are still being linked.

## Repair cost

CPU µs per delete under churn, 200,000 slots. The first version checked redundancy against all of the
source's neighbors.

| redundancy check | edges dropped, not replaced, above degree | µs | recall |
|---|---|---|---|
| all neighbors | never | 42.5 | 0.979 |
| all neighbors | 20 | 28.1 | 0.977 |
| only neighbors shared with the retired slot | never | 41.5 | 0.980 |
| shared neighbors | 24 | 30.7 | 0.976 |
| shared neighbors | 20 | 23.8 | 0.975 |

Wrong guess: that cache misses on the source's neighbors were the cost. Avoiding them changed nothing.
The gain came from sharing one distance matrix and bit masks between all repairs around a retired slot,
and from loading the memory for 64 slots at once. Together with a degree limit of 24, those took a random 8%
purge of 1,000,000 slots from 33.9 to 17.5 µs.

The degree limit trades recall for CPU. On the usual data (300,000 slots), 20 and 24 gave the same recall
(0.981) for 18.7 and 21.0 µs; at 1,000,000 slots they gave 0.980 and 0.982 for 22.5 and 28.6 µs.
On noisier clusters (100,000 slots, rebuild 0.954), limits of 20, 24 and none
gave 0.935, 0.940 and 0.945 for 19.9, 24.4 and 29.9 µs. The limit is 24.

## Recall under churn

What churn lost was navigation between clusters: a larger ef hardly helped. 200,000 slots, three
turnovers, one change at a time from upper degree 16, upper construction beam 48, and a new upper-layer
search after 4 local repairs on average:

| change | churned | rebuilt | µs per delete |
|---|---|---|---|
| none | 0.966 | 0.985 | 17.8 |
| a search after every repair | 0.972 | 0.985 | 22.8 |
| construction beam 128, and always a search above layer 1 | 0.980 | 0.990 | 24.1 |
| query beam 16 on layer 1 | 0.979 | 0.988 | 17.7 |
| query beam 16 above layer 1 | 0.976 | 0.986 | 18.2 |
| **upper degree 32** | 0.980 | 0.989 | 18.2 |

Upper degree 32 costs 4.3 bytes per slot and no measurable CPU. The final settings add a construction
beam of 64, a search after 8 repairs on layer 1, and always a search above it. In a separate run of five
turnovers, never searching again lost 0.9 points against a search after 4 repairs. A layer-0 construction
beam of 40 saved about 3 µs per insert and lost 0.4 to 0.5 points, so it stays 48.

## Result

1,000,000 slots, four workers, batches of 512, load average about 15 at the end:

| | recall at ef 24, 40 | CPU µs per insert | CPU µs per delete |
|---|---|---|---|
| fresh, then a random 8% purge | 0.963, 0.983 | 35.0 (90,000/s) | 18.1 (205,000/s) |
| five turnovers | 0.964, 0.982 | 36.1 (94,000/s) | 28.6 (127,000/s) |
| rebuild of the same data | 0.963, 0.982 | | |

No slot was unreachable. A search at ef 40 took 25 to 30 µs. The budget was charged 219.4 bytes per slot,
of which about 4 are rounding to huge pages. The checkpoint had 153 MB and loaded in 1.0 s.

## Later changes

Rows, generations and hash chains became smaller (index-density.md), and a query that misses its cluster is
now repeated with a wider beam (filter-planner.md). That made two settings cheaper. 400,000 slots, two
turnovers, simultaneous runs, ef 40:

| change | µs per insert | µs per delete | recall fresh, churned |
|---|---|---|---|
| none | 30.0 | 23.3 | 0.989, 0.980 |
| a search after 32 repairs on layer 1, not 8 (chosen) | 30.2 | 20.1 | 0.989, 0.980 |
| construction beam 36, not 48 (40 chosen) | 26.9 | 23.1 | 0.984, 0.980 |

With both, 1,000,000 slots and five turnovers gave a recall of 0.953, 0.977 and 0.990 at ef 24, 40 and 64
(the default), against 0.950, 0.977 and 0.988 when fresh. No slot was unreachable.

## Inserts that miss their cluster

Up to 1% of new records were not found by a search for their own embedding. The upper beam of 8 ends in a wrong
cluster for 1% to 3% of all searches. A query notices that and widens, but an insert did not: it linked the slot only
to the wrong cluster. Later inserts that made the same mistake found that slot, and built a detached part of their cluster.

An insert now applies the query's test (the spacing ratio of filter-planner.md), and searches again with an upper beam of
48 and then 384. It keeps the first search's edges. Misses among 5,000 slots at ef 128, one run each at 200,000 x 768:

| rule | newest slots | all slots | recall at ef 64 | ef for recall 0.95 | repeated searches |
|---|---|---|---|---|---|
| none | 30 | 69 | 0.979 | 21 | |
| test the nearest slot, one repetition | 2 | 7 | 0.994 | 16 | 1.5% |
| two repetitions | 1 | 4 | 0.996 | 16 | 1.5%, 0.3% |
| test the fifth nearest, one repetition | 0 | 4 | 0.997 | 16 | 3.2% |
| **two repetitions** | 0 | 1 | 0.997 | 15 | 3.1%, 1.9% |

At 1,000,000 x 64 the misses went from 7 and 22 to 0 and 0, and recall from 0.990 to 0.995. On Fashion-MNIST, 15% of
the inserts are outliers that took both repetitions for nothing, which doubled the mean cost. So a slot whose neighbors
are far nearer than the median slot does not repeat. Hinted inserts and the dot product do not repeat either.

With four workers, and two graphs of 300,000 x 64 that gave each other hints, the misses among the 20,000 newest slots went
from 45 to 0, and from 117 to 0 after one turnover.

## Symmetric links

If every edge has its reverse, a delete knows all in-edges and can repair them at once, without a sweep. Commit 6ad93a6
has that design for one thread, and b6fe272 removes it. Pruning an edge removes its reverse, and there is no spanning
tree. It repairs either by linking the nearest pairs of former neighbors, or by giving each of them one replacement edge
with the sweep's rule. Add `-graph.workers 1 -graph.symmetric replacement` to the command above.

One core, at a load average of 70 to 90, one run each. The two large runs were simultaneous. Five turnovers, ef 40:

| slots | design | us per delete: purge, churn | us per insert | recall: fresh, churned, rebuilt | unreachable: fresh, churned, rebuilt |
|---|---|---|---|---|---|
| 100,000 | sweep | 13.3, 13.3 | 19.2 | 0.996, 0.996, 0.995 | 0, 0, 0 |
| | symmetric, pairs | 11.5, 10.3 | 19.8 | 0.997, 0.994, 0.995 | 3, 2, 1 |
| | symmetric, replacement | 6.6, 8.1 | 17.9 | 0.997, 0.995, 0.995 | 3, 1, 1 |
| 1,000,000 | **sweep** | 11.4, 18.3 | 28.9 | 0.986, 0.985, 0.986 | 0, 0, 0 |
| | symmetric, replacement | 14.4, 12.9 | 33.5 | 0.987, 0.982, 0.986 | 9, 0, 14 |

Both have the same rows, so both were charged 146.7 bytes per slot. Symmetric links need no tombstones, which saves the
slots that wait for a sweep: up to 8% here. They also make a few deletes cheap, where a sweep reads every row.

The sweep stays. At 1,000,000 slots an insert plus a delete costs the same (47.2 against 46.4 us), and the symmetric
graph loses 0.3 points of recall and leaves live slots unreachable. Its figures also leave out what the product needs:
two row locks per edge, and repair inside the builder's batch, where a purge would add to the lag.
