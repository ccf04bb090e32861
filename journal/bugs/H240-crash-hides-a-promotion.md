# H240: a crash just after a promotion leaves a shard without a leader

**Found by** one failure of `TestLostNodesStopOnMeetingASuccessor`.

**How it showed.** All three nodes were killed 40 ms after they had applied the promotion of a learner. Two restarted, and elected no leader for 60 s.
To both, the voters were still one of them and the absent node.

**Cause.** The commit index was stored only with later entries, or after two idle ticks, and a state machine flushes later still. So a restart undid a change that `status` had reported.
Reading the code showed a second cause. If only the promoted replica knew of the commit, and the other had the longer log, neither could win.
The voter ignored the commit hint in the learner's pre-vote, since it expected the same hint in answer to its own, which it never sends to a learner.

**Fix.** A replica applies a membership change only once its log has stored a commit index that covers it. That costs one more sync for each change.
A voter reads the hint of a sender that it takes for no voter.

**What remains.** If the leader fails for good before any other replica has learned of the commit, the former voters count, as they would have a moment earlier.

**Tests.** `TestAppliedPromotionSurvivesACrashOfAllReplicas` and `TestElectionSucceedsAfterAVoterMissesAPromotion` both failed before the fix.
