# R1005: the Go client sends its first write twice despite `DisableRetries`

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** A proxy saw the first put twice, and the second once.

**Cause.** The first attempt reads the node's clock, which [bounds the age](L2-late-writes.md) of later attempts. It has no effect.

**Why it is open.** [No safe fix was found](../client-limits-from-key-retention.md). Release 0.6.0 does the same.
A node must refuse a write without a recent time of its own process, and a client cannot know which process will receive its request. So some first attempt is always refused, and the client must repeat it or report a failure without a fault.

**Test.** `r1005_go_client_sends_first_write_twice.py`.
