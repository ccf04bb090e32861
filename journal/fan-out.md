# Latency of wide fan-outs

## Problem

On 60 machines, write p99 was 74-109 ms and search p99 70-87 ms. A batch waits for 60 leaders, and a search for 20 nodes.

These figures are from 18 nodes and 3 drivers, each on a 4-core AMD EPYC VM. Each node has the load that it has among 60:
250,000 listings, 120 write calls of 17 changes, and 333 searches and 333 queries a second. The network is a
user-space tunnel, the disk is a loop device, and the hypervisor steals up to one core of some nodes.

## The floor

A program that only forwards 1 KiB over TCP, from each of three drivers:

| fan-out | p50, ms | p99, ms |
|---|---|---|
| 6 echoes, as one step of a search | 3.0-3.4 | 7.5-8.4 |
| 18 echoes | 4.8-5.1 | 10-19 |
| 18 nodes that each wait for one of two peers | 8.5-9.1 | 14-17 |
| the same, and that peer calls `fdatasync` | 12-13 | 21-23 |
| the same, beside the cluster's load (one driver) | 12 | 36 |

So a write p99 of 25 ms is at the floor of this hardware for 18 leaders, before any work is done.

## What a trace showed

A node sent 4,800 frames a second, and its log writer was inside `fdatasync` for 78% of the time (p50 2.6 ms).
Garbage collection and lock waits were small. The time went to steps that ran one after another:

| wait | change | p50 and p99 of that wait on one node, ms |
|---|---|---|
| A write waited for the previous entry to commit. | Up to three entries are in flight, 3 ms apart. | 8.7 and 29 before, 5.3 and 13 after |
| The read of candidates took a barrier round of its own. | A start token from the scan lets it reuse any barrier sent since, also a completed one. | 8.6 and 37 before, 3.4 and 10 after |
| A slow node was hedged only after 80 ms. | A call is hedged at twice the median of its fan-out. | not traced |

The two traces are from different machines. A token is a reading of one process's monotonic clock, and is no lease.

## Results

Two alternating runs of 30 s on the same machines. Ranges also cover the drivers. The new version includes other work of the same period.

| | before | after |
|---|---|---|
| write p50, p99, ms | 29-33, 62-64 | 19-21, 39-50 |
| search p50, p99, ms | 23-27, 51-64 | 15-18, 33-42 |
| sorted query p50, p99, ms | 35-40, 76-92 | 20-25, 43-56 |
| CPU per search when alone, ms | 4.2-4.4 | 3.5-3.7 |

Without the hedging, on other machines, two runs had a write p99 of 50-53 and 105-109 ms, and a search p99 of 46-47 and 56-58 ms.
The cause of the worse run was not found. One run with the data on the plain disk had 43-45 and 41-44 ms.

Closed-loop write capacity did not change: 415,000-470,000 changes/s before and 430,000-459,000 after, at 17 changes per call.
At 56 per call it was 580,000, in one run. The loss per node in a large cluster is probably that fixed cost of a call.

## What remains

- The graph and the scans are a fifth of a search's CPU. The rest is frames and scheduling, which grow with the number of nodes asked.
- A sync of a preallocated log segment took 1.4-1.8 ms, and of a recycled one 0.4-0.7 ms. Zeroing new segments would help a node's first 320 MiB.
- Each Raft stream carries one direction, so most frames cost a separate TCP acknowledgment.
- Starting a search's barriers on every node that scans was rejected on paper: only half of those nodes are read.

[query-batching.md](query-batching.md) continues with the CPU time of a fan-out.
