# K42: memory without a budget

**Found by** model testers who read the documents. A model developer tried it on three nodes, with each load sent to one node for 6 s, once.

**Outcome.** Two parts reproduce: [B23](B23-index-query-goroutines.md), which is fixed, and [B24](B24-grpc-calls-before-admission.md), which is fixed too.
The other loads stayed below the limit:

| nodes | load | highest VmHWM, MiB |
|---|---|---|
| 128 MiB, full | 6,000 gRPC reads of 122 KB, with and without a majority | 104 |
| 128 MiB, full | 100 searches with `k` 1,000 and `ef` 4,096 | 103 |
| 128 MiB, full | 16 counts with a 2 MB filter | 103 |
| 128 MiB, 1,000 records of 4,096 dimensions and 15 KB | 16 to 200 reads or searches of 100 to 1,000 records | 89 |
| 512 MiB, 1,024 shards, 20,000 records | 5,000 gRPC searches or counts, the counts also without a majority; 100 large searches, queries or facets | 167 |

Full 512 MiB nodes, 64 lists and large writes were not tried.

[K39](K39-calls-crowd-out-reads.md) has its own entry. While one client sent filters of 6 to 8 MB, or 16 sent 2 MB, every get and count of another client succeeded.

## A scan above its whole budget

**Symptom.** A full 128 MiB node with 64 keyword fields reached 156 MiB. It got 30 reads, one at a time, whose filter had 16 alternatives of 64 conditions with 125 values each.

**Cause.** Such a scan runs alone, but its compiled filter took 342 bytes per value: a copy of each value, an interval of the index for each, and a bitmap for each condition.

**Fix.** A predicate aliases the filter's values, only the walk that is chosen retains its intervals, and a filter has at most 16 bitmaps. The same run peaked at 118 MiB.
With int64 fields, the peak went from 118 to 110 MiB. Each was run once. The scan still exceeds its budget, and uses the room that the runtime has for garbage.

**Test.** `TestLargestFilterCompilesToAFewBytesPerValue` allows 100 bytes per value. Without the fix it measured 233 for integers and 342 for keywords.

**Still open.** The excess is not reserved anywhere. Taking it from the request memory would refuse the request that it serves, as in [R23](R23-legal-filter-is-refused.md).
`u25_scan_exceeds_its_budget.py` shows it: 123,120 integers compile to 7.9 MB, and the budget has 4.6 MB.

**Second attempt.** Hash tables with two buckets for each value instead of four compiled that filter to 3.9 MB. That passes the script, but is no fix: a large scan may hold only 3.5 MB of the budget,
and by calculation the intervals of a walk add 2 MB and the bitmaps 1 MB. It would also give the lists of all filters more collisions, so it was not kept.

**Cost.** A walk computes its intervals twice, and a scan tests keyword conditions beyond the 16 bitmaps without one. Neither was timed.

## A status that a slow reader holds

**Symptom.** Clients sent `GET /v1/status` to an empty 128 MiB node with 1,024 shards, one after another for 9 s, and read only the status line. The sockets had 16 KiB of send buffer.
320 of them raised the heap from 16 to 45 MB, which is all that the runtime has.

**Cause.** The HTTP server estimated only records and write results, and took any other response for 0 bytes. Both servers also sent a status for which the request memory had no room.

**Fix.** Every HTTP response is charged. A status or a list of routes above 16 KiB is charged once for all calls that share it, because a charge for each would refuse the many clients that wait for one collection.
Those that find no room may take a further eighth of the request memory, so a node that is short of memory still answers. Beyond that they get `OVERLOADED`, and slow readers get the strict timeout.
The same load then left 32 MB of heap, with 600 clients, in two runs.

**Tests.** `TestUnreadStatusIsChargedOnce` and `TestUnreadStatusesAreBoundedAndLeaveRoomForOtherRequests` fail without the fix.

**Cost.** While about 100 such readers held a status each, the status requests of other clients were refused too: 388 of those 600. Health checks succeeded.
