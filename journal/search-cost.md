# The cost of a vector search

## Problem

At the target's rates, searches need 430 to 1,040 cores, and writes 48. On a full node, two recall fixes of 0.5.0 caused about 70% of that, and no test had shown it.
The outlier pass of [W51](bugs/W51-dot-search-misses-long-embeddings.md) flagged 23% of the cells among 3,000,000 rows, and 50% among 20,000,000.
[W82](bugs/W82-query-between-wide-clusters.md) sent most unfiltered searches to a whole scan of cells.

Unless stated, figures are for the search mix at 768 dimensions, with the limit of 5 that one of 20 nodes gets, on 8 cores of a busy AMD EPYC with AVX2.
Equal runs differed by up to 1.5x in time, so changes were judged by the codes that they read. "Shifted" queries lie apart from the listings.

## The matrix

`test/recall` came first. It has every data set behind a recall bug, the generated listings, Fashion-MNIST and LSA vectors of Go's comments, at two sizes. It records the
codes that each case reads, and fails at a quarter more. It compares with a search that measures every code, since the conformance tests cover the coordinator's part.

Each rule was then disabled alone, on 483 cases. The work is the geometric mean of the 1-bit codes plus ten times the whole codes. With all rules it was 37,500.

| disabled | work | lowest recall that it caused | in |
|---|---|---|---|
| the outlier pass | 36,700 | 0.42; 0.67 | W118; W51 |
| its wide cells | 37,200 | 0.42 | W118 |
| the gap ratio | 35,800 | 0.42 | W118 |
| the longest embedding, under `dot` | 37,100 | 0.69 | W81 |
| the share of single links in the core | 37,200 | 0.90 | W82 |
| the coarse codes near a center | 37,500 | 0.90 | groups with offsets |
| the beam's growth with the dimension | 34,700 | 0.92 | isotropic listings |
| sparse queries measure every match | 35,600 | 0.92 | 5 of 1,024 components |
| the share of single links | 37,100 | 0.945 | Gaussian, 24 dimensions |
| the beam's cells first | | 0.945 | half of the dimensions are 150 times larger |
| cells in the order of rounding errors | 37,200 | 0.968, from 1 | W50 |
| the test of the findings | 36,800 | 0.973, from 0.99 | half of the dimensions are 300 times larger |
| the far distance | 37,200 | 0.975, from 0.992 | LSA |
| negligible components of a query | 36,900 | 0.98, from 1 | an unused dimension |
| the widening of a beam | 38,700 | none | It stays, because it saves work. |
| the test of the results | 36,600 | none | It stays for k = 100, which the matrix lacks: see [cells.md](cells.md). |
| **unequal lengths within a beam, under `dot`** | 37,500 | none | **Deleted.** The rule of the longest embedding covers it. |

**Wrong guess:** that many rules would turn out idle. One did.

## Changes

| change | its own gain | kept |
|---|---|---|
| After a sufficient beam at the edge of a cluster, check the 4 nearest cells outside it, and scan only if they have a result. An outlier has twice the typical residual, not 1.5 times. | 4,000,000 clustered rows: 2,590 to 1,670 whole codes and 19,600 to 6,600 1-bit codes; shifted, 48,600 to 29,100 | yes |
| That check from 10% of single links on, not 15% | W82's lowest recall went from 0.949 to 0.969. It was 0.965 with the whole scan. | yes |
| 8 cells in the check; a check after every beam | 0.004 of recall; 0.0002 | no |
| A cell is wide at that ratio of 2 too | 20,000,000 rows, shifted: 85,200 to 55,500 1-bit codes. W118 keeps a recall of 1. | yes |
| The cells of copies do not count for the typical residual of a scan | Their residuals are tiny, so every other cell was wide. Of 8,000 shifted searches, the slowest read 11,000,000 codes, and now 375,000. | yes |
| The AVX2 kernel transposes the query, and takes four records at a time | 9.9 to 6.0 ns for 256 bits, 23.2 to 13.0 for 768, and 4.4 to 2.8 for 64, in the cache | yes |
| A centroid's code holds its cell's penalty, and is read in two stages | 4,000,000 rows: 1,200 to 310 centroids measured on hard data, and 4,450 to 540 on shifted isotropic data | yes |
| The same, with one series of cutoffs for both stages | 960 and 1,350: the cutoffs came from the looser bounds, and overshot | no |
| Centroids' bounds lowered by 0.5 standard errors, as before; by 1; by 1.5 | 0.930, 0.963 and 0.975 in one case, which the missing penalty had protected | 1.5 |
| One kernel reads a record's head and tail, without a copy | 5% to 9%, and 20% on shifted isotropic data | yes |
| The beam's matches as the first results of a scan | 7% to 40% fewer tails, and no time | no |
| No traversal before a scan | about 15% on hard data. The gap ratio and the beam's cells need it. | no |
| [Efforts from live recall](live-recall.md) | 7% to 25%, where audits allow them | yes |

## Results

CPU ms per search in three runs with new queries. The builds alternated at 10,000,000 and 20,000,000 rows, and ran at the same time at 4,000,000, before the last changes to the check and the wide cells.
The lower effort is half for the cells, and below 20,000,000 rows also for the graph.
A variant of `BenchmarkClasses` took these: it times 1,500 or 2,000 distinct searches once each, and measures recall on 400 others.

| data | 0.5.0 | default effort | lower effort | median gain | target |
|---|---|---|---|---|---|
| 20,000,000 clustered | 1.97, 2.29, 1.81 | 0.63, 0.76, 0.61 | 0.58, 0.60, 0.53 | 3.0x; 3.4x | 3.5x |
| the same, shifted | 6.24, 5.93, 5.80 | 1.32, 1.27, 1.27 | 1.22, 1.15, 1.11 | 4.7x; 5.2x | 4.5x |
| 10,000,000 hard | 1.32, 1.52, 1.62 | 1.22, 1.04, 1.12 | 0.92, 0.88, 0.96 | 1.4x; 1.7x | 1.6x |
| the same, shifted | 2.08, 2.59, 2.39 | 1.49, 1.33, 1.34 | 1.28, 1.19, 1.19 | 1.8x; 2.0x | 1.6x |
| 4,000,000 clustered | 0.85, 0.90, 0.85 | 0.48, 0.47, 0.53 | 0.39, 0.43, 0.43 | 1.8x; 2.0x | |
| the same, shifted | 1.73, 1.78, 1.63 | 0.95, 0.91, 0.92 | 0.83, 0.76, 0.77 | 1.9x; 2.3x | |
| 4,000,000 hard | 1.10, 1.07, 0.99 | 0.83, 0.75, 0.82 | 0.74, 0.59, 0.61 | 1.3x; 1.7x | 1.6x |
| 4,000,000 isotropic | 2.15, 1.51, 2.11 | 1.34, 1.04, 1.08 | 0.98, 0.91, 1.10 | 2.0x; 2.2x | 1.6x |

Hard and isotropic data were not measured at 20,000,000 rows. There, 200 audits of the clustered mix reported a recall of 0.989, and were too few to lower an effort.
A graph effort of 0.7 has a recall of 0.983 on that mix, which is too near the target to be chosen.

Over the whole matrix, the work fell by only 4%: in indexes that small, the minimum work of a scan decides it. Some cases lost recall to the check, most of all
W82's data in 26 dimensions, from 1 to 0.979.

With 4-bit codes and the [probe](#a-probe-before-a-scan), each build made its own index of 10,000,000 hard listings. They took turns with 1,000 new searches, beside a full test run.
The lower effort is 0.7 for the graph and half for the cells. Recall was 0.998 over 200 searches. The clustered index of 20,000,000 rows was not measured again.

| queries | 0.5.0 | default effort | lower effort | ratio of the medians |
|---|---|---|---|---|
| plain | 1.54, 1.67, 2.63 | 1.40, 1.11, 1.67 | 1.24, 0.83, 0.97 | 1.2x; 1.7x |
| shifted | 3.15, 3.00, 3.91 | 1.91, 1.37, 1.34 | 1.46, 1.68, 1.43 | 2.3x; 2.2x |

A rerun of 20,000,000 clustered rows on an idle machine was stopped after 780 s, while both builds were still inserting with 16 workers each. On a busy machine, 4,000,000 clustered rows took turns in the same way, for c303037 and 3ea7bb78.
The gain with 4-bit codes is that of int8 codes at this size. Recall was 0.998, and at least 0.995 at the lower effort.

| queries | 0.5.0 | default effort | lower effort | ratio of the medians |
|---|---|---|---|---|
| plain | 1.01, 0.91, 0.93 | 0.46, 0.51, 0.47 | 0.49, 0.41, 0.41 | 2.0x; 2.3x |
| shifted | 1.74, 2.12, 1.91 | 0.97, 0.84, 1.00 | 0.87, 0.89, 0.81 | 2.0x; 2.2x |

## The roofline

A clustered search among 20,000,000 rows reads 2,060 whole codes and 17,000 heads. One core reads 768 random bytes in about 90 ns, and 36 sequential ones in 3 ns,
which gives 0.24 ms. In the profile, a whole code takes 110 ns and a head 8 ns, and they are 55% of the time. No other function has over 6%.
So the remaining gain is in reading less: the graph's 1,500 codes, and the 15,000 centroids that each node ranks.

## What a prototype showed to fail

These ran on Intel Xeon processors with AVX-512, with 0.5.0's index of 3,000,000 rows unless stated.

| idea | result |
|---|---|
| **Partitions by embedding region**, so that a search asks few nodes | 2 of 20 regions have a recall of 0.98 on generated data, 0.93 on Fashion-MNIST and 0.66 to 0.79 on LSA, which needs 12 to 15. A seller's search has 0.39 to 0.89 with 4. The hottest region gets 2 to 5 times the mean load. Every index would follow all 60 shards, and a lost region would remove a whole topic. Hash partitions stay. |
| **A threshold that the nodes share** | Even the true one, known in advance, saves 16%. The stopping rule decides the work. A limit of 3 instead of 5 saves 4%. |
| **Batches over cells** | A batch of 32 searches uses each code 1.2 times, and one of 512 about 4 times. A turn has about 40. |
| **One stopping test at the coordinator** | It cuts the scan by 1.0x to 2.0x, and takes 1.2 to 2.3 rounds. |
| **Stopping by a normal model of the unvisited cells** | Recall is 0.857 on LSA. A row's bound says nothing about cells that were not visited. |
| **Stopping by the triangle inequality** | It scans 918,000 codes instead of 23,300 on hard data. |

It also showed what may work next. Rotated 4-bit codes around immutable anchors take 726 bytes a record instead of 1,102, for 1.3 times the base reads.
Centroids that all nodes share, ranked once, promise 1.6 to 3.5 times fewer codes.

## Centroids that all nodes share

The 60,000 vectors of Fashion-MNIST and of LSA were hashed to 20 partitions. Each either had its own 158 centroids from k-means, or all used the same ones, ranked once.
The table has the work of all partitions at a recall@10 of 0.98, with the fewest cells that reach it, for 80 to 300 unfiltered queries. The cost is computed
from the planner's constants, and in parentheses without each node's product with a visited centroid.

| queries | own: rows, cells, µs | 160 shared | 710 shared | 3,200 shared |
|---|---|---|---|---|
| Fashion-MNIST | 2,439, 80, 92 | 2,985, 120, 121 (58) | 1,169, 195, 175 (73) | 711, 333, 296 (126) |
| the same, shifted | 4,279, 160, 171 | 4,165, 220, 212 (98) | 3,176, 645, 569 (234) | 1,642, 838, 731 (307) |
| LSA | 34,823, 1,720, 1,154 | 42,702, 2,280, 1,501 (919) | 34,732, 7,396, 4,375 (2,495) | 20,484, 10,489, 6,073 (3,498) |
| LSA, short queries | 36,427, 1,800, 1,207 | 46,112, 2,480, 1,631 (998) | 41,020, 8,638, 5,111 (2,915) | 28,495, 14,340, 8,302 (4,775) |

**They were not built.** Finer cells save up to two thirds of the rows on the images, and save nothing on the text until they are 20 times finer. Each node then visits 2.4 to 8 times the cells.
Coarse shared ones win 1.2x to 1.7x only if a visit needs no work on the centroid, which the heads' estimator does need. These sets are small, so their cells have 1 to 19 rows
on a node, where the target's would have 70. That overstates the cost of visits, and no larger real set was at hand.

A later experiment timed the idea with the cells' own kernels, on the same vectors under `cosine`. Each partition scanned the 1-bit codes of a fixed number of cells, and measured the int8 codes that their bounds allowed.
Cells are the CPU µs of all partitions at a recall@10 of 0.98: the median and range of five alternating passes over 80 or 150 queries, on a busy machine.

| data, partitions | own centroids (410 for 3, 158 for 20) | as many, shared | 710 shared | 3,200 shared |
|---|---|---|---|---|
| Fashion-MNIST, 3 | 113 (112-136) | 85 (80-106) | 89 (89-107) | 168 (163-198) |
| Fashion-MNIST, 20 | 323 (303-351) | 162 (159-194) | 179 (177-213) | 328 (313-373) |
| LSA, 3 | 1,384 (1,123-1,571) | 1,195 (998-1,355) | 1,238 (1,103-1,546) | 2,002 (1,742-2,138) |
| LSA, 20 | 2,836 (2,735-2,915) | 2,364 (2,158-2,594) | 4,284 (4,137-4,466) | 6,318 (6,100-6,772) |

Finer cells lose again. Coarse ones gain 1.2x to 2x, all of it from ranking once, and this experiment ranks by whole codes, which overstates that part. In a real index of 1,000,000 rows,
opening a cursor and ranking are about 12% of a search of the mix. That is too little for centroids that the nodes must agree on, and replace together as the data drifts.

## A probe before a scan

A filter that rejects the query's neighborhood wastes the traversal, apart from its gap ratio and its cells. If the filter's selectivity predicts a scan, the first beam now has 12 slots instead of 35 to 44.
It widens only if a quarter of them match. Among 2,000,000 clustered rows, in turn within one process:

| class | ms before, after |
|---|---|
| category 9%, other | 0.67, 0.59 |
| 90 other categories, 33% | 1.16, 1.01 |
| price 1% | 0.97, 0.80 |
| same 9% and price 10% | 0.90, 0.76 |
| large seller | 0.73, 0.61 |
| category 1%, same | 0.28, 0.33 |
| the mix, with a limit of 5 | 0.48, 0.49 |

Recall was unchanged in these classes. In the recall matrix, [one case lost recall and four cost more](review-of-changed-tests.md#weaker-and-not-restored).
Without the condition of a quarter, unfiltered searches of small indexes went to the cells, and read up to 70% more.

## Small nodes

At 64 dimensions, a node of 512 MiB holds 1,360,000 records where 0.5.0 held 1,510,000, because its capacity now includes the cells. That is 29 bytes a record, of which
the codes, tags and two maps of the cells are 26, so the estimate has nothing to give back. 4-bit codes save nothing at that length, since their factors take 32 bytes.
At 768 dimensions and 128 MiB they raise the capacity to 31,100, from 25,300 in 0.5.0.

## Against faiss

The target was half of the CPU time of faiss and Lucene in every class. At 2,000,000 rows it is met in 6 of 14 by default, where the recall is 0.99 to 1, and faiss is tuned to 0.95.
With an `ef` of 10 to 24 it is met in 10, and two more have 1.96x and 1.98x. The lowest `ef` still has a recall of 0.99 in the scans of cells, so their fixed costs decide:
the traversal, the ranking of all centroids, and 10 ns for the head of each row. faiss's IVF took half as long on this machine as in the [earlier comparison](earlier-figures.md). Lucene was not run again.

On 2,800,000 hard listings, the heads take 20% of a search, the traversal 26% and the ranking 18%. Heads that are transposed in blocks of 32 rows would allow table lookups, at about a
third of the instructions (computed). They were not built.

## Three nodes of 1,000,000 records

The target was a whole search of the mix in 2.5x less CPU time than in 0.5.0. Three nodes with `GOMAXPROCS=8` and int8 codes shared one idle 32-core AMD EPYC VM with 64 closed-loop callers.
Cells are the median and range of three alternating runs of 4 s, which end before audits lower an effort.

| CPU ms per search | 0.5.0 | 0e06b183 | gain | outside the index: 0.5.0, then 0e06b183 |
|---|---|---|---|---|
| gRPC | 1.47 (1.43-1.57) | 1.27 (1.22-1.31) | 1.16x | 0.52, 0.55 |
| HTTP | 1.54 (1.53-1.67) | 1.37 (1.34-1.37) | 1.12x | 0.58, 0.63 |

**The target is missed.** It is 0.59 ms, which the work outside the index nearly fills. At this size the two rules that cost 0.5.0 most on a full node rarely apply, and a node that has all shards sends no message to batch.

| share of a search by gRPC | |
|---|---|
| reading int8 codes, 1,500 of them | 21% |
| 1-bit codes | 8% |
| the rest of the index, in which no function has 2% | 28% |
| base reads, mostly 22 `pread` calls | 11% |
| the client's call | 10% |
| the coordinator | 9% |
| barriers and Raft | 6% |
| scheduler, garbage collector and data service | 7% |

In the index alone, on a busy machine, a search takes 0.39 to 0.45 ms. Scans of cells are 43% of that, traversals with their checks 30%, and searches that measure every match 25%.
These variants took turns within one process, on 3,000 searches:

| variant | result | kept |
|---|---|---|
| A scan of int8 codes leaves the prefetching to its kernel, as a traversal does | 12% to 19% less for the searches that measure every match, which is about 4% of the mix | yes |
| Skip the cells that the triangle inequality excludes | 0% to 27% fewer 1-bit codes, and no time. The cells that rank next are the diffuse ones, which it cannot exclude. | no |
| Prefetch the keys of a batch's likely results | within 1% | no |
| Prefetch the first line of each code of a traversal's step | 2% more | no |
| Non-temporal prefetches of codes, to keep the rest of the working set in the cache | within 1% | no |
| The efforts that audits choose later | about 7% less, in a separate run | they exist |

Mapping the data log would remove most of the base reads' system calls. It was not built, because mapped pages count as resident memory, which the memory limit bounds.
