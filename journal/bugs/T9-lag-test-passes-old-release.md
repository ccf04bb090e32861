# T9: release 0.4.0 passed the seeded test of workload changes

**Found by** a model developer: 0.4.0 passed 10 seeds of `TestAbruptChangesOfTheWorkload`, although it has B2 to B5.

**Cause.** All its embeddings were equally cheap. A breach needs a certain schema and a certain pair of phases, which random draws rarely combine.
The short form also only logged the lag, and accepted the searches that a lagging index refuses.

**Fix.** `TestCostlyWritesAfterCheapOnes` adds seven such transitions to each seed, with one index worker per node. The seed draws the shards and the rest of the schema.
The random test keeps its phases and checks. Both now assert the lag in the short form too. That form omits the intervals in which a sleep of 100 ms and a sync
took the test itself more than 500 ms. `-long` omits nothing.

**Test.** Largest lag in seconds, on two or four cores of a machine with a load average of up to 170:

| transition | 0.4.0, seed 1 | 1089ade7, seeds 1 and 2 | now, seed 1 |
|---|---|---|---|
| costly embeddings | 36.9, 28.0 | 8.5, 5.2 | 0.5 |
| the same after a light load | 23.9 | | 2.2, and at most 3.6 in 16 seeds |
| embeddings after price patches | 44.1, 13.5 | 3.4, 1.0 | 0.6 |
| new long keywords | 6.4, 2.4 | | 1.2 |
| long keywords with a common prefix | 1.9 | | 0.4 |
| new short keywords | 3.4 | | 1.1 |
| deletes of wide records | 2.8, 6.5 | | 1.3 |

0.4.0 fails by its lag only. No run exceeded the memory limit.

**Cost.** The short form takes about 100 s longer.
