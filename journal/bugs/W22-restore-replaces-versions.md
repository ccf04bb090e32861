# W22: a restore that failed before its first record replaced every version when repeated

**Found by** a model tester of the fixes to backup and restore, before any release.

**How it showed.** A backup's directory was briefly unavailable. The repeated restore gave all 500 records of a new cluster the version 16,777,717.

**Cause.** Since the fix of H6, a failed command aborts its empty restore, which raises the shards' versions to seal them.
The next restore took that version for one that a client had seen.

**Fix.** An abort that deletes nothing records the versions that it skipped. A restore ignores them, unless a write has followed.

**Test.** `TestAbortsWithoutRecordsDoNotRaiseRestoredVersions` failed before the fix.

**Cost.** The field `skipped_versions` in metadata state version 3.
