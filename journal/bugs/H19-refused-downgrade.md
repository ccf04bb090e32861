# H19: a refused start of an earlier release changed the directory

**Found by** a model tester of the operator's tools.

**Symptom.** After 0.3.0 had refused a directory, 0.4.0 took it for a copy, and an intact majority did not serve.

**Cause.** An earlier release met its first unknown format only after it had written to `raft/`. Version 2 of the Raft segment (L19) stopped 0.3.0 from adding
a segment, but 0.4.0 still added an origin anchor.

**Fix.** `identity` has version 2, which a node writes before it changes any other part of the data. Every earlier release reads that file first.

**Test.** `TestLoadedIdentityIsRefusedByEarlierReleases`.

**Cost.** A format version, and one more synced file at the first start.
