# R77: on slow disks, a read of a running purge is refused

**Found by** a model tester of the fix of R67.

**How it showed.** Each sync of three nodes took 1.2 s. Of about 77 reads of a new purge, 2 got `UNAVAILABLE`, in each of 2 runs.
None did before the fix of [R67](R67-cancel-times-out-at-isolated-endpoint.md), or with syncs of 100 ms.

**Cause.** That fix lowered the timeout of `GetJob` to 3 s. During a change of the metadata, the read waits for up to four syncs.

**Fix.** Only `CancelJob` uses the 3 s. A read has its 10 s again, because clients hedge it.

**Test.** `TestGetJobWaitsForSlowDisks` failed without the fix.

**Cost.** A node that is cut off refuses a plain HTTP read of a purge after 10 s, as it did before R67.
