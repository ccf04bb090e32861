# W503: with 4-bit codes, searches among near-duplicates miss neighbors

**Found by** a model tester.

**How it showed.** Recall@10 was 0.62 to 0.91 in groups of 200 to 400 nearly equal embeddings, if those were under a tenth of the index.

**Cause.** A group's first members get coarse codes before its anchor exists. Their errors exceed the group's extent, so edges and 1-bit codes place them behind all later members.
`MayHideNeighbors` measured every match for that, but only if an eighth of the index was dense.

**Fix.** `ComputeDenseRadius` is the distance within which such an error can matter: 0.18 times the query's length, which is the existing definition of a dense group.
A beam that ends within it hands over to the cells, and the cells always propose every row within it. So the cost follows the size of the group, and `MayHideNeighbors` is gone.
Dropping only its condition on the share was rejected: three near-duplicates in a beam would then have caused a scan of the whole node.

With a large common offset, that radius holds the whole index. Among 300,000 such rows, a first version measured 29,000 codes in 9 to 12 ms. So if a sample shows that the radius holds
over 8,192 rows, their extent takes the place of the query's length, and no search measures more than 8,192 rows for it. Among 100,000 rows, a search now takes 1.4 to 1.6 ms at a recall of 0.993.
It took 63 to 67 ms before this fix, because it measured every match.

The few coarse rows of such a large group could still be missed, until [W800](W800-first-members-of-a-large-group.md). Among 30,000 rows with a common offset, 19 of about 70 were not found by their own embeddings.
Their lower bounds precede all other rows, which misled the audits until [W680](W680-audits-report-a-false-low-recall.md).

**Test.** `TestShortCodesAmongNearDuplicates` compares seven mixed sets with the true neighbors. Its lowest recall was 0.867 before, and is 1.000. The sets are also in the matrix.
`TestShortCodesAfterDrift` has a lowest recall of 0.987, as it had with the scans.

**Cost.** These are unfiltered searches among the duplicates of 30,000 records. Recall is that of the codes, as in the matrix. The other cases of the matrix keep their limits.

| set | recall before, after | codes | 1-bit codes |
|---|---|---|---|
| 1% in groups of 60 | 0.964, 1.000 | 467, 622 | 8,350, 14,453 |
| 8% in groups of 200 | 0.776, 1.000 | 586, 888 | 6,400, 14,293 |
| 8% in groups of 400, 768 dimensions | 0.664, 1.000 | 913, 1,140 | 6,803, 10,230 |
| 9% in one group | 0.060, 1.000 | 3,775, 4,058 | 18,773, 18,957 |
