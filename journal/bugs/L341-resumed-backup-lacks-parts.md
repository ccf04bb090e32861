# L341: `backup --resume` succeeded without the earlier parts

A model tester found it. After the parts of a failed attempt were deleted, the resumed backup exited with 0 and could not be restored.

**Cause.** The resume trusted the checkpoint's list of parts.

**Fix.** It reads each listed part, and copies a range again if one is missing or has another digest. A finished backup empties its checkpoint before it tries to delete it,
so credentials without deletes leave nothing to resume. A resumed backup gets a new id, because two resumes of one checkpoint now may differ.

**Cost.** A resume downloads everything that it keeps. A check of the sizes alone would miss damage.

**Test.** `TestResumedBackupIsWholeWhateverHappenedToItsParts` and `TestFinishedBackupIsNotResumedAfterItsManifestIsRemoved`.
