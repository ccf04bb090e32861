# Neighbor hints

Hardware: AMD EPYC (family 26) virtual machine, 32 vCPUs, shared with other jobs at a load average of 60 to
150. Compared variants ran at the same time, so that they met the same noise.

## Problem

Every replica inserts the same embedding into its own graph, and the search for its neighbors is the largest
CPU cost of a create. Three replicas did that search three times.

## Design

The node that leads a shard indexes its changes first. It then sends each follower, for each embedding, the
32-bit hashes of the codes of its neighbors: about 60 bytes. Slots differ between nodes, and a key can have
another embedding by the time that the hint arrives, but a code's hash names the same point everywhere. The
duplicate index resolves it without a new table.

A follower starts from those slots on layer 0 and expands only its three nearest candidates, which finds
what other leaders inserted meanwhile. Selection, reverse edges and the spanning tree are as for any insert.
A hint is only a starting point, so no answer depends on it.

| case | what happens |
|---|---|
| The hint is late | The feed waits until its lag exceeds that of the feeds with work by a quarter plus 80 ms. A waiting reader ends the wait, unless the builder has a backlog. |
| The hint is lost, or beyond the bounds (1 MiB to send, 3 MiB received) | A full search. |
| The slot has upper layers (one in 16, different on each node) | A full search. |
| Over a third of the neighbors are missing, or over a third are recent | A full search. |
| The nodes hold different key ranges | The nearest neighbors in one graph are not those in another, so the hint is only an entry point: see below. |
| A leader's batches average under 4 embeddings ([formerly 16](builder-overlap.md)) | It stops sending, and tells its followers. |

Complete hints have since lost their search, and slots with upper layers use hints too: see write-throughput.md.

## Recall

`go test -run '^$' -bench Hints -benchtime 1x -v ./internal/index/vectorindex/hnsw -graph.slots 300000 -graph.turnovers 1` has three
graphs that exchange hints. Recall@10 at ef 40 was 0.983 fresh and 0.981 after a turnover. An insert took
32 us with a search and 14.5 us with a hint, the one in 16 that searches anyway included.

The hard case is a new cluster that arrives at once, as in an import sorted by category. Each leader links
only its own share, and the shares stay apart. With 900 embeddings per cluster, in one round:

| rule | recall |
|---|---|
| no hints | 0.999 |
| expand the nearest three | 0.955 |
| and search on if a slot is nearer than every hinted one | 0.959 |
| **and ignore a hint whose neighbors are recent inserts** | 0.99 or more, which a test requires |

## In a cluster

Three nodes, 400,000 listings, closed loop, no reads. CPU us per change over all nodes, with hints and without:

| pair | create | `churn` |
|---|---|---|
| 1 | 149, 170 | 139, 155 |
| 2 | 155, 181 | 161, 182 |
| 3 | 169, 199 | 151, 166 |

During a load about 60% of all inserts used a hint, of a possible 62.5%.

Wrong guess: that hints always pay. At 9,000 changes/s of `churn` with reads, half of all inserts used one,
yet a change cost 351 us with hints and 352 without. A message and the turn that it causes cost about as much
as the 16 hints in it saved, hence the minimum batch size.

## Nodes with other key ranges

Until 0.3.0 such nodes used no hints. But a leader's neighbors that the follower holds, at least those of their common shard, are
in the right region. They now replace the search of the upper layers, and layer 0 is searched in full. The recipient marks
these hints itself, because a hint can look complete and still lack the nearest slots.

    go test ./internal/index/vectorindex/hnsw -run '^$' -bench PartialHints -benchtime 1x -v

| graphs that share a third of their embeddings | µs per insert: searched, hinted |
|---|---|
| 200,000 x 64 | 30.4, 28.1 |
| 1,000,000 x 64 | 31.4, 26.4 |
| 200,000 x 768 | 59.8, 54.0 |
| 700,000 x 768 | 59.9, 48.1 |

These are single runs, and omit the leader's encoding and the messages, so the gain on small graphs is about nil. No cluster
with unequal ranges was measured. Removing hints was the alternative, but with equal ranges 55% to 60% of all inserts need no search.

## Batch delay

A builder without a backlog starts a turn at most every 4 ms, unless a reader waits. At 12,000 changes/s of
`churn` without reads, delays of 0, 4 and 12 ms gave 223, 218 and 213 us per change (one run each), and a
median lag of 17, 24 and 27 ms as clients saw it. A longer delay would also leave more changes for a waiting
reader to force through without hints.

The first page of an ordered query waits for the index to reach a read barrier, so its latency is the
builder's. A waiting reader therefore also ends a slice of the sweep, which could take 10 ms. The median of
`bench`'s field queries was 6.8 ms at 9,000 changes/s and 300,000 listings, and 22 ms at 18,000 and 1,500,000.
Those queries need only the rows, so indexing rows ahead of the graph is the next gain.
