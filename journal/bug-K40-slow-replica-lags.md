# K40: a slow replica's index lags without limit (open)

**Found by** model testers who read the documents. A model developer tried it on three node processes with one shard.

**Symptom.** A follower received 800 kbit/s from each peer, while a client wrote about 3.4 Mbit/s for 20 s. It had 139 of 429 records 10 s later, and a lag of 29 s.
`status` showed it as `recovering`, with a warning. A count at each of the three nodes gave 429. The follower caught up 0.25 s after the limit ended.

**Cause.** Admission ignores a slow machine outside the fastest majority.

**Fix.** None is possible for every slow replica. It can meet the bound only if writes run at its rate, which may be zero, and writes must survive a failed minority.
Replacing such a node automatically would help a cluster that has a spare one, and was not built.

**Test.** `test/knownbugs/scripts/k40_slow_replica_lags_without_limit.py`, as an expected failure.
