# Placement

Figures come from the simulation in `internal/control/placement` (`go test -v -bench . ./internal/control/placement`): 3 replicas,
equal nodes. Times are from one core of an AMD EPYC VM.

## Problem

A node has one graph for all its replicas, so a search costs one graph per node in the smallest set of nodes that covers
all shards. Placement must keep that set small, balance load, respect zones and record capacity, and come to rest.

## Copysets against independent placement

Size of a greedy cover, with one shard per node. Independent placement is three random permutations, 20 seeds.

| nodes | independent | copysets |
|---|---|---|
| 6 | 2-5 | 2 |
| 20 | 8-10 | 8 |
| 60 | 23-27 | 20 |
| 200 | 81-87 | 68 |

Copysets it is. The cost: a lost node's replicas are sent by only two nodes. Its copyset was also dissolved, until [repair.md](repair.md).
Leftover nodes join existing copysets, which then spread their shards over 4 or 5 nodes.

## Decisions

- **Labels are stored.** Nodes and shards carry a copyset label in the metadata. Balancing relabels shards at once, to a
  local optimum, and replicas follow. Deriving copysets from the targets was rejected on paper: a half-moved shard
  belongs to none.
- **One replica at a time, and only while the others serve.** Raft membership knows nothing of indexes, so replacing a
  whole target could leave a shard with three replicas that are all still building theirs.
- **Load is key space, not record count.** Keys are hashed, so it is the same measure without noise. A move must leave
  its destination below 97% of its source's load, so the sorted loads fall and balancing ends.
- **Zones come before balance.** The copyset count is the highest at which every copyset spans the zones. Three nodes
  added to one of three zones therefore add little capacity, instead of putting majorities in that zone.
- **Splits precede moves.** A shard splits above a third of the smallest node's capacity (not while every node holds
  every shard), when it fits on no node, or when the cluster has outgrown its initial size. A shard count chosen at
  init is otherwise kept.

## Results

Imbalance is the highest node load over the mean.

| event | shards | replica moves | imbalance | cover |
|---|---|---|---|---|
| 3 to 4 nodes | 4 | 3 | 1.11 | 2 |
| 3 to 6 | 6 | 9 | 1.00 | 2 |
| 3 to 20 | 30 | 67 | 1.11 | 8 |
| 3 to 60 | 60 | 165 | 1.04 | 20 |
| 3 to 200 | 200 | 587 | 1.04 | 67 |
| 3 to 60, one node at a time, 3 zones | 80 | 481 | 1.04 | 20 |
| 60 nodes 75% full lose one | 63 | 6 | 1.15 | 20 |
| the same with 3 zones | 63 | 18 | 1.15 | 19 |
| 30 nodes 90% full lose one | 39 | 12 | 1.05 | 10 |

One decision for an idle cluster of 200 nodes takes 1.3 ms.

## Wrong guesses

- The check for room first packed whole shards. It warned on 60 nodes at 75% full, although the repair then succeeded by
  splitting, and took 42 ms at 200 nodes. It now compares sums, with a margin of the smallest shard size per node.
- I expected a lost node to move at most the 9 replicas of its copyset. With zones it moves the data of 10: the two
  survivors also take load in the copysets that they join.
- One of 3,000 random histories changed a target twice in one decision (a repair, then a drain). A decision now changes
  a shard once.
