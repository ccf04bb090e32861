# B24: gRPC calls take memory before their admission

**Found by** a model developer who checked [K42](K42-memory-without-a-budget.md).

**How it showed.** 20,000 concurrent gets on 100 connections took a full 128 MiB node to 156 MiB. With 5,000 it peaked at 126 MiB.

**Cause.** grpc-go allocates a stream, a context and a goroutine for each call before the server can refuse it. Only the limits of 256 calls
per connection and of connections bound them. The input throttle counts bytes, and these calls have few.

**Fix.** The server counts the calls whose handlers have not started. While there are 64, no connection delivers input to grpc-go, so further calls
stay in their sockets. That wait needs only CPU time, and refuses nothing. Four other attempts failed:

| attempt | result |
|---|---|
| Each admission passes the input throttle. | Blocked handlers keep their stacks: 142 MiB with 5,000 searches. |
| A connection's reader counts 16 KiB for each new call. | 142 MiB with 20,000 gets. With 5,000, connections were reset, and successes fell from 6,001 to 838. |
| `InTapHandle` refuses reads while the queue of waiters is full. | Up to 278 MiB. grpc-go does not cancel the context of a call that it aborts there, so each stays until its deadline. |
| `InTapHandle` itself waits for room. | 110 to 114 MiB, but grpc-go holds a mutex there that the connection's writer needs for each response. |

**Tests.** `TestBurstOfCallsStaysInItsSockets` has about 10,000 to 14,000 goroutines without the fix. `TestCallsWithoutAHandlerLeaveTheStartQueue`.
With 50,000 concurrent gets on a busy machine, a full node peaked at 115 to 122 MiB in four runs, against 144 before.

**Cost.** Each call takes a `context.AfterFunc` and two atomic additions. It was not measured.
On a node whose backlog of calls needs over 10 s of CPU time, a new connection can reach the timeout of its handshake.
