# H467: with one slow disk, the failure of a leader split the vote

**Status:** fixed. **Found by** a model tester.

**Symptom.** One follower's syncs took 500 ms, and the leader was killed during writes. The shards had no leader for 8 to 14 s, and queries stopped for 10 to 16 s.

**Cause.** The library returns a pre-vote's response with the messages that must wait for the log. The slow follower's grant for its peer therefore waited for a pending append.
Its own campaign began 150 ms later, and its grant for itself waited for the same sync. Both left together, both replicas became candidates of one term, and the election timeout had grown with the sync time.

**Fix.** A pre-vote promises nothing, so its response leaves at once. The first candidate then raises the term within a round trip, which cancels the second campaign.
In six runs, the elections took 1.1 to 2.2 s, which is the slow follower's pending append and its vote.

**Not changed.** After a split vote, both candidates still wait for three times the longest sync. A split now needs two campaigns within one round trip.

**Test.** The script "pre-vote does not wait for a sync" in `replica/replica_test.go`.
