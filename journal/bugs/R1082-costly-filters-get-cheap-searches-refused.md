# R1082: an overload of costly filters gets cheap searches refused (open)

**Found by** the model developer of the [query classes](../query-classes.md#left), and measured later.

**How it shows.** Three nodes of one core each, on a busy AMD EPYC VM, were offered 100 cheap searches a second over HTTP, and 1,500 with a filter of 16 alternatives. Each alternative had two ranges that match half of 60,000 records, and none together.
They refused 90% of the filtered searches, and 625 of 700 cheap ones. With 15 filtered searches a second, they refused none.

**Cause.** The class of a query ignores its filter, so both kinds share one shedder and the replicas' scan queues.

**Attempt.** With every filtered search in the large class, one run refused 92 of 700 cheap searches, and served as many costly ones. That was not adopted. It does not end the refusals,
and most real searches have a cheap filter, so the throttle of that class would limit them as in [R991](R991-cheap-large-queries-are-refused.md).
The filter's shape does not show its cost either: two other filters of 16 alternatives were served at the full rate, with medians of 1 and 3 ms.
A fix needs the planner's estimate, which only the replicas have.

**Test.** `r1082_costly_filters_get_cheap_searches_refused.py` is an expected failure.
