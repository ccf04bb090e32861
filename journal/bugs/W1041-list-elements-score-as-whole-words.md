# W1041: each number of a list scored as a whole word

**Found by** a model developer, in the relevance benchmark. No release had it.

**How it showed.** After the fix of [W302](W302-comma-separated-sizes-form-one-term.md), SciFact's nDCG@10 with `auto` fell from 0.6966 to 0.6954. An abstract with `3,4,5-trisphosphate` overtook the judged one by the query's `4`.

**Cause.** A list counts as one term toward its field's length, but each element counted as a whole occurrence. So a list of n numbers got n occurrences for the length of one.
`size 38,39,40` scored as high for `39` as `size 39`, and higher than `size 38 39 40`.

**Fix.** The elements of a list share one occurrence. The rule has no parameter, and was chosen before it was measured. The matches are the same, so W302 stays fixed.
It changes impacts of version 2 of the analyzers, which no release has stored.

Dropping the elements of a list that a hyphen joins to a word was rejected without a measurement: it fits this one query, and loses `38,39,40-size`.

| nDCG@10 from `BenchmarkRelevance` | WANDS 0.6.0 | before | after | SciFact 0.6.0 | before | after |
|---|---|---|---|---|---|---|
| Any term | 0.7297 | 0.7297 | 0.7297 | 0.7000 | 0.7000 | 0.7000 |
| with corrections | 0.7288 | 0.7288 | 0.7288 | 0.7011 | 0.7011 | 0.7011 |
| with corrections and the default `mean_length` | 0.7346 | 0.7346 | 0.7346 | 0.6865 | 0.6865 | 0.6865 |
| `auto` with corrections | 0.5987 | 0.5987 | 0.5987 | 0.6966 | 0.6954 | 0.6966 |

**Test.** `TestElementsOfAListShareOneOccurrence`.
