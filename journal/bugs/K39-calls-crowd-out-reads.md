# K39: one client's calls make another's reads fail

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

**Fix.** A gRPC read is secondary if its connection has another in progress. Such reads stop 1/32 of the budget below the others' ceiling, and have
their own queue of waiters. The memory of an index query's peer calls follows the same rule, and now waits up to 200 ms like the rest of a request.

A client that opens a connection for each call sends the same bytes as that many clients, so that is plain overload.

**Test.** `TestConcurrentReadsOfOneConnectionLeaveRoomForOthers` fails without the fix. During 10,000 concurrent counts on 40 connections,
5 of 48 single counts were refused in three runs before the fix, and 0 of 123 in three alternating runs after it.

**Cost.** Concurrent index queries of one connection get 27/32 of the budget, where their peer calls could fill it. Throughput was not measured.
