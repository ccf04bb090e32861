# R966: a healthy node stayed unready while another new node was down

**Found by** a model tester of the fix of [H402](H402-zone-loss-during-a-move.md), which had caused it.

**How it showed.** In three zones, the metadata group was growing from three voters to five, and one new node was down. The other stayed a learner, and so failed `/readyz` for up to `--replace-after`.
After a recovery of five nodes, the third replacement thus never became ready, and the manual's procedure waits for that.

**Cause.** Four voters in three zones do not outlast the loss of each zone, so a learner waited for the second one, without a bound.

**Fix.** It waits for 10 s after the last membership change, and then votes alone. The group then depends on one zone while the fifth node is down, as in 0.6.0.

**Test.** `TestLearnerWaitsForASecondOneForABoundedTime`.
