# A graph of one embedding in 16

Hardware: AMD EPYC virtual machines with 32 vCPUs and AVX2 only. The data has 768 dimensions.

## Problem

Inserts into the graph and its repair are about 40% of a `churn` change. A prototype on 0.5.0 linked only one embedding in 16, and doubled the rate at equal
search cost. But 0.5.0 answered nearly every search from its cells. Searches now [use the graph again](search-cost.md), so the comparison had to be repeated.

## The design

Commit 8636ea2e has the code, as a build with `-tags sampledgraph`, and 51702a47 removes it. Every 16th group of 64 slots is linked and repaired as usual.
A search takes a beam of 4 from that graph, which names its first cells, and then scans cells.

A row normally goes to the nearest cell among those of its graph neighbors, so the other rows need another way to find theirs.

    go test -tags sampledgraph ./internal/index -run '^$' -bench 'Churn$' -benchtime 1x -workload-rows 300000 \
      -workload-dimensions 768 -churn-sweep-share 0.05 -churn-workers 1 -churn-changes 200000

One node of three, with int8 codes, on a busy machine. One run each:

| how an unlinked row finds its cell | index CPU µs per change | unfiltered search: µs, recall |
|---|---|---|
| The full graph, for comparison | 29.5 | 246, 0.983 |
| It ranks all centroids. | 27.0 | 417, 1.000 |
| A beam of 8 in the sampled graph, or the leader's hint | 16.6 | 627, 0.952 |
| **The same with a beam of 16** | 13.7 | 532, 0.965 |

The last two differ in their cost only by noise. The ranking takes 30 µs per embedding on every replica, and grows with the square root of the rows.
The prototype's matrix product was cheaper, but needs AVX-512 VNNI or AMX. A beam costs the same at any size, and hints replace it on followers. Its cells are worse, though:
the neighbors in a sample are farther away, and no sweep repairs the list of them that a split uses.

## Searches

    go test -tags sampledgraph ./internal/index -run '^$' -bench 'Classes/^mix$//one-of' -benchtime 2000x \
      -class-searches 2000 -workload-rows 1000000 -workload-dimensions 768 -workload-dataset clustered

The index's CPU time for a search of the mix, and its recall. Both builds ran at the same time, once:

| data, queries | full graph | sampled |
|---|---|---|
| clustered, plain | 0.32 ms, 0.994 | 0.59 ms, 0.988 |
| clustered, shifted | 0.59 ms, 0.999 | 0.64 ms, 0.985 |
| hard, plain | 0.63 ms, 1.000 | 0.53 ms, 0.979 |
| hard, shifted | 0.62 ms, 0.999 | 0.57 ms, 0.982 |

A node of the target applies 6,000 changes and answers 3,300 searches a second. It saves 0.09 cores of indexing, and on clustered data spends 0.9 more on searches. That is computed
from 1,000,000 rows, and a scan of cells grows faster with the rows than a traversal. On hard data the sampled graph is cheaper only because it misses 2% of the results.

## In a cluster

Three nodes of 8 cores on an idle machine, with 400,000 records and int8 codes. One run each:

| | full graph | sampled |
|---|---|---|
| Load: creates/s, CPU µs | 45,000, 357 | 58,400, 288 |
| Closed-loop `churn` with a purge: changes/s, CPU µs | 68,100, 270 | 80,000, 192 |
| 6,000 changes/s and the default reads: cores | 4.2 | 3.3 |
| **6,000 changes/s and 5,000 searches/s, near the target's ratio: cores** | **9.5** | **10.8** |

The sampled graph's `churn` was no longer limited by its builder. In the last two rows the full graph had no hints, which [a later change](builder-overlap.md) gave it.
That run's sweeps also fell into the third row instead of the fourth, which favors it in the last by 0.25 cores. Recall was not measured here.

## Choice

The full graph stays, and the sampled one gets no switch. It wins only below about one search on a node for 17 changes, and the target has one for two.
It also lowers the recall after `churn` to near the limit of 0.95, makes the cells mandatory, and would need a checkpoint format and a window of its own.
