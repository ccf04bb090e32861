# H75: a crash of a full cluster left a ready index unavailable

**Found by** a model tester of the core.

**How it showed.** `index add` became ready, and writes filled the memory with the field's keywords. All nodes were killed before their next index checkpoint.
Queries on the field were then `UNAVAILABLE`, and `status` said that each backfill waited for 3.3 MB. After a clean stop, they succeeded.

**Cause.** The checkpoint lacked the field, so each node repeated its backfill. A backfill must leave a reserve for writes, which the field's own values had since taken.

**Fix.** A node reports a field as complete only after a checkpoint has it, so a restart replays the field's values before it admits writes.
A node that still has to backfill a ready field, because it missed the add or could not write that checkpoint, needs no reserve for it. It does so before any field that is being built.

**Tests.** `TestReadyIndexOfAFullNodeSurvivesACrash` and `TestReadyFieldIsBackfilledWithoutAReserve` fail without the fix.

**Cost.** `index add` also waits for a checkpoint, since [H101](H101-blocked-checkpoint-blocks-index-add.md) on a majority of each shard.
