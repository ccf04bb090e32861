# R1060: a node refused a lower limit for keys that it had deleted

**Found by** a model developer, from a suspicion in [R44](R44-restart-with-low-limit-is-refused.md).

**How it showed.** A 2 GiB node got 3,000,000 records, and 2,000,000 of them were deleted. With 128 MiB it then exited: "the store has about 2498817 records, and --memory-limit leaves room for the keys of 2437939".

**Cause.** A start loads the directory's checkpoint before it replays the deletes, so it checks the size of that file. Only the growth of the log made a checkpoint due, and deletes add little to it.

**Fix.** A checkpoint of over 2,000,000 entries is also due once the directory has lost an eighth of them, unless the disk is full. The first check allows for that eighth.
A loaded entry takes 17 bytes instead of the planned 20, so that needs no more memory. The check after the replay is exact.

**Tests.** `TestCheckpointShrinksAfterManyDeletes` and `TestRecordLimitAllowsForDeletesSinceTheCheckpoint`. The node above now starts with 2,300,000 and with 1,000,000 records.

**Cost.** While a store of over 2,000,000 records shrinks, its checkpoints write up to 112 bytes for each delete, by calculation. A purge of 8% causes none.
A node that stops before that checkpoint is complete needs one more start with its earlier limit.
