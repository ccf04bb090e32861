# H125: a paused leader is not replaced while its socket buffers drain

**Found by** a model tester of the fix of [K35](K35-large-entry-on-a-slow-link.md).

**How it showed.** All peer links had 2 Mbit/s, and a slow frame had caused an election. The leader was paused during a later batch. Small writes
resumed after 5 s with proxies, and after 8 to 15 s with `tc`, against at most 1.8 s before that fix. One run with a kill showed no delay.
Since the fix of [H123](H123-slow-leader-keeps-leadership.md), it needs another leader than the one that lost the election. Writes then resumed after 9 to 10 s with proxies.

**Cause.** `handleFrameProgressed` takes arriving bytes for a running leader, but the kernel continues to send them during a pause.

**Fix.** The fix of K35 was undone, so no code or test of it remains.
