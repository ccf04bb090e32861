# R6: an exact search with `group_by` got HTTP 413

**Found by** a model tester of bugs reported in other systems.

**How it showed.** Among 95,000 records of 300 sellers, page 11 of an exact grouped search was refused as too large.

**Cause.** Groups that needed more spares filled a node's reply of 32,768 candidates. The scan then resumed, which it could do only without
grouping. The coordinator therefore read every match up to the last result, also in the groups of earlier pages, and kept each key.

**Fix.** That of [W2](W2-resumed-scan.md). A divided scan keeps its grouping, so full groups are skipped unread, and
[the keys are released](R7-exact-search-ties-413.md).

**Test.** `TestGroupedPagesWithManySparesNeedBoundedMemory` fails on 0.4.0.

**Cost.** That of W2.
