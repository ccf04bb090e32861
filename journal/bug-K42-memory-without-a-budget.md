# K42: memory without a budget

**Found by** model testers who read the documents. A model developer tried it on three nodes, with each load sent to one node for 6 s, once.

**Outcome.** Two parts reproduce: [B23](bug-B23-index-query-goroutines.md), which is fixed, and [B24](bug-B24-grpc-calls-before-admission.md), which is open.
The other loads stayed below the limit:

| nodes | load | highest VmHWM, MiB |
|---|---|---|
| 128 MiB, full | 6,000 gRPC reads of 122 KB, with and without a majority | 104 |
| 128 MiB, full | 100 searches with `k` 1,000 and `ef` 4,096 | 103 |
| 128 MiB, full | 16 counts with a 2 MB filter | 103 |
| 128 MiB, 1,000 records of 4,096 dimensions and 15 KB | 16 to 200 reads or searches of 100 to 1,000 records | 89 |
| 512 MiB, 1,024 shards, 20,000 records | 5,000 gRPC searches or counts, the counts also without a majority; 100 large searches, queries or facets | 167 |

Full 512 MiB nodes, 64 lists, large writes and a scan above its whole budget were not tried.

**K39** reproduces only for floods. While one client sent filters of 6 to 8 MB, or 16 sent 2 MB, every get and count of another client succeeded.
During thousands of concurrent calls, some got `OVERLOADED`, which is retryable: all clients' reads share one budget.
