# W23: a search for a rare, small component has a recall of 0.17 (open)

**Found by** a model tester of the fixes to vector search.

**How it showed.** Records had 32 dimensions of about 300, and 32 tags that were 1 in 0.3% of them. A `dot` search for one tag had a
recall@10 of 0.17, and of 0.003 in 0.4.0. An exact search is right.

**Cause.** The codes round the tags to 0. All untagged records have the same distance, and after 128 of them the coordinator
[ignores the error margin](bug-W8-dominant-query-component.md).

**Fix.** None. A trial did not count ties between orthogonal embeddings. It gave this case a recall of 1, but only raises the sample to about 2,000
records, so a rarer tag would still be missed. Among 200,000 sparse records, a search with few nonzero products took 170 ms of CPU instead of 50 ms,
and 1,630 ms instead of 64 ms with `group_by`. A fix needs the index to store which dimensions have lost nonzero components.

**Test.** `test/knownbugs/scripts/w23_ties_hide_rare_components.py`, as an expected failure.
