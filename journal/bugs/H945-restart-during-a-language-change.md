# H945: a restart during a change of the language cost a full node its text index

**Found by** a model tester, in the fix of H671. No release has it.

**How it showed.** A small node had suspended the index for a new language, and had filled up with the old one. During its restart the cluster switched, and the node could not build the new index.

**Cause.** Only an upgrade of the analyzer waited for a node without a report.

**Fix.** The metadata records that a node has suspended a replacement, which then waits for every node with replicas too.

**Rejected.** If every replacement waited, one node that is down would block each change of a text field.

**Test.** `TestOnlyAnUpgradedOrSuspendedTextIndexWaitsForASilentNode`.
