# W1122: the Go client replaced the caller's key of a purge or an update

**Found by** a model tester.

**How it showed.** Two calls of `CreatePurge` with the same `idempotency-key` in their metadata, and the same body, started two purges. The generated stub started one.

**Cause.** The client gave every administrative call a random key.

**Fix.** `CreatePurge` and `CreateUpdate` keep the caller's key. The other calls still get a new one: with one context for an add, a drop and the same add again, the cluster would ignore the last.

**Test.** `TestOnlyARequestForAJobKeepsTheKeyOfItsCaller`.
