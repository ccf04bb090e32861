# The loss and return of a zone

## Problem

Release 0.5.0 took a failure well, and then hurt itself while it recovered. On 6 nodes in three zones at 65% of their capacity, a lost zone cost nothing, but its
return had a third of the writes refused for 26 s. After `--replace-after`, its repair had 25% refused, filled the survivors, and left one of four ready.

## Placement

| option | verdict |
|---|---|
| Repair as before, up to a lower fill | The survivors still index and apply half as much again while they carry the lost zone's reads, and one zone gets a majority. |
| Stop all planning while a zone is down | Nodes that are added to carry the outage would stay empty. |
| Stop repairs while some share of all nodes is down | With four zones, a repair is safe and useful. The share has no right value. |
| **Keep the zone's nodes eligible, as before `--replace-after`** | The outage has one state however long it lasts, and balancing works in it. |

The first node of a zone to return would be the only destination for all the others' replicas. So a zone counts as down until half of its nodes are back, and
their downtime then starts again. In the simulation, 6 nodes that return one a second cause no move.

The fill limit of 85% is below the last tenth, in which a small node gives up its cells. A successor may exceed it as far as the shard's other nodes do,
because creates are limited by the fullest node anyway. `decommission` keeps the limit of 98% and may concentrate a shard, because an operator asked for it.

A successor is recorded by moving the copyset label, so "down without a copyset" means replaced. That needs no new state, and survives a change of the metadata leader.
A spare is a node that gets a label only in that way. The first version labelled a new node at once, even if another had been down for only a second, and then
needed 7 moves instead of 3. New nodes now wait for up to 3 s while such a node may have missed only a poll.

Repairs split shards only down to 2,097,152 records, so they cannot multiply them without bound: `TestRepeatedRepairsBoundTheShardCount` loses 30 nodes in turn. A spare causes no split.

## Readiness

`/readyz` has two users. A load balancer asks whether the node can answer, and an operator whether the next node may go down. A second endpoint would not help in
Kubernetes, where one probe serves both. But the operator's question only concerns a node that has just started, so the check is strict until it first passes.

After that, a replica that does not serve is excused if a peer reports that it serves the shard. A plain latch was rejected, because a zone that is cut off would
stay in the load balancer. So was the existing test for isolation, because the nodes of that zone still hear each other.

## Leadership

Placement could have chosen the preferred leader from reports, but the metadata leader may itself be behind the broken link. So each Raft message says whether
its sender misses a voter, which it learns from the probes that detect slow nodes. A leader that misses one hands over to a follower that does not, after 1 s.
That delay keeps a node's failure, which two peers notice at different times, from moving leaderships. With five replicas, one node down and one broken link, nothing moves.

## Covers after a repair

The greedy cover always chose one of a lost node's two surviving peers, so each kept half of the searches after the repair. Moving some ranges does not help,
because a search of fewer ranges costs a node as much. Now a third of the covers ask all destinations and no survivor, and the others no destination.
In `TestSurvivorsReturnToAThirdOfTheSearchesAfterARepair`, every node gets a third.

If two destinations share a shard, as in a small cluster without zones, that would raise their share from 1/3 to 5/9 (computed), so the old choice stays.
One cover per zone would be simpler, and would save traffic between zones. It was not built, because it ignores the nodes' latencies, and needs zones.

## A zone that is cut off

A node refused requests early only if it heard from no peer, and the nodes of a zone still hear each other. Writes that had gone to a leader there waited for 3.3 s,
and searches for up to 4.7 s. Frames from a node's own zone now do not count, unless that zone has a majority of some shard. The slowest write then took 1.0 s (one run each).

## A repair that doubles a node's load

With 6 nodes in three zones, a lost node has one possible destination. At 20,000 changes/s on one core each, that node could not keep up with twice the keys, and up to 19%
of a window's writes were refused. The lost node's return helped only after 44 s, because balancing waited for the overloaded node's indexes.

Counting half a zone as down would have ended automatic repair for this layout, even in an idle cluster. Instead, nodes report their CPU use, and a repair waits if that, scaled to
the new share, exceeds 85%. The same run then refused nothing (one run each). Repairs that add less than a quarter never wait, so a large, busy cluster regains its redundancy.
The load may still rise after a repair, so a replica that does not serve now returns to its copyset without a wait.

## Catch-up

Admission [limits writes](catch-up-limit.md) only for a replica whose backlog does not shrink. Three further changes keep work away from a node that catches up. They were not measured separately:

- A replica served again at a lag of 4.9 s, and so took reads while it needed the processor. It now waits for 40% of the bound.
- Leaderships returned with the log, before the index. They now wait until it serves.
- Clients used the node as a coordinator. Its responses now have `Lagbound-Slow: recovery`.

Not built: a lower priority for snapshots, and keeping a move's source until its destination serves. In the runs below, neither the transfers nor the loss of
one of three replicas showed as the limit. The second would still help a move during an outage, which leaves one serving replica for a while.

## Measurements

[docs/performance.md](../docs/reference/performance.md#the-loss-and-return-of-a-zone) has the runs. They alternated with commit 43f590f1, which precedes these changes and those of admission:

| zone | worst window unserved, before | after | highest lag, before | after |
|---|---|---|---|---|
| killed | 45%, 14%, 8% | 17%, 0%, 0% | 4.8 s | 2.1 s |
| killed, beyond `--replace-after` | 42%, 56%, 43%, with 3 nodes unready | 16%, 0%, 0% | 3.4 s | 1.9 s |
| paused | 37%, 11%, 7% | 9%, 0%, 1% | 4.7 s | 2.0 s |
| replaced | 11%, 3%, 1% | 6%, 0%, 0% | 2.6 s | 1.5 s |

One-core nodes at half their closed-loop capacity have little to spare, because that capacity
relies on large batches: write p99 is 150 to 600 ms without any fault, and differs by 3x between windows. So the target of 2x is within the noise at that size.
The first run of the new code refused up to 17% after a return, while the host withheld 67 s of CPU time, against 2 s in the other runs. Whether that alone was the cause is unknown.

## Other events

Eleven scenarios ran on commit 4fda5963, in three groups on a 32-core AMD EPYC VM with one disk. The first group ran twice, and the others once. The rates were those above, 16,265 changes/s and 366 searches/s:
the capacities were not measured again, and 0.5.0 did not run. [The manual](../docs/reference/performance.md#the-loss-and-return-of-a-zone) has all but the first group's first run.
No run had a wrong answer, an unready healthy node or a lag above 2.0 s, and none met every target. The causes below are inferred from the windows, without profiles.

The first group's first run says nothing about its targets. The host withheld 834 s of CPU time in 131 s, and all four clusters were overloaded in the same windows.
Cells have the worst window after the event, outside the transitions, and in parentheses the median before it.

| scenario | unserved in the first 10 s, before the event | unserved | write p99, ms | search p99, ms | lag, s | windows that met every target |
|---|---|---|---|---|---|---|
| `kill-node` | 44% | 87% | 15,302 (2,096) | 3,366 (551) | 1.2 | 0 of 7 |
| `isolate-zone` | 49% | 77% | 13,639 (1,755) | 4,055 (411) | 1.9 | 0 of 7 |
| `burst` | 46% | 68% | 9,084 (1,268) | 706 (533) | 0.5 | 0 of 4 |
| `burst-replace` | 44% | 76% | 17,055 (1,723) | 2,422 (445) | 0.7 | 0 of 4 |

During the burst, goodput was 15,100 changes/s without the replacement and about 17,700 with it. Both are near the steady rate, so their ratio does not test the target of 85%.

In its second run, the host withheld 156 s, and the clusters were near saturation before the events. Every miss was an unserved share of 0.12% to 0.54%, which is below the 0.6% to 1.5% before the events,
so the host is the likely cause. The slow baseline makes the latency targets easy: the burst's search p99 of 1.2x, over 30 s, does not overturn [the earlier miss](burst-latency.md#result).
The replacement's goodput of 85% comes from rounded windows of one run, so it is too near the target to decide it.

In the second group, the host withheld 40 s, and write p99 before the events was 267 to 496 ms, against 63 to 75 ms in the third. So these nodes probably had less than half of their capacity to spare.
All four clusters left requests unserved in the window from second 43, whatever their event, which suggests the host or the shared disk. `pause-node` and `late-node` also did so from second 73
(1.8% and 3.0%), in the window after the returned node began to serve. The other two did not, so the return of reads and leaderships to that node is the likely cause, and is open.

The third group had a quiet host, and served every request. Its misses are latencies of at most 354 ms:

| scenario | miss | likely cause |
|---|---|---|
| `add-nodes` | Write p99 2.7x and search p99 2.1x, 13 to 23 s after the join. | The moves' sources send snapshots on their only core. |
| `late-zone` | Write p99 2.5x, 23 to 33 s after the return. | Unknown. The zone had been ready for over 10 s. |
| `replace-node` | Write p99 5.6x, 3 to 13 s after the empty node started, and 2.9x at 43 to 50 s. | First the snapshots, which have no lower priority. The second is in the same seconds as `late-zone`'s miss, which suggests the shared disk. |
