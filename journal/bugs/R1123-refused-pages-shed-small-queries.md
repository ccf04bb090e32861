# R1123: pages that lacked memory made the Go client shed small queries

**Found by** a model tester. No release had it.

**How it showed.** 200 callers of one client read pages of 100 records of 20 KB. 9 to 16% of its queries for one record then failed without being sent, although the nodes served those of another client.

**Cause.** Both are plain queries, and the client's shedder counted every `OVERLOADED`: also a lack of memory for one response, and the client's own limit of reads.

**Fix.** For plain queries it counts only the refusals by a saturated queue, as a coordinator does. The other classes hold only costly queries, and are unchanged.

These are three alternating runs on three nodes of 256 MiB, which shared three cores with their clients.

| load | client | pages served | small queries that failed | median of another client, ms |
|---|---|---|---|---|
| 200 callers of 100 records | old | 1,317 to 1,495 | 32 to 41 of about 320 | 9 to 12 |
| | new | 1,708 to 1,799 | 0 of about 280 | 57 to 62 |
| 3,000 callers of 1 record | old | 44,942 to 50,946 | 111 to 130 of about 220 | 47 to 58 |
| | new | 44,455 to 48,909 | 66 to 96 of about 185 | 94 to 104 |

**Cost.** The last column: such a client no longer yields to others, as in 0.6.0.

**Test.** `TestOnlyASaturatedQueueShedsPlainQueries`.
