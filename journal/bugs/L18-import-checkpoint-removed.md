# L18: `import --resume` after a failure at the end applied every row again

**Found by** a model tester who followed up leads.

**How it showed.** SIGPIPE ended an import at its summary. The repeat with `--resume` applied all 40,000 rows again, which undid a patch and a delete.
Separately, parallel imports of `<(...)` failed, because all had the checkpoint of `/dev/fd/63`.

**Cause.** The checkpoint was removed before the command had succeeded. Its default path took a pipe's name for an identity, and it had no lock.

**Fix.** The final checkpoint is marked complete, and is removed only after the summary, if no row was rejected. A complete checkpoint of another input starts
a new import, so a script can still always pass `--resume`. A pipe has no default checkpoint, and a checkpoint is locked while it is in use.

**Tests.** `TestResumeAfterAFailureAtTheEndRepeatsNoRow` and `TestTwoImportsCannotShareACheckpoint`.

**Cost.** `--resume` with a pipe needs `--checkpoint`. An import with rejected rows leaves its checkpoint.
