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
A spare that was down with its zone [waits for the zone's other nodes](sixty-machines.md#a-rehearsal-on-six-nodes).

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

- A replica served again at a lag of 4.9 s, and so took reads while it needed the processor. It now waits for 40% of the bound, and [until its catch-up ends](#the-return-to-service).
- Leaderships returned with the log, before the index. They now wait until it serves.
- Clients used the node as a coordinator. Its responses now have `Lagbound-Slow: recovery`.

Not built: keeping a move's source until its destination serves. In the runs below, the loss of
one of three replicas did not show as the limit. It would still help a move during an outage, which leaves one serving replica for a while.

## Measurements

The first runs, at 16,265 changes/s, alternated with commit 43f590f1, which precedes these changes and those of admission:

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
the capacities were not measured again, and 0.5.0 did not run.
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
(1.8% and 3.0%), in the window after the returned node began to serve. The other two did not, so the return of reads and leaderships to that node is the [likely cause](#the-return-to-service).

The third group had a quiet host, and served every request. Its misses are latencies of at most 354 ms:

| scenario | miss | likely cause |
|---|---|---|
| `add-nodes` | Write p99 2.7x and search p99 2.1x, 13 to 23 s after the join. | The moves' sources send snapshots on their only core. |
| `late-zone` | Write p99 2.5x, 23 to 33 s after the return. | Unknown. The zone had been ready for over 10 s. |
| `replace-node` | Write p99 5.6x, 3 to 13 s after the empty node started, and 2.9x at 43 to 50 s. | First the snapshots, which have no lower priority. The second is in the same seconds as `late-zone`'s miss, which suggests the shared disk. |

## The return to service

Those two runs lost requests in the window in which the returned node began to serve, at a lag of 1.8 to 1.9 s. By reading, that node then gets its reads, leaderships and clients at once,
with 2 s of backlog left. If its window then fills, the limit for a serving minority cuts writes to half of the drain rate. The test for the return also ignored a backlog of apply.

A replica now stays out of service for as long as its lag falls by 5% of the bound in each fifth of it, or until the lag is below those 5%. A fixed lower threshold was rejected,
because in an overload every replica lags by more. So was a separate state between recovering and serving, which would need a peer field and four more checks.

**I could not confirm this cause.** With `pause-node` at 20,000 changes/s on 8 cores of a busy machine, neither the old nor the new code left a request unserved (one run each).
There the node counted as [slow](slow-nodes.md) for 8 to 15 s after its catch-up, which hid its return. A table of each second showed that latency follows the host instead:
without any event, write p99 went from 24 to 458 ms while the host withheld a third of the processors' time. The highest lag in the runs below is 1.2 s, against 2.0 s, but at a lower rate.

## The priority of transfers

The senders of snapshots and checkpoints, and the scans for digests, took half of a busy processor. The recipients, the store's cleaner and its checkpoint never yielded.
Each yielder also counts the slices of the others as its own wait, so two that take half lengthen each other's slices to the cap of 10 ms. All of them now take a sixth,
without a minimum slice. The cleaner does not yield once it is behind or the disk is short.

Cells have the worst window's write p99 in ms, and in parentheses the median before. The builds ran one after the other, beside different neighbors, and differ in other commits too.

| scenario | 0e06b183 | ee4b0125 |
|---|---|---|
| `replace-node` | 1,188 (550) with 1% unserved, 99 (47), 409 (81) | 1,353 (169), 53 (29), 71 (36) |
| its time until ready, s | 15.7, 9.2, 10.8 | 5.9, 7.0, 6.4 |
| `add-nodes` | 1,529 (846), 158 (88), 333 (72) | 1,666 (143), 123 (31), 134 (35) |

The worst windows are lower on a quiet host, but so are those before the event, so this shows no gain of the priority by itself. Neither did one pair of 3-node clusters side by side, with 48 and 62 ms.

Wrong guess: that transfers need pacing. With `--snapshot-rate 24MiB`, an emptied node was ready after 15.4 s instead of 3.8 s, at the same p99 (one pair).
In execution traces of a sender, the encoding took 4% of 8 s, and had 2 slices above 3 ms. No slice of the cleaner showed in 30 s.

While nodes are added, the sources go from 55% to 80% of their core (3 nodes to 6, one run). Besides the transfers, they remove the moved rows, and hints from a node with other ranges save less.
That load, and no single long slice, triples the median. Only slower moves would lower it, which was not built.

## Three runs of each scenario

[The manual](../docs/reference/performance.md#the-loss-and-return-of-a-zone) has the runs, of commit ee4b0125. The four clusters' capacities were 21,646 to 22,660 changes/s, against 32,530 before,
so the rates are a third lower than those above. The host withheld 87 s while it was measured, so they may be below half of a quiet host's capacity.
It withheld 282, 178 and 4 s from the runs of the first eight scenarios, and 282, 4 and 10 s from the others. A probe's longest sync in a missed window was 15 ms, so the shared disk was not the cause.

- No window after an event had an unserved request. Before the events, four runs on the contended host had up to 1.5%.
- In the contended runs, the missed windows had up to 49 s withheld, and were mostly the same for all four clusters.
- On the quiet host, `kill-node`, `kill-zone` and `pause-node` met every target. Most other misses were between 2.0x and 2.8x of a p99 of about 30 ms.
- `late-node` missed by 9x or more in each run. Its one possible destination indexes up to twice the keys, and later returns them. The check of its processors allows that at this rate.

The nine runs of `replace-zone`, `burst` and `burst-replace` are invalid, because I gave their driver one core. Five were overloaded before any event, with up to 78% unserved,
while the same layout on other cores was not. `burst` took 23,496, 26,590 and 21,787 changes/s, at a search p99 of 1,166, 330 and 652 ms. None had a wrong answer.

They ran again on commit d70a24f9, with two cores for the driver, one at a time on 8 cores of a busy machine. The event came after 20 s, and a run lasted 66 s.
Goodput with the replacement was 103%, 97% and 89% of that without. These nodes took nearly all of the burst, so that is an easier test than the target's, which starts from half of the capacity.
The burst's search p99 was 6.9, 2.9 and 4.5 times that before it. Of the 18 windows after the events, 14 met every target. Three of the misses are from one run of `replace-zone`, in which a probe's sync took 81 ms.

## A spare beside full nodes

A successor could fill as far as the shard's other nodes. Nodes of one size estimate their capacities about 1% apart, so beside nodes that were 90% full, a spare waited 15 to 33 s
for its last replica, and then rebuilt its index instead of receiving one. A successor now has the limit of a decommission, 98%. Beside nodes that are fuller than that, it still waits.
