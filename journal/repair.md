# Catch-up and repair

All machines are AMD EPYC VMs of 8 cores, on shared hosts. Between machines, the network is a user-space tunnel.

## Problem

At 20,000,000 records per node, 0.3.0 had four faults:

- The Raft log held 320 MiB, or 35 s of `churn` at 768 dimensions, so a reboot cost 64 GB of snapshots. During a transfer the log had no bound.
- A snapshot read each record at random, and started again after a broken connection. Two seconds of packet loss break one.
- After the loss of one of 60 machines, the last shard got its third copy after 11.6 minutes. A node allowed two moves among its shards,
  and a move lasted until the index served. The lost node's copyset was then dissolved: nine transfers for three replicas.
- A node with a disk 70% full staged snapshots until ENOSPC, for ever.

## The log for an absent member

The leader sends the first index that any member lacks in the unused `Index` of its heartbeats, because a follower may lead when the
member returns. That replaced the separate rule for transfers, so one bound covers both: a quarter of the disk, and a quarter of the Raft
budget for the 12-byte positions. Once a member's next entry is gone, nothing is kept for it.

Rejected on paper: a fixed retention of 10 GB, which every healthy node would store and scan at each start; and catching up from the
change log, which lacks saved results and Raft's own entries.

Three machines with 1,000,000 x 768 under `bench --mix churn --rate 6000`. One is killed, and starts 10 minutes later with a cold page cache:

| run | log | snapshots | log fetched | ready | refused writes, whole run |
|---|---|---|---|---|---|
| 1 | 5.6 GiB | 0 | 80 s | 99 s | 0.03% |
| 2 | 5.6 GiB | 0 | 80 s | 94 s | under 0.01% |

The log shrank to 381 MiB as it was fetched. The price is `--replace-after` of 15 minutes instead of one: a machine that is really lost leaves
two copies for 14 minutes longer, unless an operator acts. A node that restarts while it holds such a log reads all of it.

A replica that is paused for 20 s under saturating writers depends on [admission](admission.md). With three nodes on one machine, it was
ready after 24, 27 and 30 s under one client that overwrites 4,000 records, and after 21, 31 and 32 s under closed-loop `churn`. The target was 30 s.

## Snapshots

`go test -run xxx -bench 'Snapshot$' -benchtime 1x -count 3 ./internal/shard/statemachine` copies a shard between two stores on one disk:

| records | page cache | key order | log order |
|---|---|---|---|
| 1,500,000 x 64 | warm | 4.5-4.7 s | 2.4-3.2 s |
| | cold | 8.2-11.7 s | 3.5-3.6 s |
| 200,000 x 768 | warm | 1.4-3.5 s | 1.9-2.3 s |
| | cold | 4.4-4.5 s | 2.6-2.8 s |

These stores fit in memory, so key order reads each page once. An embedding that an edit has left behind is still a random read.
Sorting windows of the key range in memory would have needed no files, but one pass over the log per window.

Resumption is by chunk number, from the sender's last 1.5 MiB. gRPC's flow control bounds what a broken stream can lose, so it needs no
acknowledgments. Resuming after a restart would need durable pins at the sender and durable staging, and was not built.

Disk space is checked before a snapshot and every 4 MiB. Deleting a voter's outdated records in place would have needed a new replica
state. Instead it asks to be replaced, as a diverged replica does, and the leader removes it only if the others are a healthy majority.
With disks 70% and 81% full, a returning node was ready after 15 and 17 s.

## Placement

A record of 64 dimensions takes about 55 µs of CPU to create and index on one replica, and 2-4 to copy, so destinations matter more than sources. From the simulation in
`internal/control/placement`, for the loss of one of 60 nodes. A sharing pair is two nodes whose loss takes a shard's majority: there
are 60 of 1,770 pairs before the loss. The cover is the number of nodes that a search asks.

| design | replicas' worth copied | records per destination | highest load | cover | sharing pairs |
|---|---|---|---|---|---|
| dissolve the copyset (0.3.0) | 9 | 6,700,000 | 1.31 | 19-21 | 61-63 |
| keep it | 3 | 6,700,000 | 1.31 | 19 | 64 |
| keep it, split the lost shards in 2 | 3 | 3,300,000 | 1.15 | 20 | 70 |
| **keep it, split them in 4** | 3 | 1,700,000 | 1.07 | 20 | 82 |
| keep it, split them over all 19 copysets | 3 | up to 1,700,000 | 1.07 | 20 | 96 |

The extra pairs last until a successor joins. The extra shards stay, on those three nodes: with 17 changes per entry, three nodes spent
532-555 µs per change on 12 shards against 465-500 on 3 (`bench --nodes 3 --cpus-per-node 2 --records 300000 --mix churn --rate 6000
--batch-size 50`, three alternating runs). That 11% is why shards are not small from the start. Shards cannot merge.

Wider copysets would add sources, but cost all the time. Random partitions of 60 nodes, 20 seeds, greedy cover:

| copysets per node | cover | sharing pairs |
|---|---|---|
| 1 | 20 | 60 |
| 2 | 21-24 | 116-120 |
| 4 | 24-27 | 219-233 |
| 6 | 27-31 | 319-343 |

Shipping the index was not built. A node has one graph for all its shards, so a twelfth of the records keeps a twelfth of its edges.
It would help only a successor that takes over a whole node, which still indexes all its records alone.

## Wrong guesses

- Splitting until every idle node had a part made six of eight nodes destinations, which fail `/readyz`. Splits now stop at one destination per copyset.
- I took a count of transfers in the simulation for the count in a cluster. Splits rebalance leaders, and a new leader sent a shard again just
  after its predecessor had. A snapshot for a missing replica is now refused if the replica exists.
