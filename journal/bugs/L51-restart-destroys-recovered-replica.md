# L51: during an upgrade, a restart in the middle of `recover` destroyed the recovered replica

**Found by** a model tester of the fixes. The fix of [L46](L46-recovered-replica-during-upgrade.md) had missed this case, which no release has.

**Symptom.** `recover` had continued a shard from a replica whose removal was pending, while the other survivors ran 0.4.0.
The node restarted before the metadata recorded that, and destroyed the only replica.

**Cause.** Only memory recorded that a recovery had undone the removal. After a restart, the answer of any 0.4.0 node completed it.
A replica that was the only member and the only target needed no answer at all.

**Fix.** Nodes that report no history complete a removal only as a majority of the voters in the metadata, which must not include this node.
Metadata from before a recovery has no such majority. No removal completes without a peer.

**Test.** `TestOutdatedPeersCompleteARemovalOnlyAsAMajorityOfTheObservedVoters` failed before the fix.

**Cost.** As in an upgraded cluster, a removed replica stays on disk while its group has no reachable majority.
