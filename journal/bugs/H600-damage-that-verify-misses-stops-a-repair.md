# H600: damage that `verify` did not read stopped a later repair

**Found by** a model tester, on release 0.6.0.

**How it showed.** `verify` passed with damaged change chunks on one node. During the next disk replacement, that node read them for a snapshot and set its data aside, which lost the majority.

**Cause.** `verify` read only live records and saved results. A snapshot also reads the changes, and the cleaner reads garbage.

**Fix.** `verify` reads the retained changes with their blobs, and checks every frame of the data log. [R978](R978-verify-misses-the-raft-log.md) added the Raft log.
The suspicion that `verify` does not compare delete markers was wrong: `TestChecksumComparesDeleteMarkers` shows that it does.

**Test.** `TestVerifySegmentsFindsDamageOutsideLiveRecords`.

**Cost.** `verify` reads the data log a second time, in order. That was not measured.
