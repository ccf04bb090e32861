# L23: a backup of lists by the 0.3.0 command verified, but could not be restored

**Found by** a model tester of the operator's tools.

**How it showed.** The manifest declared a `keyword_list` field as `int64`, so every restore failed.

**Cause.** That command takes each value that is no keyword for an integer. Nodes sent lists to any caller, and `Verify` checked only digests.

**Fix.** A cluster with a list refuses a gRPC `ReadBackup` without `supports_lists`. The parts of existing backups hold the lists whole, so
`Verify` decodes them, corrects that one wrong type, and reports any other. Such a backup of 500 records, written by the 0.3.0 binary, restored with all its lists.

**Test.** `TestBackupOfListsRefusesACallerThatMayNotKnowThem` and `TestVerifyComparesTheTypesOfValuesWithTheManifest` failed before the fix.

**Cost.** A node cannot tell the 0.4.0 command from that of 0.3.0, so a cluster with a list refuses both. Verifying 500,000 records took
1.9-2.3 s instead of 0.6-0.8 s (three runs each, on a busy VM with 32 cores).
