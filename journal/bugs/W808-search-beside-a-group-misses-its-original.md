# W808: with 4-bit codes, a search beside a group of near-duplicates missed the original

**Found by** a model, while it measured [the cost of such searches](../near-copies.md).

**How it showed.** One of 20,000 listings of 768 dimensions got 60,000 copies with a noise of 0.1. For queries with a noise of 0.3, recall@10 was 0.925.
The original is the nearest record to such a query, and 29 of 40 searches missed it.

**Cause.** As in [W800](W800-first-members-of-a-large-group.md), the error of its code puts it behind all copies in the cells. The remedies ran only for a query within the group.

**Fix.** The scan for coarse rows also follows a search whose results have the codes of a dense group, wherever its query is. Recall is then 1.000.

**Test.** `checkSearchesBesideGroup` in `TestShortCodesFindTheFirstMembersOfALargeGroup`.

**Cost.** The coarse rows now fill the first lists, so those searches take 2.9 scans instead of 2.0, and 14 to 17 ms instead of 8 to 10.
None of 4,000 searches among 100,000 `hard` or `clustered` listings of 768 dimensions ran that scan. A node without cells omits it for a query outside the group.
