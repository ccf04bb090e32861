# R112: searches that read thousands of candidates waited 3 s for memory

**Found by** a model reviewer of the documents.

**How it showed.** A scan may wait up to 500 ms. Among 64,000 copies of one embedding, 26 of 48 exact searches got `OVERLOADED` after more than 2.5 s.

**Cause.** Since the fixes of [H64](H64-tied-searches-refuse-each-other.md) and [H76](H76-retried-searches-never-queue.md), such a search waits for a permit, and a 128 MiB node has one.

**Fix.** It waits 500 ms. The refusal's retry delay is 500 ms for each scan that was waiting at its arrival, itself included, and at most 4 s.

One 128 MiB node on four cores, with HTTP clients that retry after that delay for 25 s. One search takes 0.5 s. Each cell has two runs.

| wait and retry delay | 8 clients: last answer, s | 80 clients: answers, and the last in s | refusals | slowest refusal, s |
|---|---|---|---|---|
| 3 s and 1 s | 4.6, 5.2 | 51 by 27.9, 52 by 27.9 | 404, 410 | 4.1, 4.2 |
| 500 ms and 1 s | 4.7, 4.3 | 24 by 26.0, 29 by 25.8 | 1,757, 1,811 | 1.2, 1.6 |
| **500 ms and a delay that follows the queue** | 4.6, 4.6 | 49 by 25.3, 47 by 25.3 | 366, 368 | 1.2, 1.1 |

A refusal takes longer than the wait because the search has first read its initial candidates.

**Test.** `TestLongScanWaitsBrieflyForAPermit`.

**Cost.** A few concurrent clients are refused more often: 6 times instead of 1 or 2 among 8 clients. The searches still run one at a time.
