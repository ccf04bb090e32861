# Moving a replica in one joint configuration

## Problem

A move promoted its destination, and demoted its source in a later entry. With three zones both nodes are in one zone, which had two of four voters for 45 to 145 ms.
That zone's loss then stopped the shard ([H402](bugs/H402-zone-loss-during-a-move.md)). The metadata group passed through four voters on its way between three and five, and through six in a move.

## Options

Here a1 moves to a2, beside b and c.

| option | outcome |
|---|---|
| Propose the demotion directly after the promotion | It only shortens the interval. |
| Demote first | The voters b and c do not outlast the loss of either. |
| Move through a node in a fourth zone | There is none. |
| **A joint configuration** | Without zone a, b and c are a majority of both halves. Without b, a1 and c are one of the former voters, and a2 and c one of the next. |
| One joint step to the whole target, without knowledge of zones | Not built. It is safe if both ends are, but every promotion would wait for the slowest learner, also without zones. |

## Design

A step changes exactly two voters: it swaps one, adds two or removes two. Both halves have an odd number of at least three voters. The joint configuration thus has
at least four, so the rules for up to three voters never see it. Other sizes keep single steps, because no layout of 1, 2 or 4 voters in three zones outlasts the loss of each.

The leader knows the nodes' zones. If the voters and the target both outlast the loss of any zone, it takes only steps whose result does. The sets with a limit for each zone form a matroid,
so there is always such a pair once all learners have caught up. A single step remains if no partner is ready and no zone forbids it. A learner therefore waits in two cases:
for the second learner of a growth from three to five voters, for [up to 10 s](bugs/R966-learner-waits-for-a-dead-partner.md), and while the source is the only voter that serves.

The leader ends the joint configuration at its next heartbeat, whatever the target is by then. A leader that is leaving first hands over.

| user of the voters | in a joint configuration |
|---|---|
| Quorum reads, stalled reads, and the leader's check of its majority | They need both majorities. The followers commit what all of them have stored, and they are a majority of both halves. Each quorum contains one of the configuration before and one of that after, which is all that the [argument](quorum-reads.md) takes from a change of one voter. |
| Confirmation after a reboot | Every voter is a witness. A confirmation by a majority counts the next voters, which every later quorum intersects. |
| A split | The child inherits the configuration, and ends it by itself. |
| `recover` | It judges by both majorities, and its forced entries first end the configuration. |
| The metadata, routing and `status` | They see the union. Its majority can differ from the real quorum until the next poll after the end. |
| Nodes of 0.6.0 | No joint configuration begins before the upgrade is finalized, so H402 remains until then. |

## Checks

- `TestEveryStepOutlastsTheLossOfAnyZone` draws targets, lagging members and serving members for the planner.
- `TestMoveOutlastsTheLossOfAnyZoneAfterAnyMessage` cuts a move of real replicas off after a random message.
- `TestReadsCoverEveryEarlierCommitOfJointConfigurations` adds joint changes to the model of read barriers.
- The simulation's profile `zone-outages` fails zones at the steps of joins, splits, decommissions and repairs. It found [H860](bugs/H860-decommission-during-a-zone-outage.md) and [H861](bugs/H861-cut-off-peer-holds-a-snapshot-slot.md).
  After their fixes, 139 of 140 seeds passed, with 1,156 outages. The other sent its probe to a node that had been decommissioned, which the profile no longer does.
- The history harness found no violation in three runs of 70 s on 6 to 24 nodes, with joins and zone outages, and two of them with decommissions and reboots. The run with one fault at a time had no outage above 4 s.

## Cost

Three nodes joined three others on four cores of a shared AMD EPYC VM, with 100,000 records in 12 shards, 4,000 changes and 50 searches a second, open-loop. The builds differed only in this mechanism, and ran alternately.

| | single steps | joint |
|---|---|---|
| highest write p99 of the 3 s windows before the join, ms | 10, 12, 28 | 10, 11, 13 |
| the same during the moves | 41, 29, 47 | 44, 29, 32 |
| highest search p99 during the moves | 41, 30, 44 | 35, 39, 36 |
| from the first removal of a replica to the last, s | 7.0, 8.0, 7.9 | 8.8, 7.6, 7.0 |

No request was unserved. The write p99 still rises about three times during the moves, as [before](zone-recovery.md#the-priority-of-transfers). With 3,000 records and 1,000 changes a second it rose from 14 to 19 ms, in one run.
That points to the processor time of transfers and index builds, and not to the membership changes or handovers. It is the known issue U57.

## What is left

A replica that is replaced on its own node, because it diverged or its disk is full, is demoted first. Its shard has two voters until the new replica has caught up ([H1002](bugs/H1002-two-voters-while-a-replica-is-copied-again.md)).
[H1000](bugs/H1000-zone-loss-during-a-move-before-finalization.md) is the other gap, and [H1001](bugs/H1001-zone-loss-with-four-metadata-voters.md) was a third.

The metadata group of a cluster that shrinks to two nodes ends with one voter. An older lead said that it loses its majority if that voter fails before the last demotion.
It does so after that demotion too, so no order of the steps helps.
