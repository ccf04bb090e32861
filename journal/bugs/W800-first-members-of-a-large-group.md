# W800: with 4-bit codes, searches missed the first members of a group of over 8,192 near-duplicates

**Found by** the author of the fix of [W503](W503-4-bit-codes-lose-near-duplicates.md).

**How it showed.** A converted index got 24,000 nearly equal embeddings of 256 dimensions. Of the first 300, up to 59 were not found by their own embeddings.

**Cause.** The first members have coarse codes, and the cells hold each row at the point that its code represents. That is behind all later members, and a search measured only 8,192 of those.
The coarse codes that a beam did reach have bounds of 0. They filled most of it, so it missed ordinary members too.

**Fix.** A search in such a group scans the cells a second time, for the rows whose error exceeds 0.4 times the residuals of the nearest cells. It visits only the cells that have one,
and widens their bounds by that error. A cell's largest error is computed by the first search that needs it, and forgotten when its rows change. Nothing is stored, so existing indexes gain too.
A beam of which over an eighth is coarse hands the search over to the cells.

| option | result |
|---|---|
| Measure the whole group | Rejected in W503: its cost grows with the group. |
| A list of coarse slots for each group, as [int8 codes have for each center](K21-codes-before-their-center.md) | Not built. A group has thousands of anchors, and inserts keep adding coarse codes, so each list would need its own invalidation. |
| Encode the coarse rows again from the base store | Not built. It needs the same detection, and the rows are missed until the builder has done it. |
| The second scan alone | It left 11 of the 300 unfound with a common offset. **Wrong guess:** that those were coarse too. Their errors were ordinary, and the beam had missed them. |
| Count a slot of the beam as coarse if its bound is within the dense radius | At a noise of 0.05, coarse bounds lie beyond it, and the planner took them for distinct neighbors. The best record was missed in 67 of 1,200 searches for a member, early or late. Comparing the errors instead leaves none. |
| Give the findings of a scan of cells upper bounds | **Wrong guess** at the cause of those 67, which the graph had answered. It changed none, and measured up to twice the codes. |

**Test.** `TestShortCodesFindTheFirstMembersOfALargeGroup`. The lowest recall of `TestShortCodesAfterDrift` stays 0.987.

**Cost.** These are sums over the scans of one search for one of those 300 members, in one run each. [W808](W808-search-beside-a-group-misses-its-original.md) covers a query outside the group.
A node that has given up its cells measures every match for a query within one.

| group | missed: before, after | codes | 1-bit codes |
|---|---|---|---|
| a common offset, `l2` | 4, 0 | 3,393, 8,817 | 25,477, 44,814 |
| noise of 0.1, `cosine` | 0, 0 | 4,838, 5,348 | 29,445, 36,215 |
| noise of 0.02, `l2` | 59, 0 | 17,065, 44,402 | 29,472, 70,825 |
