# W960: a write that had timed out in a combined call overwrote its caller's next write

**Found by** a model tester by reading, and reproduced by the author of the fix. No release had the bug.

**How it showed.** One Go client had 192 writers, half of them with a deadline of 400 ms. After a timeout, a writer put a new value. Each of three nodes was paused for 2.5 s and then killed, in turn.
The old value replaced the acknowledged new one after 241 of 500, 183 of 616 and 164 of 598 timeouts. In alternating runs with the fix, it did so after none of 595, 602 and 480.
The guarantees allow a write with an unknown outcome to apply later, but a client of 0.6.0 starts no attempt after the deadline.

**Cause.** The hedges of a [combined call](../combined-writes.md) carried all of its parts for as long as any caller waited. Such a call also has no deadline, so its node kept retrying every part.

**Fix.** A combined call is no longer hedged. Each part hedges by itself under its caller's context, like a write that was sent alone.
Each part also has its `timeout_ms`, after which the node starts no attempt of it.

Ending the whole call when one caller leaves was rejected: the others would get an unknown outcome, which also hides a later version conflict.

**What remains.** A caller that cancels before its deadline cannot withdraw its part from a node, which may retry it for up to 3 s while a shard has no leader.
A paused node that resumes may also apply the requests in its sockets, combined or not. That overwrote up to 57 of 517 with the fix, and 110 of 480 without combining.

**Cost.** While a leader is silent, the hedges are one call for each write, as in 0.6.0.

**Tests.** `TestEachPartIsHedgedAlone` and `TestPartIsNotRetriedAfterItsTimeout`.
