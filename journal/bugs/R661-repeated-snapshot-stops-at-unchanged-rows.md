# R661: the repeat of a snapshot with source versions stopped before its new rows

**Found by** a model tester. No release has it.

**How it showed.** A file of 8,000 rows without embeddings was imported with `--mode replace --clear-embeddings`, and another program added the embeddings.
The next import of the file, with one more row, rejected 2,000 unchanged rows, stopped at `--max-errors`, and never wrote the new row. Release 0.6.0 skipped them and exited with 0.

**Cause.** [The check for edited exports](../import-defaults.md) took the added embedding for an edit, and its rejections counted as invalid rows.

**Fix.** The check ignores an embedding of which the row has no value. Other differences, such as those that an update job leaves, still reject the row, but do not stop the import.

**Test.** `TestRepeatedSnapshotContinuesAfterWritesOfOtherPrograms`.

**Cost.** A row whose only edit removes an embedding is counted as skipped, as in 0.6.0.
