# H1: a leader's failure during a move left the shard without a leader

**Found by** a model tester of library contracts.

**Symptom.** Three of four nodes were healthy, and no leader was elected until the fourth returned.

**Cause.** etcd raft applies a membership change when a replica learns of its commit. The leaving replica knew that it was a
learner, so it did not campaign. It had the longest log, so it rejected the others, which still needed its vote.

**Fix.** Pre-votes and their rejections name the sender's last applied entry. A recipient without a leader that has the entry
commits it. The same mistake had two more forms, which this also fixes: a learner that alone missed the commit of its promotion,
and a leader that lost power during a move with `--replicas 1`.

**Tests.** Three scripted schedules in `internal/replication/replica/membership_test.go`, none of which elected a leader before
the fix. The simulation has the operation `failLeaderDuringMove`, and the revert `commit-hint`.

**Cost.** Two unused fields of those messages, which earlier releases ignore.
