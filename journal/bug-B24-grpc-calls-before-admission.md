# B24: gRPC calls take memory before their admission (open)

**Found by** a model developer who checked [K42](bug-K42-memory-without-a-budget.md).

**How it showed.** 20,000 concurrent gets on 100 connections took a full 128 MiB node to 156 MiB. With 5,000 it peaked at 126 MiB.

**Cause.** grpc-go allocates a stream, a context and a goroutine for each call before the server can refuse it. Only the limits of 256 calls
per connection and of connections bound them. The input throttle counts bytes, and these calls have few.

**Fix.** None. Three attempts failed:

| attempt | result |
|---|---|
| Each admission passes the input throttle. | Blocked handlers keep their stacks: 142 MiB with 5,000 searches. |
| A connection's reader counts 16 KiB for each new call. | 142 MiB with 20,000 gets. With 5,000, connections were reset, and successes fell from 6,001 to 838. |
| `InTapHandle` refuses reads while the queue of waiters is full. | Up to 278 MiB. grpc-go does not cancel the context of a call that it aborts there, so each stays until its deadline. |

A limit of calls per connection that depends on `--memory-limit` was not tried. It would lower a documented limit.

**Test.** `test/knownbugs/scripts/b24_grpc_calls_exceed_memory_limit.py`, as an expected failure. It peaked at 136 to 144 MiB in four runs, and its control at 99.
