# W7: one huge embedding made `dot` searches return no records

**Found by** a model tester of queries.

**How it showed.** After a first record with components of 3e38, and 50,000 ordinary ones, 40 of 40 filtered searches were empty.
They stayed so after its delete and a restart.

**Cause.** The origin of the cells was the mean of a sample that included that record. Its product with the query was clamped to the
range of float32, and "no limit yet" was converted like a distance, so the limit excluded every row.

**Fix.**
- No limit excludes no row, and the product with the origin and the query's length are float64. Cells with any origin now answer, if slowly.
- The fit ignores embeddings that are 100 times farther from the sample's median than most.
- A load discards saved cells whose origin is such an outlier, and the builder fills new ones. The stored form is unchanged.

Three related mistakes showed in tests. Under `l2`, one large row made its cell look so diffuse that it was visited last: the penalty now uses the
geometric mean. Under `dot`, rows beyond the range of the space were in a cell that no search preferred (recall 0.75): such cells come first now.
Cells of embeddings below 1e-30 are not used.

**Test.** `TestCellsWithDistantOriginAnswerAndAreReplaced` and `TestLargeEmbeddingsDoNotHideTheirCells` fail on 0.4.0.

**Cost.** While discarded cells are filled again, filtered searches measure every match.
