# R9: `group_by` got HTTP 413 during an upgrade from 0.3.0

**Found by** a model tester of the reports.

**Symptom.** With one of six nodes upgraded, a grouped search of 200,000 records failed if its page could not fill.

**Cause.** A node of 0.3.0 limits no group, so the coordinator read every match, and kept the key of each.

**Fix.** That of W2: a long scan is divided by key range, and the keys of a finished range are released.

**Test.** `TestGroupedSearchOfOutdatedNodesNeedsBoundedMemory`, which gets the same error without `releaseSeenKeys`.

**Cost.** Until the upgrade ends, such a search still reads every match.
