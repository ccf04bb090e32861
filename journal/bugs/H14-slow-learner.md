# H14: a learner with slow syncs was never promoted

**Found by** a model tester of the known issues.

**Symptom.** With 300 ms syncs and 40 writes a second, a decommission ended only when the writes stopped.

**Cause.** A promotion needed the commit index of two heartbeats ago, which a constant delay above that never reaches.

**Fix.** A follower that has stayed within 3 s of the commit index for 6 s is `Trailing`. That suffices for a promotion, and toward
the majority that another voter's demotion needs. A transfer to the preferred leader keeps the strict test. No follower counts
until it has the last membership change, so a removal still follows a majority that has all of the leaving voter's entries.

**Test.** `TestLearnerIsPromotedIfItsDelayIsBounded`.

**Cost.** Until the leaving voter is demoted, a commit may wait for the slow one.
