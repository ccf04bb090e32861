# H126: a leader of an earlier release never promotes a slow learner under writes

**Found by** a model reviewer of the fault tests, as the cause of the stopped workload in [T2](T2-weakened-tests.md).

**How it showed.** An upgraded node had syncs of 500 ms, and the others ran 0.3.0 or 0.4.0. A decommission did not end in 150 s of writes, and ended 15 s after them.
With this release on every node, it took 43 to 44 s under the same writes.

**Cause.** Those leaders have H14: they promote only a learner that has the commit index of two heartbeats ago.

**Partial fix.** While a shard has a slow learner and a voter of those releases, the planner prefers an upgraded, serving voter of its target as the leader.
With two of three voters upgraded, the decommission then took 43 s from 0.4.0 and 44 s from 0.3.0. Before, neither ended in 150 s of writes.
It costs a transfer of the leadership for each such shard.

**Why the rest is open.** That needs an upgraded metadata leader, and an upgraded voter that stays and is not slow. Otherwise the released binaries choose the leader and decide the promotion.
Their admission ignores learners, so a learner cannot pause the writes. It could meet their rule only by acknowledging entries before it has synced them,
and would then lack acknowledged entries after a crash. That was not built.

**Tests.** `TestUpgradedVoterLeadsWhileALearnerIsSlow` failed without the partial fix. `h126_old_leader_never_promotes_slow_learner.py` upgrades no voter, and is expected to fail.

**Closed in 0.6.0.** Releases 0.3.0 and 0.4.0 [can no longer run beside the current one](../version-gate.md), so the case cannot arise, and its script is gone.
`TestOldReleaseNeverRunsBesideTheCurrentOne` checks that with both binaries, and fails on 0.5.0.
