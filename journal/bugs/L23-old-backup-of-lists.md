# L23: a backup of lists by the 0.3.0 command verified, but could not be restored

**Found by** a model tester of the operator's tools.

**How it showed.** The manifest declared a `keyword_list` field as `int64`, so every restore failed.

**Cause.** That command takes each value that is no keyword for an integer, and `Verify` checked only digests.

**Fix.** The parts of such a backup hold the lists whole, so `Verify` decodes them, corrects that one wrong type, and reports any other.
A backup of 500 records, written by the 0.3.0 binary, restored with all its lists. Nodes [refuse no command](H35-old-backup-refused.md).

**Test.** `TestVerifyComparesTheTypesOfValuesWithTheManifest` failed before the fix.

**Cost.** Verifying 500,000 records took 1.9-2.3 s instead of 0.6-0.8 s (three runs each, on a busy VM with 32 cores).
