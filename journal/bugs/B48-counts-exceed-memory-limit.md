# B48: concurrent counts took a full node with many shards above its memory limit

**Found by** a model tester of the fix of [B23](B23-index-query-goroutines.md).

**How it showed.** A nearly full 128 MiB node with 128 shards received 20,000 concurrent gRPC counts on 200 connections, while a peer was paused.
It peaked at 125 to 135 MiB. 300 feed calls without a cursor also reached 135 MiB.

**Causes.**

1. The queue of unstarted calls from [B24](B24-grpc-calls-before-admission.md) had no firm bound. A connection checked it once for each buffer of 8 KiB, which holds about 60 calls.
   A reader that had passed the check could then stop for the collector, or for the rest of its handshake, so all 200 passed before the queue grew.
   One profile had 7,273 unstarted calls for a limit of 64.
2. A refused call leaves about 4 KiB of garbage, and the input throttle counted only its 140 bytes. The heap grew by up to 15 MB during one collection.
3. A feed call held eight probes and a position for each shard without a reservation.

**Fix.** The connection now owns the read buffer, and checks the queue before each frame. Each gRPC call and HTTP request counts as 4 KiB of input.
The throttle skips a collection if the runtime has not grown since its last one, unless the node is within its margin of the limit.
A feed call reserves 192 bytes for each shard and 16 KiB for each probe, and runs fewer probes ahead when memory is short.

Peak MiB under the floods of the test below, with 128 shards. The client and three nodes shared four cores of a busy AMD EPYC VM. Each figure is one run. All have the reservations of the feed, and none skips a collection.

| change | Count | Status | GetRoutes | ReadChanges |
|---|---|---|---|---|
| Calls count as input | 165, 173 | 136 | 145, 209 | 180 |
| The check before each frame | 110 | 116 | 127 | 117 |
| Both | 110, 108 | 106, 112 | 105, 108 | 107, 111 |

The first row made the bug far worse, which revealed the first cause: the throttled calls waited with their stacks, and the queue should have stopped their connections.

**Earlier attempts.** Counting calls at the reader gave 111 to 114 MiB. A second wait of the reader for a collection gave 122 to 136 MiB, and both together left a connection without a response for 60 s.
The wrong guess was that garbage alone explained the peak.

**Tests.** `TestFullStartQueueWithholdsBufferedFrames` and `TestFeedCallsReserveMemoryForTheirProbes`. In the long tier, `TestFloodOfAnyRequestStaysWithinTheMemoryLimit`
floods a full node with each method of the service but `Recover` and `Fork`, and with four HTTP routes.
With 128 shards, its 37 methods peaked at 100 to 118 MiB. With 1,024 shards it found [further causes](B893-floods-on-many-shards.md).

**Cost.** Counting the calls lowered the responses of a flooded node by 17 to 59%. Most of those were refusals. Feed calls can get `OVERLOADED` while many wait for a silent replica.
[The entry on replicas](../replica-memory.md#cost) has the cost under ordinary load.
