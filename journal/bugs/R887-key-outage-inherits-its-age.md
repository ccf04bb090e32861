# R887: key reads did not wait for an election during an outage of the index

**Found by** a model that read the fix of H461. No release had the bug, and it was not shown on node processes.

**How it showed.** If a shard's index had been unavailable for 3 s and the shard then lost its leader, only 4 key reads on a node waited for the election, instead of 64. The others got `UNAVAILABLE` at once.

**Cause.** An outage had one start time for index queries and key reads.

**Fix.** It has one for each.

**Test.** `TestKeyReadsWaitForAnElectionDuringAnOutageOfTheIndex`.
