# Linking with code prefixes

Hardware: a busy 32-core AMD EPYC (family 26) virtual machine with AVX-512 VNNI. Compared variants ran at the same
time, once each. All data has 768 dimensions and the cosine metric.

## Problem

An insert computes 700 to 1,000 distances, each from 12 cache lines, and linking was 56% of a node's CPU time under
`churn`. The codes of [short-codes.md](short-codes.md) cost memory or rerank reads.

## Options

- **The cells' 1-bit codes** are stored by cell. A graph step would need three more dependent loads (slot, row,
  position), from memory that the row writer changes meanwhile. Not built.
- **The cells' centroids as entry points.** Ranking them grows with the square root of the rows, and at 1,000,000 rows
  reads about as many bytes as the upper layers do. Not built.
- **A prefix of the int8 code** takes no memory and changes no format. Its error is proportional to the distance itself:
  about 11% of a squared distance for 128 of 768 independent components. That is computed, not measured.

A search with prefixes ranks its final beam by whole codes, which neighbor selection loads anyway. The two orders then show
whether the prefix was good enough. If the nearest quarter was not near the start of the estimated order, the search
continues with whole codes. The share of such searches selects the prefix length, so no data set needs a setting.
It settles at 128 components on the clustered data, and at 192 to 256 on the hard data. Queries always use whole codes.

## Where prefixes may be used

The graph alone, 200,000 slots. Recall@10 is that of one beam of 64, without the planner.

| prefixes in | clustered: µs per insert, per delete | recall fresh, after a turnover | hard: µs | recall |
|---|---|---|---|---|
| nothing | 77, 35 | 0.985, 0.989 | 85, 37 | 0.965, 0.962 |
| everything, 128 components, no check | 52, 26 | 0.928, 0.910 | 56, 25 | 0.906, 0.915 |
| everything, with the check | 55, 26 | 0.970, 0.954 | 64, 30 | 0.939, 0.929 |
| layer 0 | 65, 29 | 0.977, 0.980 | 76, 32 | 0.959, 0.953 |
| **layer 0, and the descent through layer 1** | 60, 28 | 0.981, 0.979 | 73, 33 | 0.955, 0.956 |

Wrong guess: that the upper layers, with their long distances, would tolerate estimates best. Clusters are at nearly equal
distances from each other, so estimated edges between them are nearly random.

## Winning back the recall

A beam from estimates holds farther slots, more of which are pruned, so the mean degree fell. A slack in the pruning rule
restores it. 300,000 slots; recall at a beam of 24, among the queries that found their cluster:

| | clustered: µs, degree, recall | hard |
|---|---|---|
| whole codes | 80, 15.2, 0.975 | 91, 16.7, 0.936 |
| prefixes | 56, 14.7, 0.969 | 70, 15.8, 0.926 |
| 256 components | 63, 15.0, 0.972 | |
| **slack 1.05** (1.06 on the hard data) | 59, 16.4, 0.974 | 81, 19.3, 0.940 |
| slack 1.1 (1.03 on the hard data) | 61, 17.8, 0.978 | 76, 17.7, 0.934 |

These runs applied the slack on all layers. It now applies only to a beam that estimates selected. At a beam of 64, 38 of 3,000
clustered queries missed their cluster, against 25 with whole codes. The planner detects such a miss.

At 700,000 slots, whole codes with a construction beam of 28 took 81 µs, against 94 with 40 and 67 with prefixes, at about the recall
of prefixes without slack. A beam of 52 with prefixes, an upper beam of 3 or 4, prefixes above layer 1, and loading one search's
codes while computing another's were each within the noise or slower.

## Result

    go test ./internal/index -run '^$' -bench 'Classes/^(unfiltered|category_9%,_same)$' -class-searches 2000 -v \
      -workload-rows 300000 -workload-dimensions 768 -workload-dataset hard -workload-turnovers 2

The build without prefixes also lacks the second-neighbor parents and grouped cell replacements of
[builder-pipeline.md](builder-pipeline.md). Recall is the lowest of both classes, plain and shifted, at k = 10 and 100.

| data | index CPU µs per listing: without, with | lowest recall: without, with |
|---|---|---|
| clustered | 96, 74 | 0.9967, 0.9964 |
| after two turnovers | 145, 108 | 0.9970, 0.9968 |
| hard | 111, 92 | 0.9992, 0.9993 |
| after two turnovers | 153, 129 | 0.9995, 0.9995 |
| Fashion-MNIST | 93, 98 | 0.9989, 0.9980 |

An image's first pixels say little about it, so Fashion-MNIST gains nothing, and pays for the attempts with a shorter prefix.
Searches on the clustered data took 5% to 10% more CPU time in most of these cells, probably for the higher degree. Equal runs differ by as much.
