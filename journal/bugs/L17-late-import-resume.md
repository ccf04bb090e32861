# L17: `import --resume` after more than 10 minutes overwrote other clients' edits

**Found by** a model review of the promises, and reproduced by a model tester of known issues.

**How it showed.** An import was killed, its records were edited, and it was resumed 830 s later. It exited with 0, and had overwritten all 16,000 to 19,000 edits.

**Cause.** The resumed run sent every row after its checkpoint again, and trusted idempotency keys that had expired. A run that was paused, or overloaded for
that long after an unknown outcome, did the same.

**Fix.** The checkpoint lists each batch, with the time, before it is sent. A run that stops waits up to 2 s for its writes, and saves the outcome of each row,
so a resume after a full cluster or an interrupt is exact at any time. No row with an unknown outcome is sent more than 10 minutes after its first attempt.
It is compared with its record instead, and counts as imported if they agree. Otherwise nothing can tell a row that was not applied from one that was
edited since, so the import stops, and `--uncertain-rows` decides. A checkpoint of 0.4.0 has no list, so the 201,000 rows after it count as unknown.

**Tests.** `TestLateResumeUndoesNoEditUnlessAsked`, `TestLateResumeFromAVersion1CheckpointUndoesNoEdit` and `TestLateResumeAfterAFullClusterSendsOnlyTheRefusedRows`.

**Cost.** Import checkpoint version 2, which is synced once for each batch instead of once a second. A late resume after a crash may need `--uncertain-rows`.
Importing 1,000,000 rows of an id and a price into three nodes on one 32-core AMD EPYC took 5.56 to 5.94 s, against 4.98 to 5.21 s in 0.4.0, in three alternating runs.
That includes the other fixes up to 843285c, such as larger saved results. On a machine with a load average near 200, 500,000 rows took 16, 16 and 54 s against 8, 14 and 15 s.
