# Leads: reused replica IDs, and fenced replicas that counted as live

**Found by** model testers, from reading. Both were reproduced by the tests below.

**Reused IDs.** `recover` from a lagging replica forgets the replica IDs that the lost majority has assigned. A node with a tombstone
for the next ID refused every snapshot, so its learner never ended. The node now flags that in its reply, and the leader adds it again
under the next ID. Test: `TestLearnerSkipsTheReplicaIDsThatItsNodeHasUsed`.

**Fenced and diverged replicas.** Placement counted every voter on a running node, so `status` missed a lost majority, and the
metadata could record the members of a fenced replica. A fenced replica now counts toward no majority, also when an empty node
replaces another. A diverged one still votes, but its shard is under-replicated. Tests: `internal/control/cluster/fenced_test.go`.

**Cost.** One flag in Raft messages, which earlier releases ignore.
