# H134: a slow link stops writes after another node's link has recovered

**Found by** a model tester of the fix of [H123](H123-slow-leader-keeps-leadership.md).

**How it showed.** Under batches of 3 MB, one node sent at 1 Mbit/s for a few seconds, and recovered. Then its successor sent at that rate.
In about half of the trials with `tc`, small writes stopped for 7 to 27 s, although two nodes were healthy. Before the fix of
[K35](K35-large-entry-on-a-slow-link.md), or without the first fault, they stopped for at most 2 s.

**Cause.** From reading the code: the first election sets `waitEndTick`, and `slowLeader` exempts only the first node. So the followers wait for the
successor's frames. It cannot hand over either, because no follower has caught up.

**Fix.** The fix of K35 was undone, so no code or test of it remains.
