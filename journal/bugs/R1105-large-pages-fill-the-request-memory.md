# R1105: an overload of large pages was never throttled

**Found by** a model tester of the fix of [R991](R991-cheap-large-queries-are-refused.md). Release 0.6.0 has the symptom too.

**Symptom.** With 150 callers of pages of 1,000 records, a 128 MiB node served 4 to 7 pages in 10 s, and refused a third of the cheap requests.

**Cause.** Only a refusal by a replica's scan queue started the throttle. These queries failed later, for the coordinator's request memory.

**Fix.** That refusal starts it too. In one run, the node then served 120 pages, and all 216 cheap requests.

**Test.** `TestLargeQueryThatIsRefusedForMemoryStartsTheThrottle`.
