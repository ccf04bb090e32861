# R348: two simultaneous backups to one directory both failed

A model tester found it. Over half of 40 pairs left no backup.

**Cause.** Both wrote `checkpoint.json` through one temporary file.

**Fix.** Each write has its own temporary name.

**Test.** `TestSimultaneousWritesOfOneFileBothSucceed`.
