# Codes for embeddings with unequal dimensions

Hardware: a 32-core AMD EPYC VM with AVX-512, shared with other jobs at a load average of 30 to 40.

## Problem

An int8 code spends its range on the embedding's largest component. With a year in one dimension the step is 16, so every
unit-scale component rounds to zero. Such records even share a graph slot, and no `ef` helps.

`TestRecallWithUnequalDimensions` measures unfiltered recall@10 through the API. With 20,000 records:

| embeddings | 0.3.0 | extended codes |
|---|---|---|
| a year: l2, cosine, dot | 0.032, 0.006, 0.082 | 1.000, 0.999, 1.000 |
| offsets in all dimensions: l2, cosine, dot | 0.196, 0.128, 0.100 | 0.999, 1.000, 1.000 |
| offsets that change, drift, or differ among 40 groups | 0.530, 0.754, 0.713 | 1.000, 1.000, 0.992 |
| three outlier dimensions of 384, cosine | 0.511 | 1.000 |
| latitude and longitude, 100,000 records | 0.714 | 1.000 |

## Options

A simulation scanned 20,000 decoded codes of 64 dimensions under l2, and reranked the best 14. "Scale" has multiples of 1,000
in one dimension. The center was the true mean.

| code | year | scale | offsets in all dimensions |
|---|---|---|---|
| int8 | 0.005 | 0.118 | 0.054 |
| random signs and a Hadamard transform, then int8 | 0.448 | 0.346 | 0.010 |
| centered int8 | 1 | 0.102 | 1 |
| three outliers as floats, and 6 bits for the rest | 1 | 1 | 0.002 |
| **centered, with outliers** | 1 | 1 | 1 |
| int8: records that a rerank by error bounds reads | 19,978 | 1,616 | 19,672 |

A rotation spreads the error, which stays proportional to the norm. A rerank by bounds is right, but reads nearly everything.
Centering and outliers each fix what the other cannot.

## Choice

An embedding keeps its plain code unless an extended one has a far smaller step. An extended code takes one to four bits
from each component to hold a center ID and outliers, so a slot does not grow. Its first byte is -128, which no plain code has.
Its distances are computed by decoding it to float32, so they have the units of all others, on every node and in every release.

- **Outliers** depend on the embedding alone. Equal embeddings have equal codes on all nodes, and hints work.
- **Centers** are local to a node, and only appended, so a stored code never changes. An embedding within five steps of one of the
  last eight is a vote for a new center. The votes needed grow with the fourth power of the centers in use, so that near-duplicates
  cannot use them up. Hints name codes by hash, so a node with other centers ignores them and searches.
- **The rerank** goes on while hits come from late candidates, or the errors exceed a tenth of the distance. It covers groups that
  have no center. With 400 groups, recall was 0.919 with only the first rule and quadratic votes, and is 0.961.

**Wrong guesses.** One candidate center at a time, and only the 16 newest centers, gave 0.760 for 40 interleaved groups. Quadratic
votes gave 0.930, because records that precede their center look too far away. Sparse embeddings at first elected centers, because
their zeros made the mean difference small: only components that differ count now.

The step must shrink 3 times near a center, and 6 times otherwise. With outliers of 18 to 52 standard deviations, recall was at least
0.994 for a factor of 3 and 0.992 for 6, which leaves more embeddings on the fast kernels.

## Losses that were not the codes'

A scan of the same codes had full recall in these cases, so the traversal was at fault. The results are not each other's neighbors.

| embeddings | usual beam | remedy | result |
|---|---|---|---|
| 100,000 isotropic, norms from 1 to 1,000 times, dot | 0.934 | a beam of 2,048 if no result has the query's direction | 0.997 |
| 100,000 with offsets, dot | 0.700 | the same if the beam's products are within 1% | 1.000 |
| 100,000 with 5 of 256 nonzero | 0.881 | a beam of 1,024 for a sparse query | 0.997 |
| 100,000 with 5 of 1,024 nonzero | 0.849 even at 2,048 | a scan if nearly all sampled slots are orthogonal to the query | 1.000 |

Applying the contrast and spacing tests of the other metrics to dot products made ordinary searches 30% to 60% slower.

## Cost

CPU time in us, from `BenchmarkHints` with one worker, in three alternating runs. These embeddings all have plain codes.

| graph | release | searched insert | hinted insert | search, ef 64 |
|---|---|---|---|---|
| 100,000 x 64 | 0.3.0 | 27.4-28.2 | 15.9-16.2 | 23.7-27.1 |
| | extended codes | 26.5-28.6 | 15.9-16.4 | 20.5-26.4 |
| 30,000 x 768 | 0.3.0 | 59.8-62.9 | 50.6-52.6 | 81.5-86.2 |
| | extended codes | 54.7-61.9 | 47.5-53.4 | 82.7-89.1 |

In one run of 50,000 under l2, two outlier dimensions raised an insert from 35 to 113 us and a search from 24 to 138 us. At 768
dimensions, they went from 68 to 384 and from 76 to 355 us. A kernel that decodes and accumulates in one pass, in float32, was not tried.
The centers take 64 KiB at 64 dimensions, and at most 256 KiB.
