# K39: one client's calls make another's reads fail (open)

**Found by** model testers who read the documents. A model developer tried it on three nodes of 128 MiB, with each load sent to one node for 5 or 6 s.

**Symptom.** Another client sent one get or count at a time.

| load | the other client's reads |
|---|---|
| 1,000 connections: silent, idle HTTP, idle gRPC, or with an unfinished body | all succeed |
| 50 unread responses of 6 MB | all succeed |
| 250 or 2,000 concurrent gets, or 250 counts | all succeed |
| 2,000 concurrent counts | 1 of 23 counts gets `OVERLOADED` |
| 4,000 concurrent counts | 1 of 60 counts gets `OVERLOADED` |

**Cause.** All clients' reads share one budget of request memory. The error is retryable.

**Fix.** None was built. It needs a share for each client, and a node cannot tell clients apart: one may open any number of connections.

**Test.** `test/knownbugs/scripts/k39_calls_crowd_out_other_reads.py`, as an expected failure.
