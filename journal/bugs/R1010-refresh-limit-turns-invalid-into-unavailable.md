# R1010: the limit on refreshes turned `INVALID_ARGUMENT` into `UNAVAILABLE`

**Found by** a model tester, in the fix of B893. No release has it.

**How it showed.** With a round trip of 70 ms between nodes, 37% to 91% of 300 concurrent batches with an undeclared field got `UNAVAILABLE`.

**Cause.** Each request confirmed the schema in an exchange of its own, 16 at a time, so the queue outlasted the timeout of 1 s.

**Fix.** A waiting call takes the result of an exchange that began after it.

**Test.** `TestWaitingRefreshesShareALaterExchange`.
