# W1124: a leader that resumed after a short pause applied timed-out parts of combined writes

**Found by** a model tester of the fix of [W960](W960-timed-out-part-overwrites-the-next-write.md). No release combines writes.

**Symptom.** Half of one client's 192 writers had a deadline of 400 ms, and put a new value after a timeout. With pauses of 0.6 s, the old value replaced the new one after 49 to 110 of 138 timeouts.
The guarantees allow that for an unknown outcome, but without combining it happened after none.

**Cause.** The cancellation of a single call follows it in the socket, so the node drops it. A combined call stays open for its other parts, and a part's `timeout_ms` starts again when the node reads it.

**Fix.** Writes share a call only if their timeouts are within 9% of each other. The call is then canceled nearly when each part's own would have been. In three runs, none of 138 to 173 values was replaced.
The nodes combine their calls to a leader by the same rule. An HTTP request has no deadline, so a node can still combine those whose callers give up at different times.

Counting `timeout_ms` from the call's start on the node's clock was rejected. That start errs by 4% of the age of the client's reading, which can be minutes.

**Cost.** A client whose writes have many different timeouts combines fewer, and at worst none, as in 0.6.0.

**Test.** `TestWritesWithDifferentTimeoutsHaveTheirOwnQueues`.
