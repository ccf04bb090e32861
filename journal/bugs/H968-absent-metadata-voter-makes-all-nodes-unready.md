# H968: after a power loss, one absent metadata voter made every node unready

**Status:** fixed. **Found by** a model tester.

**How it showed.** All machines lost power, and one metadata voter stayed off. Of 15 shards, 12 served, but all 14 nodes failed `/readyz`, which behind a load balancer is a total outage.

**Cause.** The other metadata voters awaited the absent one, so the group had no leader. A confirmation ends only after a read of the current metadata, and readiness waited for that end.

**Fix.** A node is ready if it has replicas, all of them are confirmed and have applied their floors, it awaits no node, it has no proof of an outdated disk, and its last read of the metadata has failed.
In the tester's script, four of eight nodes are then ready. The others share a shard or the metadata group with the absent node, and name it.

Ending the confirmation without the metadata was rejected. An outdated disk may have joined groups that neither it nor its witnesses know of, so it must take no new replica and write no local stamp.

**Cost.** In that state, a ready node has no local stamp, so a restart of its process counts as a reboot. It logs that every 10 s, and logs `ready` only once it has the stamp.

**Tests.** `TestAbsentMetadataVoterLeavesUnrelatedNodesReadyAfterAPowerLoss` and `TestNodeAwaitsOnlyTheMetadataOnceItsReplicasAreCurrent`.
