# R1081: `verify` took 15 s to report a full disk

**Found by** a model tester, whose requests timed out after 10 s on an ext4 that root had filled.

**How it showed.** `POST /v1/verify` failed after 15.1 to 15.2 s, with the right cause: no room for a snapshot, or no space for the leader's Raft log.

**Cause.** Every failure was retried for five retry timeouts, which is the time that a replica needs to finish moving.

**Fix.** Those two failures are retried for one retry timeout of 3 s, like a write. The first then came after 3.0 s.

**Test.** `TestVerifyReportsAFullDiskAfterTheRetryTimeout`.

**Limit.** The code is still `UNAVAILABLE`, so the clients and the command line retry the call.
