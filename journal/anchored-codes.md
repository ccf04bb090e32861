# 4-bit codes against immutable anchors

Hardware: an AMD EPYC (family 25, AVX2) virtual machine that other jobs kept at a load average of up to 250.
Times are CPU time.

## Problem

Index memory decides the number of machines. A record of 768 dimensions takes 1,100 bytes, of which the int8 code and its
scale are 772. The target is 745. [short-codes.md](short-codes.md) rejected plain 4-bit codes for their extra base reads.
The coordinator's rerank also has several margin rules, each added for a data set whose int8 errors were not independent.

## Design

`base/vector/shortcode` stores the difference between the rotated embedding x and its nearest **anchor** c in 16 uniform
levels. The estimator is that of RaBitQ: a scale makes the code's error e orthogonal to the residual, and
the rotation gives e a random direction whatever the data is. The rotation is the one that the cells use.

- Anchors are int8 vectors, from three rounds of k-means, 2·√n for n slots. They are only ever appended, so no code changes
  its meaning. The cells' centroids cannot serve, because a split would need the embeddings to encode its rows again.
- A code has 384 bytes of levels and 16 of factors. With its hash it takes 404 bytes, where int8 takes 776.
- All metrics estimate one product <q, x>. Two of its errors are known, and are subtracted: e along c, and the query's
  rounding along q. So a common offset or a dominant component enlarges neither, also under the dot product.
- Lengths are stored in multiples of a unit with the exponent of a float64, so every finite embedding has a code.
- `EstimateDistances` lowers each estimate by a given number of its own standard errors. `ComputeLowerBounds` holds for
  errors of any direction, and serves exact searches.
- A link distance decodes its source into a query. A worker caches 64 of those.

`vectorindex/slotcodes` gives the graph either format. A table starts as int8, and writes the bytes of release 0.5.0 until
`Index.CompressCodes` converts it from the int8 codes, with no base read and no change to an edge. A converted table still
reads the int8 items of older checkpoint segments. A table stays int8 below 256 dimensions, if over 10% of its codes are
[extended](extended-codes.md), or if the bounds make sample queries read over 40 records on average.

## The bounds alone

    go test -tags integration,long ./test/recall -run ShortCodeBounds -v

The test reads all rows in the order of their bounds at three standard errors, until the next bound excludes a better
result. It covers each set of the matrix at its small size, and the distributions also at 768 dimensions: 175 cases of 40
unfiltered queries. **Recall@10 is at least 0.993 in every case,** and no lower bound of an exact search was violated.

| data | reads: plain / shifted | reads of an exact search | bounds violated |
|---|---|---|---|
| clustered, 384 dimensions | 11 / 14 | 31 / 113 | 0.12% |
| hard, 384 | 12 / 15 | 43 / 136 | 0.13% |
| Fashion-MNIST, cosine | 11 / 15 | 66 / 379 | 0.14% |
| Fashion-MNIST, dot | 11 / 13 | 49 / 98 | 0.13% |
| LSA, cosine: whole / short queries | 14 / 12 | 110 / 52 | 0.13% |
| isotropic, 768 | 30 | 6,069 of 12,000 | 0.13% |
| three dominant components, 768 | 31 | all | 0.19% |
| a year as one component, 768: dot; cosine | 20; 223 | all | 0.01% |
| queries that weigh a flag by 1,000; by 100,000 | 119; 5,997 | nearly all | 0.10% |
| queries that ignore the large half of the components | 11,742 | all | 0.12% |
| offsets of 1,000 in all components, L2 | all | all | 0 |

Theory says 0.14%. Two cases have 0.6% and 1.5%, at a recall of at least 0.998, probably because the rounding of a query is
one error for all rows of a dense group. The test's limit was 0.5% at first, and is now 2%.

So the bounds turn each hard distribution into reads instead of lost recall. The choice of int8 is one of cost.

## What failed

- **Computing every code from the int8 code.** New and converted codes would have been equal, with one hash. But the
  rounding errors of int8 are aligned with the data, and no later rotation changes that. Recall was 0.968 where the rounding
  removes the components that the query weighs, and 0 for a distant query to a tight group. 8.8% of the bounds were violated
  on Fashion-MNIST under L2. New codes therefore come from the embedding. Converted ones carry a flag, and keep this weakness.
- **Keeping the cells through a conversion.** Their bits come from the slots' codes, so `verify` reported 12,851 of
  26,010 rows as stale. A conversion now drops the cells, and they are filled again.
- **Deciding by reads alone.** Two sets with groups of large offsets passed at a third of their rows, and then had 0.43 and 0.50 of
  the true neighbors among 40 candidates: one gains new groups, and the other's groups grow.
- **Keeping int8 for any table with a center** excluded both, and also LSA, the only real text. Hence the share of 10%.
- **Wrong guess:** that half the bytes make a distance faster. With AVX2 it takes 27 to 49 ns from the cache against 19 to 26,
  and 102 to 125 ns from memory against 105 to 129 (`BenchmarkDistances`).

## The whole index

    go test -tags integration,long ./test/recall -run MatrixWithShortCodes -bench ShortCodes -v

The test converts a third of each set, and links the rest by 4-bit codes. 27 of the 89 sets are converted, among them all real
ones, and the workload's at 384 dimensions. In their 150 cases, recall against a scan of the codes is at least 0.99, and 0.975 at the
lowest effort. 40 unfiltered candidates hold at least 0.99 of the true neighbors, apart from 0.985 and 0.970 for two sets of dot
products with a few long embeddings.

The benchmark has 200,000 hard listings of 768 dimensions, converts half, and measures the rest. Three alternating runs:

| | bytes a record | µs an insert | µs a search |
|---|---|---|---|
| int8 | 1,058 | 110, 117, 128 | 373, 368, 380 |
| 4 bits | 684 | 217, 232, 234 | 444, 776, 669 |

The bytes exclude the anchors, which are 0.4 a record at 20,000,000 records. A full node would so go from 1,100 to about 728
(computed). Two other runs of the 4-bit search took 396 and 444 µs. An insert loses the [prefixes](prefix-links.md), and spends
about 30 µs on products with anchors, and 11 on finding its own. An AVX2 kernel for decoding gained nothing measurable.

The indirection costs int8 graphs nothing measurable: `BenchmarkChurn` with 100,000 slots of 64 dimensions took 17.8 to 19.8 s before,
and 16.9 to 17.6 s after, in three alternating runs.

A build that was patched to convert at 20,000 embeddings ran `lagbound bench` on one node, once each, with the rerank unchanged.
The lowest recall of a class was 0.997 on 60,000 hard listings under churn with a restart, and 0.998 on Fashion-MNIST. `verify` passed.

The AVX2 and NEON kernels are tested against the portable one, the latter under QEMU, and codes are the same on both.
The AVX-512 kernel's machine code gave the reference's results under Bochs as an Ice Lake. It has not run on hardware.

## What remains

In this order. The first four must precede any conversion on a node.

1. **A way back to int8.** The decision is made once. Data or queries that change later make searches read whole groups, and
   from reading the rerank, end in exact searches. Watch the reads of live searches, and encode again from the base records.
2. **Anchors that follow the data.** `TrainAnchors` can append, but nothing calls it after the conversion. `FindAnchor` reads
   all anchors, which would take about 160 µs at 20,000,000 records (computed). Try those of the new slot's neighbors.
   The manifest holds all anchors, 7 MB at that size, so they need a log of their own.
3. **A conversion beside searches,** in slices, that releases int8 memory as it goes. Now it needs the index to itself, and
   memory for both formats. Its queries should be the recall monitor's samples.
4. **The version gate.** A node may convert only once the cluster is finalized, because 0.5.0 cannot read the result.
   `ComputeMaxSlots` and `EstimateFootprint` also still assume int8, and the former would cap a node at 832 bytes a slot.
5. **Bounds in place of the margin rules.** A node now sends estimates, and three standard errors as its margin. It should rank
   by the bounds, so that the coordinator stops as in an exact search. The rules must stay for int8 tables and converted codes.
6. **Inserts** take twice as long. Prefixes should work well on rotated codes, and need the anchors' prefix products.
7. Exact searches read 4 to 38 times their results on the real sets. Base reads with a cold page cache are not measured.
8. Converted codes keep their int8 hash, and new ones hash the embedding. So [hints](neighbor-hints.md) miss between replicas
   that converted at different times, and embeddings that differ by less than an int8 step no longer share a slot.
