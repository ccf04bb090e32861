# Slow nodes

## Problem

A batch waits for every shard's leader, so one slow leader slows nearly all writes. One node of four with 100 ms of delay and 1% loss
took write p50 from 25 to 837 ms, and search p99 from 57 to 2,947 ms. Only two fixed thresholds moved a leadership: a log write pending
for 1 s, and a lagging Apply. Neither compared the node with its peers, and with slow disks on a majority a vote outlasts the election timeout.

## Design

[architecture.md](../docs/internals/failures.md#slow-nodes) has the rules. These alternatives were rejected by reasoning:

| option | why not |
|---|---|
| Each observer times its own calls | An avoided node gets no calls, so nothing shows its recovery. Call times also depend on the query. |
| The metadata leader decides | It may be the slow node, and shards must work without it. |
| A threshold for each resource | A sum needs one rule, and returns a mildly slow node to service once its peers are busy enough. |
| Failing `/readyz` | Rolling restarts wait for it. |
| Slow addresses in `GetRoutes` | A client may know a node by another address. A response header needs none. |

Probes travel in the Raft stream, so they wait behind appends as a congested link makes everything wait. Each echoes the previous one, which needs no reply.

## What failed

| first version | observation | change |
|---|---|---|
| A timer's lateness as the only sign of a busy processor | With 32 busy loops, the verdict was only `apply`. Admission kept to that node's pace, and refused 14-33% of the writes. | The threads' wait in the kernel's run queue counts too. None are refused after 10 s. |
| A pending sync counts by its age | With 600 ms syncs on two of three nodes, the samples were sawteeth out of phase. Both nodes became slow, and search p99 was 1,328 ms. | Until it finishes, it counts as long as the previous one. No verdict, and 87-126 ms. |
| A node at 300 KB/s flagged its peers as not answering calls | Two healthy nodes passed one leadership back and forth ten times in 21 s. | It stops once it finds its own network slow. A few such moves remain in the first 4 s. |
| A new flag for slow followers | A leader of 0.3.0 ignored it, and handed back four times in 8 s. | The old flag is set too. |

Admission ignores a replica only for its network, disk or processor. A slow Apply may be a healthy node's catch-up, which writes must yield to.

## Measurements

Four 4-core machines and a client (setup C), 300,000 listings, `marketplace` at 51,400 changes/s, which is 70% of the closed-loop rate.
One run of 800 s had twelve faults of 30 s, each kind on three different nodes. The driver was patched to log every latency by its scheduled time.
Cells are p99 in ms: in the 10 to 14 s before the fault, and then from its 10th to its 30th second. No request failed or was refused in either.

| fault | write | search | write in the first 10 s | refused then |
|---|---|---|---|---|
| 100 ms of delay, 1% loss | 64/60, 82/65, 49/50 | 57/51, 73/60, 44/47 | 539-697 | 0 |
| the same without the detector, one run | 67/3,776 | 57/2,947 | | |
| 300 KB/s | 57/56, 56/79, 51/90 | 53/42, 48/71, 45/65 | 2,603-3,362 | 0.3-1.4% |
| 200 disk operations a second | 61/62, 49/57, 48/46 | 62/51, 50/54, 42/41 | 283-478 | 0 |
| 32 busy loops | 70/111, 55/60, 50/46 | 52/84, 51/41, 49/42 | 227-539 | 1.3-5.5% |

The run without the detector was a separate one, and refused 0.4% of its writes.

Each fault gave one slow period, which began within 3 s and ended 10 to 24 s after the fault. No answer was wrong.
Three more periods of 11 to 19 s, one of them in the closed-loop run, had the cause `apply` and no injected fault.

Three local nodes had 600 ms added to every sync of two, for 20 s of a 32 s run at 2,000 changes/s. Three runs each:

| | 0.3.0 | now |
|---|---|---|
| refused writes | 8-16% | 0 |
| write p99 | 9.4-10.9 s | 2.3 s |
| search p99 | 4.9-9.7 s | 87-126 ms |

## The first seconds of a CPU fault

Later runs had a write p99 of 2.4-6.8 s in the first 10 s of 32 busy loops, against 0.2-0.5 s above. To test for a regression, an earlier and a later build
ran alternately on four 4-core machines, with 200,000 listings at 68,000 changes/s and f2ef9b3's driver. Each pair of runs loaded a different node.

| | d1a9706 | f2ef9b3 |
|---|---|---|
| write p99 in the first 10 s | 10.5, 1.7, 1.5 s | 4.4, 2.1, 3.3 s |
| write p50 then | 26, 51, 24 ms | 55, 119, 95 ms |
| refused or unsent then | 8%, 8%, 6% | 13%, 14%, 9% |
| write p99 in the next 6 s | 86, 107, 127 ms | 153, 337, 214 ms |

In both runs of the first pair, another node was already slow. With its own driver, d1a9706 had a p99 of 2.1, 6.1 and 1.4 s over whole runs of 26 s.
So a p99 of seconds is no regression, and 0.2-0.5 s was not reproduced. The verdict came 1.0 to 2.5 s after the fault, when a batch of apply already
took 0.5 to 1.8 s. The slow writes are probably those that reached the node before it: in one run, the node happened to be slow before its fault, and p99 was 56 ms.

The other three rows are worse in every pair, and the cause was not found. [The pacer's wait](read-delay.md#one-pacer) of up to 100 ms would explain the latencies.
One run without the read delay limit still had a p50 of 98 ms, with 7% refused or unsent.

## Left

- Cores that are slow without being shared should show only as `apply`, so writes would still yield to that node. This was not measured.
- Fewer than about three writes a second give too few samples to find a moderately slow disk.
- A load balancer that ignores the header keeps using a slow node.
