# R72: a Python write behind a load balancer outlasted its timeout

**Found by** a model tester of the fix of L2, which caused it. No release has it.

**How it showed.** Behind a round-robin balancer with 8 nodes and 0.5 s per request, a first `put` with `timeout=1.5` took 4.6 s.

**Cause.** An attempt sends its request again after each reading of a new node's clock. Each of those had a whole timeout, and none checked the call's.

**Fix.** They end at the call's deadline. The client keeps its readings, so a later call needs fewer.

**Test.** `test_resends_for_new_clocks_end_at_the_timeout` fails without the fix.

**Cost.** Such a call fails with a retryable error, where it succeeded late.
