# A slow commit shortened the 10 minutes of a saved result

**Found by** a model tester, from reading.

**How it showed.** In a test with a 2 s delay of one commit, the shard's clock had advanced by those 2 s at the acknowledgement. Results last 11 minutes
of that clock, so after a commit of over a minute, a retry within 10 minutes of the acknowledgement would apply again.

**Cause.** A result ages from the time in its entry's header, which is taken before the commit.

**Fix.** While an entry is in flight, `entryClock` counts at most 1 s between two proposals. At most three entries are in flight, so a result
is at most 3 s old at its acknowledgement.

**Tests.** `TestShardClockOmitsASlowCommit` and `TestSlowCommitDoesNotAgeSavedResults`.

**Cost.** Results stay on disk longer by the time that commits take beyond 1 s.
