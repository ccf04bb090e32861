# CON-7: a diverged replica answers until the next comparison of digests

**Status:** open. **Found by** a model tester, in the manual of 0.6.0.

**How it showed.** A proxy changed one byte of a write on its way to a follower, on peer connections without TLS. The follower returned the altered record for 0.33 to 0.62 s in five runs.

**Cause.** A read barrier proves that a replica has every entry, and says nothing about its content. Digests are compared once a second.

## Digests on the read barrier

A replica may answer only once another voter has the same digest at the state that it reads. A barrier's responses could carry digests for a few bytes.
But they report what a voter has stored, and a digest exists only for what it has applied.

A temporary build added the applied index to those responses. It counted the barriers in which some voter of the first majority had applied as much as the reader needed, which any such check requires.
Three nodes on three shared and busy cores, 1 ms apart, took `churn`, 400 key reads and 50 queries a second for 12 s, open-loop, in one run each.

| changes a second | batch size | barriers | with such a voter |
|---|---|---|---|
| 200 | 1 | 7,000 | 61% |
| 1,000 | 10 | 6,500 | 45% |
| 1,000 | 1 | 7,000 | 35% |

So 39 to 65% of the barriers would need a second round trip, after another node's apply. Idle cores would lower that share. Even the others could not compare yet, for two reasons:

- Replicas commit in batches of different lengths, so under load they have digests in common only at every 64th entry. Each read would have to wait for one, or each entry would need a commit.
- A read sees the store as it is after the barrier, and a key read also uses entries that are not applied yet. Neither has a digest that a peer has sent.

A read would also depend on a second replica's apply, so one slow node beside a failed one would stop the shard's reads.

Comparing whatever digests a barrier happens to bring costs no wait. It only shortens the interval, to 64 entries on a busy shard, and changes the message that every read depends on. It was not built.
[No check among the nodes](../remaining-defaults.md#con-7-a-replica-that-diverges-answers-until-the-next-comparison) covers a fault after the comparison.

**Test.** `c7_diverged_replica_answers_until_the_comparison.py`.
