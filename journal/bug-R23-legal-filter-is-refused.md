# R23: a legal filter gets HTTP 413 on a small node (open)

**Found by** a model tester of the fixes of memory use.

**Symptom.** A 128 MiB node refused a filter of 15.6 MB when empty, and one of 7.8 MB with 90,000 records.

**Cause.** Since the fix of B12, a node charges the copies that it makes of a filter.

**Fix.** None. Accepting such a filter needs fewer copies. Undoing the charge would exceed the memory limit, which is worse.

**Test.** `test/knownbugs/scripts/r23_legal_filter_is_refused.py`, as an expected failure.

**Cost.** This is a cost of the fix of B12.
