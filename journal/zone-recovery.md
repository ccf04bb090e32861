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
