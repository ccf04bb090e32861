# H367: one text search with costly boost filters blocked the index of every node

**Found by** a model tester.

**How it showed.** Beside one legal search with 46,000 values in its boosts, an edit with its count took up to 11 s at each of three nodes.

**Cause.** A read of the text index ended a slice only between two segments, which have up to 65,535 records, and charged a constant for each row.
Filters, boosts, their levels, counts, facets and samples all tested a whole segment under the lock.

**Fix.** `rowtable.Source.MaxRowsPerSlice` follows the cost of a row, as in every other read, and each visitor resumes within a segment.
A search notes the candidates for which a slice has no room in a bitmap of 8 KiB, and scores them again later. Keeping their scores instead would have added half to the scratch memory of every search.
Levels and the sample of a segment cannot be divided, so they are used only if they fit 64 slices. The reads of one call, as in a suggestion or a hybrid search's edit check, now become long together.

Slices still double in each further round, so that a writer cannot keep a read from ending, but only up to 64 times their rows. A very costly read beside many text edits may therefore end at its timeout.

**Test.** `TestEveryTextReadLimitsTheCostlyRowsOfASlice`, `TestBoostsAndTheirLevelsStayWithinTheRowsOfASlice` and `TestConsecutiveReadsOfARequestBecomeLongTogether`.
The model tests now end a slice after 5 rows, with edits and merges between any two.

**Cost.** None that exceeds the noise. These are the mean CPU times in µs of `BenchmarkSavedIndex` for 1,000,000 listings from WANDS, in three alternating runs on one core of a busy AMD EPYC.

| read | before | after |
|---|---|---|
| top 20, all terms | 92, 92, 76 | 94, 93, 74 |
| top 20, any term | 135, 131, 113 | 147, 115, 103 |
| top 20, all terms, 20% filter | 116, 117, 111 | 125, 127, 97 |
| top 20, all terms, two boosts | 202, 219, 212 | 229, 231, 182 |
| count, all terms | 82, 85, 82 | 90, 83, 72 |
| count, any term | 97, 98, 87 | 123, 100, 106 |
