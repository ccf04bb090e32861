# R11: one oversized operation failed other callers' operations in a `Batcher`

**Found by** a model tester of clients.

**How it showed.** One submission with a payload of 1 to 4 MiB made 213 to 327 of 2,000 valid puts fail with `INVALID_ARGUMENT`.

**Cause.** The Go client held back operations above 4 MiB, but a node fails the whole request for one above 1 MiB.

**Fix.** Both use one constant.

**Test.** `TestOperationAboveTheNodesLimitIsNotSent`.

**Cost.** None.
