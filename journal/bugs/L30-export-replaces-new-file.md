# L30: an export replaced a file that was created while it ran

**Found by** a model tester who followed up leads.

**Symptom.** An export without `--overwrite` succeeded, and another program's file was gone.

**Cause.** The destination was checked only at the start, and the final rename was unconditional.

**Fix.** Without `--overwrite` the rename is exclusive. A refusal keeps the progress, so that `--resume --overwrite` finishes. Where the file system has no exclusive rename, the check directly precedes the rename.
`link` and `unlink` lost: a crash between them would leave the partial file and the export as one file, which the next export truncates.

**Test.** `TestExportKeepsAFileThatWasCreatedMeanwhile`.

**Cost.** None.
