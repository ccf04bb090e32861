# Searches among nearly equal embeddings

Hardware: 4 cores of a busy AMD EPYC VM with AVX2. Each figure is the mean CPU time of 10 or 20 searches in one run, and equal runs differed by up to 1.4x.

## Problem

A search among 200,000 nearly equal copies should cost at most 3x a plain one. [It cost 60x to 580x](bugs/H204-search-reads-every-copy.md).
The index has 400,000 x 768 clustered listings under `cosine`, of which 200,000 are one embedding plus isotropic noise of a given relative length.
A query is another *copy*, or lies *beside* the group, with noise of 0.3. A plain search takes 0.2 to 0.3 ms.

## What the target's budget buys

The order within the group depends on noise in 768 independent directions, so a graph has no neighborhoods to follow. With int8 codes and noise of 0.1, against the true neighbors:

| method | codes read | recall@10: copy | beside |
|---|---|---|---|
| a beam of 100, which reads 3x the codes of a plain search | 2,700 | 0.18 | 0.04 |
| a beam of 2,048 | 30,000 | 0.58 | 0.24 |
| **the planner's scan of cells** | 15,000 to 24,000, and 380,000 of 1 bit | 0.995 | 0.99 |

So the target and the recall of 0.95 exclude each other, and the recall wins. The attempts below lower the cost of examining every member.

## Half of a group never got its anchor

An index keeps int8 codes if a tenth of its records are such copies. A large node has converted before a group is that large, so the copies were added to a converted index of 100,000 listings.

**Wrong guess:** that one search of the index is the cost. Its 100 candidates held 9% of the true neighbors, and 3,000 held 46%. The coordinator would still find them, but only by widening its scans up to an exact one.
About 100,000 members had a code relative to the origin, with 9 times the error, although the group had an anchor.

A slot inherits the anchors of its neighbors, which it finds with a first code relative to the origin. Nearly equal points have correlated rounding errors, so other such codes seem nearest. Once
a few dozen existed, they were the only neighbors. The first code could use the anchor of the worker's previous slot, but any other write in between cleared that.

| option | result |
|---|---|
| Scan all anchors if the neighbors are far nearer than the chosen one | Not built. Each small group of relisted items would add the 160 µs of that scan to an insert. |
| **The table keeps the last 16 anchors of dense codes, and the first code considers them** | 100 candidates hold 99% to 100% of the true neighbors. Data without dense groups leaves the list empty. |

That alone lowered one case of `TestShortCodesAfterDrift`, offsets that drift, to a recall of 0.94. A slot was linked again only if its second code was dense and its first was not, and now the first often was, against an outdated anchor.
It is now linked again if the second code is dense and has under half the error. Lowering the number of suspect codes that cause a full scan changed nothing.

| drifting offsets, 6 other seeds with 3 filters | lowest recall |
|---|---|
| before | 0.927 |
| with the recent anchors | 0.970 |
| and the new condition | 0.995 |

A fine code also had its own call of a kernel that always computes four rows. The fine codes of one anchor now share a call, with the same results.

The last table repeats the coordinator's loop on the index: it widens the scan until a bound excludes a better result. The first two rows gain from the anchors, and the others from the shared calls.

| noise, query | index ms: before, after | scans | base reads |
|---|---|---|---|
| 0.1, copy | 300, 94 | 6.0, 2.6 | 1,770, 92 |
| 0.1, beside | 152, 26 | 5.0, 2.1 | 20,300, 62 |
| 0.002, copy | 191, 134 | 3.0, 2.8 | 98, 98 |
| 0.002, beside | 122, 111 | 2.0, 2.0 | 48, 48 |

`TestLateNearCopiesShareTheAnchorOfTheirGroup` needs 101 to 141 reads, and needed 538 to 598.

## Splits of cells that never ended

The long test above hung, also without these changes, on embeddings with a timestamp under `cosine`. Their differences are far below the rounding of a centroid, so the luckier centroid attracts all rows.
A split passed its rows to the cells around it, which overflowed and split in turn: 14,000 replacements in 25 s among 8,000 rows, without an end. The builder of a node would have stopped there.

Once `Maintain` has moved 8 times the rows of the cells that were due, rows go only to the successors of their cell. Those either shrink or defer their next split, so the loop ends.
`TestShortCodesAfterDrift/timestamp_768,cosine` is the regression test. A smaller data set did not reproduce the hang.

## What failed

| idea | result |
|---|---|
| Skip a cell that the triangle inequality excludes | It saves 38% to 47% of the 1-bit codes, and 0% to 25% of the time, within the noise. The [search mix](search-cost.md#three-nodes-of-1000000-records) gained nothing. Removed. |
| Reject a row from a prefix of its code | Not built. On paper, half of an isotropic code passes 13% of the rows, and so saves about 40%. Extended codes are not rotated, so the bound would not hold for all data. |
| End a scan once its results all have a bound of 0, and scan for [coarse rows](bugs/W800-first-members-of-a-large-group.md) first | No gain among 60,000 copies with 4-bit codes: 28 to 31 ms before and 29 to 35 after at a noise of 0.002, and 14 to 16 against 18 to 19 at 0.1. The first scan became free, but lost the extra candidates that had spared a third. |
| Order only the first candidates of each step, since their heap is 24% of the time | 29 to 33 ms against 29 to 35, which is within the noise. Not kept. |

## What remains

A search still costs 50x to 600x a plain one.

- With int8 codes, one search takes 14 to 20 ms at a noise of 0.1, and 105 to 140 ms at 0.002. There a cell's centroid or the query has a rounding error above the noise, so the 1-bit codes exclude nothing.
  Decoding each extended code and computing its distance in float64 is half of that time. Centroids of higher precision would change the stored format.
- With 4-bit codes, the first few dozen members keep coarse codes. They fill the first list of candidates, which causes the second and third scans.
