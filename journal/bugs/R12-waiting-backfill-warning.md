# R12: a node that missed `index add` waited without a warning

**Found by** a model tester of the operator's tools.

**Symptom.** A node with less memory was down during `index add`. On its return `verify` stayed unavailable, and nothing named memory as the cause.

**Cause.** `status` asked the nodes about their backfills only while the schema had a field being built.

**Fix.** Each node's report carries the reason for which its backfill waits. `status` warns of it, and the error of `verify` includes it.

**Test.** `TestNodeThatMissedAnAddWarnsOfItsWaitingBackfill`.

**Cost.** One more field in the peer message `NodeReport`. It only feeds the warning.
