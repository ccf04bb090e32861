# H941: the backup of a cluster whose change of the language waited for memory did not fit an equal cluster

**Found by** a model tester, in the fix of [H672](H672-backup-of-0-6-0-needs-larger-nodes.md). No release has it.

**How it showed.** A node accepted a language, suspended the new index for lack of memory, and filled up. The restore into an equal node stopped at 20,480 of 36,621 records.

**Cause.** The restore combined the analyzer version of the index that answered with the declared language, whose index was up to 2.2 times as large.

**Fix.** The schema and the manifest also name the language of the index that answers, while it differs. The restore loads that index, and the automatic upgrade then starts the change again.

**Tests.** `TestRestoreLoadsWithTheLanguageOfTheIndexThatAnswered` and `TestDamagedAnalyzerVersionIsDetected`.
