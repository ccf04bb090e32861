# H125: a paused leader is not replaced while its socket buffers drain (open)

**Found by** a model tester of the fix of [K35](bug-K35-large-entry-on-a-slow-link.md).

**How it showed.** All peer links had 2 Mbit/s, and a slow frame had caused an election. The leader was paused during a later batch. Small writes
resumed after 5 s with proxies, and after 8 to 15 s with `tc`, against at most 1.8 s before that fix. One run with a kill showed no delay.

**Cause.** `handleFrameProgressed` takes arriving bytes for a running leader, but the kernel continues to send them during a pause.

**Test.** `h125_paused_leader_counts_as_running.py`, as an expected failure.
