# K13: `recover` refused survivors that had missed a split

**Found by** a model tester of the documents, which stated it. [The other part of K13](K13-lost-majority-returns-alone.md) is open.

**How it showed.** One node was down during a split, a fourth stored it in its metadata, and the other two were lost. `recover` answered
`a split of shard 1 was lost`, although the survivor held the records of both halves.

**Cause.** It required a surviving replica with the metadata's range for every shard.

**Fix.** It recovers the parent with its whole range, and then repeats each missed split with the child's ID from the metadata. The children inherit the
gaps in the versions and the change log. An interrupted command resumes from the ranges. That exposed [H90](H90-routes-keep-a-lost-term.md).

Release 0.5.0 still refused in three cases:

- A replica of a descendant survives too, so two shards would own its keys until the split. Naming its node as lost gives it up.
- The parent's survivor runs 0.4.0, which would destroy a new child that the metadata places elsewhere.
- The missed split is one of a child that the survivor has yet to create from its log.

Release 0.6.0 [plans by key range](../recovery-by-key-range.md) instead, and runs beside no node of 0.4.0.

**Tests.** `TestRecoveryRepeatsASplitThatTheSurvivorMissed` failed before the fix.
In three runs on processes, a survivor had missed three splits and its own removal. All 3,000 records returned, new versions exceeded the lost ones, and `verify` passed.
