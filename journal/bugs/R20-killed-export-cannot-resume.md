# R20: a killed export could not be resumed

**Found by** a model tester of the fixes.

**Symptom.** After a kill just before the deletion of the checkpoint, every `export --resume --overwrite` failed.

**Cause.** The partial file was already renamed or, since the fix of K37, emptied, and the checkpoint still described its bytes.

**Fix.** A complete checkpoint with an empty partial file starts a new export.

**Test.** `TestExportThatWasKilledBeforeDeletingItsCheckpointResumes`.

**Cost.** None.
