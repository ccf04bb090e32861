# A cheaper sweep, and where a loading builder waits

Hardware: AMD EPYC virtual machines with 32 vCPUs and AVX2 only. *Idle* figures are from one that ran nothing else, and *busy* ones
from one at a load average of about 200. The data has 768 dimensions unless stated.

## Problem

Each replica repairs its own graph, so the sweep was 56 of the 278 µs of a `churn` change on three replicas. In a profile of 300,000 rows (busy),
a tombstone cost 30 µs:

| part | share |
|---|---|
| detach: repairs on layer 0, and new parents | 29%, and 8% |
| repairs on the upper layers, and their searches | 14%, and 15% |
| scan: testing each row's targets, and the repairs on layer 0 | 10%, and 8% |
| prefetches and the rest | 16% |

Wrong guess: that layer 0 was the cost. The upper layers have one slot in 16, but they read whole codes, and shared no load between
the repairs around one tombstone.

## Changes

    go test ./internal/index -run '^$' -bench 'Churn$' -benchtime 1x -workload-rows 300000 -workload-dimensions 768 \
      -churn-sweep-share 0.05 -churn-workers 2 -churn-changes 200000

Ten variants ran at the same time, three times (idle). Each row includes those above it. Equal runs differ by up to 9%, which hides the small gains.
So those were also measured within one process (busy): each word of 64 slots drew a variant, and the thread's CPU time was summed by variant,
over about 4,000 words each. Equal variants then differ by about 2%.

| change | sweep, CPU µs per change | own gain within one process |
|---|---|---|
| none | 11.2-11.7 | |
| Rows are decoded with AVX2. | 11.4-11.9 | 6% |
| A repair writes only the words that change. | 10.5-11.2 | 3% |
| Each pair's distance is computed once, and only if needed. | 9.9-10.9 | 3% |
| The detach phase repairs layer 1 too, from one distance matrix. | 8.4-9.0 | not measurable so: it moves work between phases |
| A new parent is chosen by code prefixes. | 8.7-9.2 | 7% |
| Above layer 1, a search follows 6 repairs instead of 2. | 7.6-7.9, against 8.7-9.1 without it; both with the first three rows of the next table | |

The first three build the same graph as before. For the first and the fifth, the two methods disagree, and only the second shows a gain.

| failed | outcome |
|---|---|
| Prefixes for pruning a full row on layer 0, which is a third of a hinted insert | About 2% of `Apply`. Recall at a beam of 24 fell from 0.955 to 0.948 in the fresh graph, and from 0.947 to 0.936 in a rebuilt one. |
| The AVX2 decoder in the search's visited test | Between 2% better (idle) and 3% worse (one process). |
| Prefixes for repairs on layer 1 | No gain once the detach phase shares the loads. Recall after three turnovers fell from 0.926 to 0.907. |
| A branchless test for retired targets in the scan | 10% slower in that phase. |
| Comparing two decoded copies of a row, instead of its words, to detect a writer | No gain. |

## Recall

    go test ./internal/index/vectorindex/hnsw -run '^$' -bench 'Churn$' -benchtime 1x -v -graph.slots 100000 \
      -graph.dimensions 768 -graph.workers 1 -graph.turnovers 3 -graph.seed 1

Means over the seeds, before and after (busy). Recall@10 is that of the graph alone, at beams of 24 and 64.

| slots | seeds | CPU µs per delete | after three turnovers | and after a purge of the 8% nearest one slot |
|---|---|---|---|---|
| 100,000 x 768, before | 7 | 24.7 | 0.923, 0.961 | 0.913, 0.954 |
| after | 7 | 18.9 | 0.921, 0.960 | 0.912, 0.952 |
| after, without the last change | 7 | 19.3 | 0.921, 0.960 | 0.914, 0.951 |
| 300,000 x 64, before | 3 | 19.3 | 0.952, 0.987 | 0.943, 0.979 |
| after | 3 | 16.1 | 0.951, 0.986 | 0.945, 0.980 |

One seed's difference between two variants reaches 0.014 in either direction, so a mean of seven is uncertain by about 0.002. These runs thus show no loss,
and cannot exclude one of that size. Four seeds at 100,000 x 256, without the parents by prefixes, differed by at most 0.001.

In these runs, inserts chose their parents by prefixes too. That changed fresh graphs for no measured gain, and made
`TestAuditsReportALowRecallAndRaiseTheEffort` fail, because its recall rose above the target. Only the sweep uses prefixes for parents now.

## Hints have little left to give

In a load from 300,000 to 410,000 rows, 94% of the hints were final, and the rest seeded a short search. Linking then took 15 µs with a hint and 88 µs
without (busy). Of the 15, about 6 are searches, for those hints and for the slots with upper layers, and 5 are the pruning of full rows. Both depend on
the follower's own slot numbers and edges. Reusing them, or the leader's repairs, needs identical graphs. A hinted create now spends about as
long in its cells as in the graph.

## The builder during a load

    lagbound bench --nodes 3 --cpus-per-node 8 --dimensions 768 --memory-limit 4GiB --records 600000 --mix churn \
      --batch-size 250 --concurrency 32 --closed-loop --duration 9s

Timers in one node, from 100,000 to 550,000 rows (idle, one run). The batches averaged 1,380 changes, which is three chunks.

| wall time | s |
|---|---|
| all | 10.8 |
| reading the change logs, on one goroutine | 1.0 |
| `Prepare`: linking 4.8, encoding 0.5, storing 0.3, distance samples 0.2 | 6.2 |
| waiting for the rows and cells after the last `Prepare` | 2.6 |
| the rest of `Apply`, and hints | 0.6 |

The row writer works for 5.6 s in all: 2.2 for rows and 3.4 for cells. Its work is thus nearly as long as `Prepare`, and only about half of it overlaps.
The next batch is read ahead only under a backlog, which this load rarely had. Eight workers instead of six gave 41,100 against 39,800 creates/s, in one run each.

In `churn`, the builder was busy for 76% to 96% of the time at 42,000 to 48,000 changes/s, and the median write took 150 to 180 ms. In two of those three runs
the builder was therefore not the limit.

The same command with 440,000 records and 6 s, in three alternating rounds (idle). The host withheld CPU time in the first.
The new builds had the timers.

| build | thousand creates/s | thousand changes/s of `churn`; CPU µs |
|---|---|---|
| before | 31.2, 37.6, 39.6 | 45.8, 52.7, 59.7; 403, 310, 294 |
| the cheaper sweep | 35.8, 38.8, 39.1 | |
| and up to three readers of the change logs | 35.1, 38.9, 41.7 | 56.1, 57.5, 60.5; 339, 290, 273 |
| that, and chunks of 256 | 36.4, 37.8, 37.9 | |
| that, and `Partition.Maintain` deferred to the start of the next batch | 39.8, 41.7, 41.0 | |

Parallel readers took the reading from 0.77-0.85 s to 0.37-0.48 s, but the gain in the rate is within the noise. Each reader has its own arena, so a batch can
retain up to 1.8 times its limit with three readers. That was computed, not measured. The change was therefore dropped.

Wrong guess: that shorter chunks would help. They cut the wait after the last `Prepare` by only 0.1 to 0.2 s, and added 0.3 to 0.9 s to `Prepare`.

Deferring `Maintain` is the most promising next step. The row writer is idle during a batch's first `Prepare`, and splitting cells then cut its wait at the end
from 1.8-2.1 s to 0.8-0.9 s. It was a trial of a few lines, and is not in the history. A real version must also drain the queue when no batch follows, and must
keep splitting between the small batches of a small partition. [builder-overlap.md](builder-overlap.md) has that version.
