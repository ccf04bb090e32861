# R71: writes of repeated long keywords were refused although the index kept up

**Found by** a model developer, as the remainder of [R43](R43-long-keywords-keep-initial-rate.md).

**How it showed.** After 500 records with new keywords, four closed-loop clients put batches of 30 records with the same 64 keywords of 250 bytes.
47% and 51% of the operations got `OVERLOADED`. A lone batch of 990 embeddings of 4,096 dimensions on a new cluster had 864 refused.
An open-loop load at about the closed-loop rate had at most 1% refused, so the first report overstated the loss of capacity.

**Cause.** A work window is sized for the costliest work of its kind, and is released only by a report. Cheaper work filled it between two reports,
and the leader refused the next command at once, and with it the rest of its request.

**Fix.** If only the work windows are full, a foreground write waits for up to 500 ms, and is decided again after each report. At most one window of work waits.
The case had no refusal in two runs, at 1,709 and 1,116 records a second against 1,489 and 913, and the lone batch was accepted whole. All runs were on an overloaded machine.

**What failed.** A lower charge for repeated keywords would break the lag bound. Among 100,000 keywords with a common prefix,
a record with one of 64 repeated keywords took 31 µs of CPU time, and one with a new keyword 30 µs. In an empty index they took 13 and 23 µs.
So purges of such records remain slower: 818 and 1,718 records a second, against 1,076 and 2,536 in 0.4.0.

**Tests.** `TestOneWindowOfWorkWaitsForTheNextReport` and `TestOnlyForegroundWritesWithinTheWeightWindowWaitForWork` fail without the fix.

**Cost.** In an overload, a write may wait for 500 ms before its refusal. Together with the fix of [B36](B36-costly-embeddings-exceed-lag-bound.md),
the write p99 of closed-loop `churn` with 64 dimensions rose from 108-137 ms to 175-201 ms.
