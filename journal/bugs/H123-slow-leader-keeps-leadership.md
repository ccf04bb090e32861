# H123: a node that sends slowly stops a shard when it regains the leadership

**Found by** a model tester of the fix of [K35](K35-large-entry-on-a-slow-link.md).

**How it showed.** One of three nodes sent at 1 Mbit/s. A batch of 3 MB caused an election, and the node got its leadership back within 30 s.
The next batch stopped small writes for 9 to 10 s, against less than 1 s before that fix. With `tc` and 1 or 12 shards, four of six runs
had stops of 4 to 13 s, against at most 2.4 s.

**Cause.** The first election sets `waitEndTick`, which is not tied to a leader, so the followers then wait for the same slow link.
In the longest run the node was found slow after 2 s and replaced after 13 s: `handOverIfSlow` needs a successor that has caught up.

**Fix.** The fix of K35 was undone, so no code or test of it remains.
