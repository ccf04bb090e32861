# H109: `verify` used up the descriptors, and every node failed

**Found by** a model tester of the core.

**How it showed.** Three nodes had 256 shards and a hard limit of 1,024 descriptors. During five concurrent calls beside writes, all three
logged `the node failed`, the first with `too many open files`. On 1,024 shards, one call used up the descriptors.

**Cause.** Each call kept one file open for the snapshot of every replica.

**Fix.** A snapshot's file is open only while one of four workers writes it, or one of six reads it. With 60 clients and 512 shards, a node had at most 64 descriptors.

**Test.** `TestSnapshotHoldsADescriptorOnlyWhileItIsRead`.

**Cost.** One more `open` for each scan, and for each page of a backup. It was not measured.
