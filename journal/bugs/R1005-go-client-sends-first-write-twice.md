# R1005: the Go client sends its first write twice despite `DisableRetries`

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** A proxy saw the first put twice, and the second once.

**Cause.** The first attempt reads the node's clock, which [bounds the age](L2-late-writes.md) of later attempts. It has no effect.

**Why it is open.** [No safe fix was found](../client-limits-from-key-retention.md). Release 0.6.0 does the same.
A node must refuse a write without a recent time of its own process, and a client cannot know which process will receive its request. So some first attempt is always refused, and the client must repeat it or report a failure without a fault.

**Attempt.** A client without a reading for an endpoint first sent `GetRoutes` with `Lagbound-Call-Start`, whose refusal has the node's time. That took 7 lines, and the script passed.
A proxy then counted the attempts of three puts, with a restart of the node before the third:

| client | first put | second put | after the restart |
|---|---|---|---|
| unchanged | 2 | 1 | not measured |
| prototype, with this release or 0.6.0 as the node | 1 | 1 | **2** |

It was not kept. It makes as many calls as before, and passes the script while the bug remains after each restart. A reading for each new connection would cover that, but not a balancer that selects a node for each call.

**Test.** `r1005_go_client_sends_first_write_twice.py`.
