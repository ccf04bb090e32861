# H126: a leader of an earlier release never promotes a slow learner under writes (open)

**Found by** a model reviewer of the fault tests, as the cause of the stopped workload in [T2](bug-T2-weakened-tests.md).

**How it showed.** An upgraded node had syncs of 500 ms, and the others ran 0.3.0 or 0.4.0. A decommission did not end in 150 s of writes, and ended 15 s after them.
With this release on every node, it took 43 to 44 s under the same writes.

**Cause.** Those leaders have H14: they promote only a learner that has the commit index of two heartbeats ago.

**Why it is open.** No fix was built. The rule is in the released binaries, and a learner could meet it only by acknowledging entries before it has synced them.

**Test.** `h126_old_leader_never_promotes_slow_learner.py`, which is expected to fail.
