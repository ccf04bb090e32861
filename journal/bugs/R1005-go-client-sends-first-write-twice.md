# R1005: the Go client sends its first write twice despite `DisableRetries`

**Status:** open. It was a known issue without a test. **Reproduced by** a model developer.

**How it showed.** A proxy saw the first put twice, and the second once.

**Cause.** The first attempt reads the node's clock, which [bounds the age](L2-late-writes.md) of later attempts. It has no effect.

**Why it is open.** [No safe fix was found](../client-limits-from-key-retention.md).

**Test.** `r1005_go_client_sends_first_write_twice.py`.
