# H55: a node whose replicas did not serve could not be decommissioned

**Found by** a model developer, from a tester's lead that two decommissions made no progress while the nodes' readiness changed often.

**How it showed.** One of five nodes restarted with too little memory for its records. Its decommission, and that of a healthy node, had not ended after 60 s.
The same start had split 15 shards into 99. With nodes paused at random under writes instead, both decommissions ended within 38 s.

**Cause.** Each of its shards counted as moving, because a replica did not serve, and so used up the two moves that a node may have.
The splits followed its reported capacity, which was only what its keywords left for rows.

**Fix.** No move waits for a replica on a decommissioning node, and that replica leaves first. The capacity of an overfull node is that for mean records, as in [H3](H3-repair-overfills-survivors.md).
The two decommissions then took 12 and 14 s, and no shard split, in one run.

The related lead, that fenced and diverged replicas count as live in `placement/checks.go`, was fixed by 0a0d869: see `TestFencedAndDivergedReplicasAreNotLive`.

**Test.** `TestNodeWhoseReplicasDoNotServeIsDecommissioned`.

**Cost.** None.
