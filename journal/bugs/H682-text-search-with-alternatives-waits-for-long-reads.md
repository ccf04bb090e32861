# H682: a cheap text search with a prefix, a correction or a synonym waited for long reads

**Found by** a model tester, in a review of [H367](H367-costly-text-search-stalls-the-index.md). Release 0.6.0 has it too.

**How it showed.** Three nodes of 512 MiB held 60,000 listings, and 60 clients sent costly facets or queries. A search that scored 85 rows then took 1 to 4 s, or got `OVERLOADED`,
although searches must not wait for long reads. Among 40,000 listings it took 0.02 s.

**Cause.** A query with alternatives reserved 35 bytes for each document of the largest segment, whatever its terms. From about 55,000 documents on, that exceeded the 2 MiB
of a small read. The search then needed the scan memory of long reads, and waited in their queue once for each interpretation of its text.

**Fix.** The evaluator's two sets of candidates share their temporary buffers, and no buffer grows beyond a full segment. A search therefore needs at most 1.8 MB without its filter.
The estimate also follows the postings of the terms, which the dictionary counts, so rare terms leave room for a large filter or a vector search.

**Test.** `TestSearchWithAlternativesIsASmallReadInAFullSegment` and `TestBuffersStayWithinTheirEstimate`. Beside the same costly reads, the median search now takes 0.02 s or less,
also with terms that every listing has.

**Cost.** One further lookup in the dictionary for each term.

**What remains.** Frequent terms with alternatives can still exceed 2 MiB together with long lists in a filter, or as the `$text` of a vector search. That matters only if long reads hold most of the scan memory.
