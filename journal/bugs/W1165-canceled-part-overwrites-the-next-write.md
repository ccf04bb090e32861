# W1165: a canceled part of a combined write overwrites its caller's next write

**Status:** open. **Found by** a model tester of the fix of [W1124](W1124-paused-node-applies-timed-out-parts.md). Release 0.6.0 combines no writes.

**Symptom.** Half of 192 writers canceled a put after 400 ms, and then put a new value. A leader was paused for 0.6 s at a time.
The guarantees allow a write with an unknown outcome to apply later, but combining makes that more frequent. Each cell has the overwritten new values in one run.

| callers | combined | not combined |
|---|---|---|
| The Go client, with `context.WithCancel` | 48 of 156, 24 of 173, 38 of 173, 88 of 173, 78 of 173 | 13 of 164, 0 of 164, 0 of 173, 0 of 173 |
| HTTP through a follower, against nodes of 0.6.0 in the last column | 9 of 104, 23 of 118, 11 of 118 | 0 of 101, 0 of 101, 0 of 113 |
| The same in bursts, as in the script, on 3 cores of a busy machine | 834, 732 and 909 of 1,920 | 242, 299 and 389 of 1,920 |

With deadlines instead of cancellations, the Go client had 4 of 173.

**Cause.** `ClassifyTimeout` sees only a deadline. A canceled part shares its call with parts that go on, so the call stays open, and the resumed node applies that part.
An HTTP client's timeout only closes its connection, so the nodes' combiner has the same fault.

**An attempt, which was not kept.** A build ended the whole call as soon as one caller left. In two runs of the script each, on a busy machine, it overwrote 530 and 429 of 1,920 writes, against 612 and 519.
That is a small gain, and it gives the other callers [an unknown outcome](W960-timed-out-part-overwrites-the-next-write.md) for a neighbor's cancellation, which `TestCanceledPartEndsAlone` forbids.

**Test.** `w1165_canceled_write_overwrites_the_next_write.py` is its expected-failure script, and shows the HTTP form. It sends its puts in bursts, because Python threads in a closed loop overwrote nothing in three runs.
