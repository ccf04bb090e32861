# B38: creates directly after a large purge exceed the lag bound

**Found by** a model tester of the core.

**How it showed.** One node purged 99.8% of 250,000 records of 8 dimensions, and then took creates of the same distribution from four writers.
The index lagged by 6.8 and 9.8 s, and by 0.6 s if the writers waited until `tombstone_count` was 0.
Single runs lagged by 7.7 s after 99% of 200,000 clustered records of 64 dimensions, and by 6.2 s after half of 1,470,000 of 32 dimensions.

**Cause.** The admission window omitted three costs.

1. The beam of an insert admits only live slots, so among tombstones its search continued up to `maxLinkVisits`. An insert took 6 to 8 times as long at 90% tombstones, and 15 to 31 times at 99.8%.
2. A sweep frees its slots only at its end, and under a backlog it got 50 ms after each batch. On a nearly full node, the creates used up the spare slots,
   and the builder then ran the rest of the sweep at once. Stack samples showed it there for 6 s in the case of 1,470,000 records.
3. An insert between clusters repeats its search with two wider beams, and took 14 times as long. Isotropic embeddings after 500,000 clustered ones lagged by 4.5 s without any purge.

**Fix.**

1. An insert follows the edges of at most 40 tombstones on each layer, and then continues through live slots. It takes 2 to 3 times as long as without tombstones at most.
   The rate of the [costliest embeddings](B36-costly-embeddings-exceed-lag-bound.md) is divided by 1 plus the share of tombstones.
2. If tombstones outnumber the spare slots and the sweep is estimated at over 250 ms, the rest is divided among the inserts that those slots allow. The graph window includes that time.
3. A worker's inserts use wider beams only while they average fewer than 2,500 visits.

| lag in s (one node on two shared cores of an AMD EPYC) | before | after |
|---|---|---|
| 99.8% of 250,000 x 8 | 6.8 | 0.7, 0.6 |
| 99% of 200,000 x 64, clustered | 7.7 (1089ade7) | 0.6, 0.3 |
| 50% of 1,470,000 x 32 | 8.8 | 1.0, 1.2 |
| Isotropic after 500,000 x 64, clustered | 4.5 | 1.1 (the node reported 1.9) |

**Tests.** `TestInsertsAmongTombstonesHaveBoundedCost`, `TestInsertsBetweenClustersHaveBoundedCost`, `TestPacedSweepEndsBeforeTheSpareSlots` and
`TestInsertsAfterAPurgeOfAFullIndexAdvanceTheSweep` fail without the fix. A transition of 20 s in `test/lag` loaded only 46,000 records and passed without the fix, so it was not kept.

**Cost.** Slots inserted among tombstones get slightly worse edges. In graphs of 80,000 x 64, recall@10 of searches for them with a fixed beam of 64 was, after the sweep:

| deleted | before | after |
|---|---|---|
| 70% or 99% at random | 1.000 | 1.000 |
| The 8% nearest one point, refilled | 0.998 | 0.996 |
| 90%, then new clusters | 1.000 | 0.996 |
| A quarter of the clusters, refilled | 1.000 | 0.985 |

The limit on wider beams left 300,000 slots in 20,000 clusters at 0.997, against 0.995.

A reduced main job (100,000 records, `churn` at 3,000 changes a second, an 8% purge, no kill) ran alternately with bc6928ce. Three nodes and the driver shared four cores of a busy machine.

| µs of CPU per change | before | after |
|---|---|---|
| Loading | 272, 355, 135, 209, 201, 193 | 347, 331, 143, 213, 214, 205 |
| Churn and purge | 482, 539, 393, 543, 486, 517 | 496, none, 470, 543, 474, 492 |

The second pair ran at a load average of about 200. Both builds refused writes in it, and the fixed one was stopped at a timeout of 70 s.
The other runs had no refusal after loading, and a recall of at least 0.99 in each class.

**Limits.** The time of a sweep is estimated from the insert rate, not measured. For the inserts of a replica that is not yet serving, see [B58](B58-recovery-takes-the-spare-slots.md).
