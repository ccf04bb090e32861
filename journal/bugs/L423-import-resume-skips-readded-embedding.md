# L423: `import --resume` skipped the rows of an embedding that was added again

A model tester found it. The import exited with 0, and the records of its first run lacked the embedding.

**Cause.** The checkpoint knew an embedding only by its name.

**Fix.** It holds the serial numbers and the cluster's id. A restored or recovered cluster, which has the sampled ids without the imported changes, is refused too. See [the design](../whole-schema-for-tools.md).

**Test.** `TestWhatACommandReportsAsDoneIsWhole` and `TestImportIsNotResumedInARestoredCluster`.
