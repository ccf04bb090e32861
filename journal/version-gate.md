# One cluster version, and only adjacent releases together

## Problem

Release 0.5.0 ran beside both 0.3.0 and 0.4.0. It used the log entry version as a release number, under six aliases, and derived it twice:
as a minimum over the metadata, and again for each shard from its members' reports. Probes for `Unimplemented`, marker keys in the Go client
and defaults for absent fields did the rest. Six known issues lived in that code
([K5](bugs/K5-split-beside-an-old-node.md), [L14](bugs/L14-dropped-grpc-fields.md), [L71](bugs/L71-rollback-across-upgrade.md),
[R107](bugs/R107-recover-refuses-old-survivor.md), [H126](bugs/H126-old-leader-never-promotes-slow-learner.md),
[W42](bugs/W42-old-lost-nodes-ignore-moved-survivor.md)), and none could be fixed, because each was the behavior of an old binary.
A node also could not return to its earlier release, since the first start rewrote the identity file.

## Decision

The metadata has one `ClusterVersion`. A binary runs at its own version or at the previous one, and writes the previous formats until
the upgrade is finalized. [The architecture](../docs/internals/architecture.md#cluster-version) describes the mechanism. These were its choices.

**The first step of a finalization.**

| option | verdict |
|---|---|
| Activate once the metadata records the new release for every node, as 0.5.0 did. | Wrong with rollbacks. A node can record 0.6.0, stop, and return on 0.5.0 after the activation. |
| Each node notices a flag in the metadata, locks its directory, and records that. | The flag must survive updates by 0.5.0, which drops unknown fields. `recover` has no metadata majority, so it would need a second path. |
| The finalizing node calls every member, inside the compare-and-swap that activates. | Chosen. A join in between fails the swap, and `recover` makes the same call to its survivors. |

The call is preceded by a poll. Without it, a finalization that cannot succeed would still end the rollback of the nodes that answered.

**Postponement.** A command that sets a field of the metadata, like CockroachDB's `preserve_downgrade_option`, cannot be used before the first node
is upgraded, and 0.5.0 would drop the field with its next update. So it is a flag of the node, which travels in the node's report. Its environment
variable can be set in advance and kept through a rollback, because 0.5.0 ignores it.

**The handshake.** Releases 0.3.0 to 0.5.0 all send protocol version 1, and the header has no room for more: its address takes all remaining bytes.
The first idea was that a finalized node sends 2 and refuses 1. That locks out a new node and a restored disk, which do not know of the finalization.
So every new binary offers 2, and dials again with 1 only if that is refused and its metadata allows the previous release. It costs one more
connection attempt for each stream to a 0.5.0 node. Version 1 cannot tell 0.5.0 from older releases, so a node refuses it altogether while its metadata lists
a member that last ran one. That rule also opens a stopped old cluster without a flag: its nodes find each other once they run the new binary.
Refusing to start instead would have needed such a flag.

**Restores, schema changes and splits before finalization.** The design review proposed that they wait. They need no code for mixed releases,
because they produce the old formats through the same gate, and a postponement can last days. They therefore continue, and the upgrade tests
change indexes and split shards while the releases are mixed.

**Reasons.** Six places matched the text of an error. `Error.reason` replaces them. A 0.5.0 leader sends none, so `apierror.FromProto`
derives it from the four texts, which stay frozen for 0.5.0's clients.

## Wrong guesses

- A purge's `max_count` first had a guard in the Go client, on the belief that 0.5.0 ignores unknown gRPC fields. It refuses them.
  `TestPreviousReleaseRefusesNewRequestFields` shows that on its binary, so no new field needs a marker.
- A rollback test that checks only the history proves little. A release that finds its data unreadable may set it aside, and copy it again from its peers.
  The tests therefore require the same node ID after each restart, and one of them has a single replica.
- It was assumed that a ready node of 0.5.0 has recorded its release. It does so in the background, and an update by 0.3.0 drops the record.
  `TestOldReleaseRollsThroughThePreviousOneAfterASkip` once began its second pass 0.4 s after the first, and the first node was refused.
  That refusal is right: until the record exists, the nodes of 0.5.0 still behave as if 0.3.0 were among them. The procedure and the test now wait for it,
  and `/readyz` names the cause, where it had only suggested `resume`.

## Cost

A rolling upgrade from 0.3.0 or 0.4.0 takes two passes. A node that was started on this release by mistake can go on with 0.5.0, but not with its old release.
Until the finalization, no local stamp confirms a start, because 0.5.0 does not update it. A long postponement therefore lowers availability.
A node that is down blocks the finalization until it returns or is removed. Search cursors of 0.4.0 are refused.

## Replaced fault tests

| old test | successor | why it is as strict |
|---|---|---|
| `TestSeededUpgradeSchedules`, from 0.3.0 and 0.4.0 | The same test from 0.5.0, and `TestSeededRollbackSchedules` | It has the same faults, seeds and limits. Upserts, lists and facets now run from the start, and it requires the finalization. |
| `TestUpgradedShardMovesToAnOutdatedNode`, `TestNodeThatMissedTheUpgradeReturns` | The same tests from 0.5.0 | They showed the closed gate by a refused upsert, and now by `pending_upgrade`. They also require that no node replaces its data. |
| `TestUpgradedClusterRefusesOutdatedNodes` | The same test from 0.5.0 | An outdated node used to exit, and is now refused by the handshake, so the test requires that refusal in its log, and no readiness. It adds the node's own finalized directory. An empty directory under a member's name also stands for a new name, since the handshake sees neither. |
| `TestShardMovesToASlowNodeDuringAnUpgrade` | The same test from 0.5.0 | It no longer stops the workload during the move. |
| `TestPreviousReleaseRefusesWhatItWouldDrop`, `TestInitBeforeAnUpgradeRefusesNewFields` | `TestPreviousReleaseRefusesNewRequestFields` | The markers are gone. One check in 0.5.0 refuses every unknown field. |
| `TestOutdatedLostNodesSetTheirDataAsideForAMovedSurvivor`, `TestOutdatedOriginalsKeepTheirDataIfARecoveredCopyNamesThem` | `TestOldReleaseNeverRunsBesideTheCurrentOne` | No message passes in either direction, so none can retire an original. Retiring lost nodes of an old release has no successor: they must be powered off, as all lost nodes must. |
| `TestOutdatedPeerCompletesARemovalOnlyWithoutARecovery`, and the second half of `TestOutdatedPeersCompleteARemovalOnlyAsAMajorityOfTheObservedVoters` | `TestObservedVotersAloneDoNotCompleteARemoval` | They limited when a peer without a history may complete a removal. Now it never can. |
| The first forms of `TestOldReleaseRollsThroughThePreviousOneAfterASkip` and `TestOldReleaseNeverRunsBesideTheCurrentOne` | The same tests | No assertion was removed. Each gained a documented step: the wait for the recorded release, and `resume` without the old node. |
