# H96: `recover` reported success, and left shards without a majority

**Found by** a model tester of the recovery.

**How it showed.** n0 was down while four of eight shards moved from n0, n1 and n2 to three new nodes. Those three were lost, and n0 returned with its old replicas.
The dry run listed no shard, and the command printed `Recovered`. The four shards had no leader, and it had retired the nodes with their recent writes.

**Cause.** A group counted as lost only if one of its voters was lost, according to its surviving replica. That replica listed n0, n1 and n2, which all survived.

**Fix.** If the metadata has observed a later configuration than the replica has applied, its voters count too.

**Test.** `TestRecoveryContinuesAReplicaThatMissedAMove` failed before the fix. In three runs on processes with the fix, the dry run listed the shards,
all 400 records returned, new versions exceeded the lost ones, and `verify` passed.

**Cost.** None measured.
