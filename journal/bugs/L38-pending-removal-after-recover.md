# L38: `recover` destroyed a last replica whose removal was pending

**Found by** a model tester of the replication fixes. The fix of [L24](L24-late-witness-is-erased.md) caused it, so no release has it.

**Symptom.** A node returned after its replica had been re-created elsewhere, while the shard's voters were lost. `recover` selected
that replica. The node then destroyed it, and the command failed with `no replica of shard 1 survives`.

**Cause.** A pending removal needed no majority once every peer was banned. It also outlived the recovery that made the replica a voter again.

**Fix.** A ban no longer waives the majority, and a peer that lists the node as a voter does not count toward it.

**Test.** `TestRecoveryKeepsAReplicaWhoseRemovalIsPending`. `TestLateLogReadOfARemovedReplicaDoesNotStopTheHost` had used
`RemoveGroup` to destroy a live voter, and now sends the replica's event itself.

**Cost.** Such a replica asks its peers for their histories every 6 ticks, until it leaves its group or its node restarts.
