# H69: concurrent large reads made each other fail

**Found by** a model tester of stress, as a lead: of 393 large reads from 16 clients, one succeeded. A model developer reproduced it.

**Cause.** There were two, and in both a request was admitted with a part of the memory that it needed.

- A read of several rounds started whenever its first round fit the budget. New reads kept the budget above the ceiling on large responses, so those in progress were refused.
- A large filter reserved its decoded size, and its copies later. Two filters each held what the other needed, until both timed out.

**Fix.** Beside other reads, a read of several rounds starts only below that ceiling. A read with a body above 256 KiB reserves the filter's copies together with the body.

These are the successes in 6 s at one of three 128 MiB nodes, in single runs on a busy machine. Records had 4,096 dimensions and 15 KB of payload, except in the last row.

| load | before | after |
|---|---|---|
| 16 HTTP clients read 1,000 records each (one client alone: 4) | 2 | 9 |
| 200 gRPC clients read 100 records each | 14 | 224 |
| 16 HTTP clients count with a 2 MB filter | 1 | 153 and 219 |

**Tests.** `TestReadOfSeveralRoundsDoesNotStartWithoutRoom` and `TestConcurrentLargeFiltersDoNotBlockEachOther`.

**Cost.** A large filter holds its whole reservation while it arrives. An HTTP body without `Content-Length` still reserves in steps.
