# R840: an overload of costly searches lowered the served rate, and got cheap ones refused

**Found by** a model tester.

**How it showed.** A cluster that served 536 exact searches of 500 results a second served 175 when it was offered 1,000, and refused up to 27% of the cheap ones. Starved nodes served 39 of 700 cheap searches.

**Cause.** All queries shared one limit, queue and memory, and the Go client's retries and hedges took the rest.

**Fix.** [Classes of queries, and shedding in the client](../query-classes.md). The fix of [R991](R991-cheap-large-queries-are-refused.md) gave up part of the gain.

**Test.** `TestOverloadOfLargeSearchesWastesNoScanAndSparesTheOthers`, `TestRefusedLongScansShedOnlyTheirClass`, `TestQueriesOfAClassThatIsRefusedStayInTheClient` and `admission/shedder_test.go`.

**What remains.** The overload saturates the replicas again whenever the throttle ends. `r840_costly_searches_get_cheap_ones_refused.py` shows that.
It offers 1,500 exact searches and 100 cheap ones a second over HTTP, to three nodes of one core each on a busy AMD EPYC VM. Each row is the last 7 s of one run.

| the throttle lasts | exact searches served | cheap ones refused, of 700 |
|---|---|---|
| 5 s | 1,322 | 9 |
| 60 s, which is the whole run | 1,725 | 0 |

The longer throttle was not adopted. It only makes the fault rarer, and one refusal would bring back [R991](R991-cheap-large-queries-are-refused.md) for a minute.
A fix needs the cost of a query, which the replicas do not report.
