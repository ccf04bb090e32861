# R1030: with five replicas, a slow leader and a failed follower hold up queries

**Status:** open. **Found by** the model developer of [quorum reads](../quorum-reads.md#what-is-left).

**How it showed.** Five nodes, 20 ms apart, took 200 writes a second. During pauses of the leader of 300 ms, the median `strong` query took 269 ms with a follower down, and 28 ms without (one run each, on three shared cores).
A `bounded` query without an order took 28 ms even then.

**Cause.** Such a query needs the fate of the entries in flight. Without the leader, the followers commit only what all four have stored.

**Attempt.** Any three followers committed an entry, except in a joint configuration. A read with the leader's bound then used the second lowest bound of the followers, instead of the lowest.
The seeded models in `quorum_model_test.go` passed their 40 seeds. Five nodes shared three cores of an AMD EPYC with other work, for three runs of each build.

| fault | unchanged | attempt |
|---|---|---|
| A paused leader, and a follower down (the script): median query in ms | 273, 273, 273 | 25, 25, 25 |
| One follower's disk is full, and two others stop during a write: `strong` queries that succeed in 3 s | 12 of 12 | **0 of 12** |

In the second case one follower has an entry that cannot commit. A reader cannot rule out that the two silent followers have committed it with that one, so it waits for the entry.

**Why it is open.** The attempt passes the script, but was not kept: it exchanges a wait that an election ends for an outage that only a repair ends. The other alternative was not built.

| alternative | cost |
|---|---|
| Any three followers commit | One follower's bound then covers no commit, so the lowest bound cannot be used. With two followers down, each read waits for any entry that one follower has, and a full disk stops queries. |
| The leader names the three followers that may commit in its term | The set must change when one of them fails, and each reader must know every set that may still commit. That is a second membership protocol. |

The wait needs two faults in one shard, and is bounded by the election timeout or the handover.

**Test.** `r1030_slow_leader_of_five_holds_up_queries.py`.
