# L63: `import --resume` with another `--mode` started a pipe over, and undid edits

**Found by** a model tester of the fixes to search and import.

**How it showed.** A producer failed, and another client edited an imported record. The resumed run had `--mode replace`, wrote every row again, and exited with 0.

**Cause.** The checkpoint recognized its input by the decoded first row, which depends on the flags and the schema.

**Fix.** It also stores a digest of the text up to that row, or for Parquet of the stream or the size and modification time of the file. A run that imported nothing may still start over.

**Test.** `TestOtherFlagsDoNotRestartAFinishedStream` fails without the fix.

**Cost.** One more optional member in the checkpoint.
