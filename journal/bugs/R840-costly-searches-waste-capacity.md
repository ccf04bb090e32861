# R840: an overload of costly searches lowered the served rate, and got cheap ones refused

**Found by** a model tester.

**How it showed.** A cluster that served 536 exact searches of 500 results a second served 175 when it was offered 1,000, and refused up to 27% of the cheap ones. Starved nodes served 39 of 700 cheap searches.

**Cause.** All queries shared one limit, queue and memory, and the Go client's retries and hedges took the rest.

**Fix.** [Classes of queries, and shedding in the client](../query-classes.md). The fix of [R991](R991-cheap-large-queries-are-refused.md) gave up part of the gain.

**Test.** `TestOverloadOfLargeSearchesWastesNoScanAndSparesTheOthers`, `TestRefusedLongScansShedOnlyTheirClass`, `TestQueriesOfAClassThatIsRefusedStayInTheClient` and `admission/shedder_test.go`.
