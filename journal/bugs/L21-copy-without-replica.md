# L21: a copy voted unconfirmed in a shard that it had gained later

**Found by** a model tester of membership.

**Symptom.** A node was copied before it had a replica, and restored after it had acknowledged writes. A lagging voter re-created
its replica, and the two elected a leader without those writes.

**Cause.** The check covered only the groups in the copy. With none, it passed at once.

**Fix.** A copy stays unconfirmed until it has read the metadata linearizably, and the voters of every group that lists it have
answered. Until then it reports no missing replica, and refuses a snapshot that would create one.

The same mistake affected a group in the copy whose voters had changed: the former voters could answer before newer metadata
named the present ones. An answer now counts only once the node's metadata is as new as that peer's.

**Tests.** `TestCopyWithoutReplicasDoesNotConfirmItself`, on real processes. In `internal/replication/host`,
`TestCopyFromBeforeItsReplicaGetsNoneWithoutItsWitness` and `TestCopyCountsNoVoterThatHasNewerMetadata`.

**Cost.** A copied node is not ready, and gets no new replica, while the metadata has no leader. Its confirmed replicas serve.
