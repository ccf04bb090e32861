# One index per node

## Problem

The starting design had one graph per shard replica. Two requirements pull on the shard count in
opposite directions:

- A search visits every graph, and small graphs are hardly cheaper. In the prototype measurements, 1M
  vectors cost 28 us per query in one graph, 132 us in 6 and 353 us in 20.
- A dead node's replicas must fit on the survivors. At 750,000 records per node and room for about
  1,000,000, a shard can hold at most 250,000, so each node has at least three.

A split of a per-shard graph would also need both halves built beside the original, under the cap.

## Choice

A node has one row table and one graph for all its replicas, with a watermark per shard. Queries name
key ranges. Placement keeps the same shards on the same groups of nodes, so 60 shards on 60 nodes cost
20 graphs per search, and three nodes cost one. A split changes nothing in the index.

This was decided from the figures above. The per-shard variant was not built.

## What it costs

- A moved replica cannot bring its graph. The receiver inserts its records, and the sender deletes them.
- A builder panic or a bad checkpoint takes all of a node's replicas out of index service, not one.
- There is one writer per node, so its serial part limits the node.

One mechanism, reconciliation of a key range with the base store, then covers a new replica, an
installed snapshot, a removed replica, a gap in the change log and a lost checkpoint. `verify` runs the
same comparison without applying it.
