# Model review of the promises of 0.4.0

A model that wrote none of the product's code checked recorded histories against the [list of promises](independent-check.md#promises-and-their-checks),
its [additions](upgrade-and-fault-review.md) and those below. It also wrote the two fixes and the changes to the tests, which no other model has reviewed.

| promise | check | planted bug that it detects |
|---|---|---|
| Lists are returned as written. `in`, `all`, `not_in`, `exists`, `$id` and `$or` select the right records, also in purges. | History | An index keeps removed elements. An `$or` counts a record twice. |
| Each facet count is exact and in order. No omitted value has a higher count, unless the facet is called incomplete. | History | Facets from a stale index. A sum lacks one node's count (new). |
| No search page repeats a record, at any node. A full page has a cursor. Exact pages omit no nearer record. | History | A cursor forgets a record. |
| A group's limit holds across pages, and a result is short only for lack of values. | History | A stale candidate hides its group. A cursor forgets its groups (new). |
| Facets, pages and groups take `allow_partial`. | History (new) | A partial result lists no shard (new). |
| A patch never creates a record. A finished purge leaves no match. | History | One for each (new). |
| The feed skips no change. A backup holds one moment of each shard. | History | One for each (new). |
| The limits of lists, filters and facets. A cursor is refused with another request. | `test/conformance`, by name only | |

Not checked here: recall, also that of approximate pages and groups; `like_id` under faults; the depth limit of 1,000; the 30 s for tombstones;
F1 and F2 at full size. The checker accepts `incomplete_facets` whenever it is set.

## Histories of over a million records

The harness had no such mode. Its checker evaluated every id for every query, which would be over 10^10 evaluations for one run.
Records outside the history would have been cheap, but no count, facet or exact search could then be checked. Instead all records are in the history, and
share 2,000 combinations of fields. Ids with one put and equal fields and times are evaluated together. An exact search is still compared with the distance of every match.
With 60,000 such records, the four planted bugs of the feature workload were still detected.

Three mistakes in the new mode each cost a run, which showed nothing:

- The load sent some batches only to the node that joins later.
- It waited 2 minutes for a node that had lost power, and so closed no connection.
- With the same hot ids for 3 minutes, the checker enumerated the subsets of 21 unknown outcomes until the test timed out.
  That run also refused 73% of its answered queries for a dropped index, so the mode now drops one index at a time.

## What failed

**During an upgrade, a move to a slow node never finished (fixed).** In upgrade seed 60008, at a load average of about 180, a joining node called itself slow.
A slow node imitates an apply backlog, so that a leader of 0.3.0 gives it no leadership. Such a leader also promotes no learner with a backlog.
A learner now sends only the flag that 0.3.0 ignores. `TestShardMovesToASlowNodeDuringAnUpgrade` timed out without the fix, and passed 3 times with it.

The first version of that test failed with the fix too. Under continuous writes, a learner whose syncs take 500 ms is always more than two heartbeats behind,
so its leader does not promote it. That was observed with a leader of 0.3.0, and 0.4.0 has the same rule. It remains: the move waits until the disk recovers or the writes pause.

**A planted bug went undetected.** With 2,700 records, the count of an `$or` that took a record twice was right in all 76 requests of one run.
The likely cause is that the planner scans so few rows instead of walking the alternatives' indexes. The workload now also has
overlapping alternatives with about 10 matches. The first request that showed the bug came 0.7 s into the next run.

**An idle cluster moved a shard back and forth, which broke P5 (fixed).** With seed 95, four nodes held 1,024,660 records in three shards. The largest moved between two nodes
8 times in 5 minutes, and did not stop. For 2 minutes each, `verify` found a recovering replica, and `tombstone_count` stayed above 0. No answer was wrong.

The argument that balancing terminates assumes constant capacities, but a node's reported capacity falls as it takes records. Which structure takes that memory was not examined.
The node with the shard reported 1,684,336 and the other 1,746,623, a difference above the planner's hysteresis of 3%. An emptied node reported 1,959,955.
An optional move now ignores up to a fifth of the destination's capacity, if the source has less. That is a margin: a larger fall would still cause such moves,
and nodes that differ by less are balanced as equals. A capacity that is independent of the contents would be exact, and was not tried.

With four local 384 MiB nodes and one shard of 230,000 records, a replica moved about every 10 s before the fix. After it, none moved in 90 s.

## Runs

Local runs shared a 32-core VM with other work, at load averages of 50 to 290. Separate machines were six 3-core AMD EPYC VMs and one for the clients. Each seed ran once for each commit.

| commit | local test | seeds | result |
|---|---|---|---|
| 63f23a1 | The whole long set with upgrades, at 12 seeds instead of up to 200: 195 histories | 60001 to 60012 | the first two failures above |
| 2961fa1 | 1,150,000 records: 1,276,906 successful write attempts, 26,777 answered queries | 61001 | passed |
| ce9a8a5 | The seeded tests, upgrades, `TestEveryFault` and the planted bugs: 79 histories | 62101 to 62106 | passed, and detected all 19 |
| ce9a8a5 | 1,150,000 records: 1,356,736 successful write attempts, 47,259 answered queries | 62001 | passed |
| e52fe84, with both fixes | `TestSeededSchedules`, `TestSeededFeatureSchedules` and crashes in moves: 15 histories | 63001 to 63006 | passed |
| e52fe84 | 1,150,000 records: 1,283,452 successful write attempts, 27,676 answered queries | 64000 | passed |

| commit | separate machines | seed | power losses | acknowledged writes | answered queries | result |
|---|---|---|---|---|---|---|
| 63f23a1 | 768 dimensions, 160 MiB | 94 | 4 of all nodes, 2 of one | 137,294 | 24,009 | passed |
| f5cbd19 | 1,150,000 records and 350,117 more, 896 MiB | 93 | 3 of all, 2 of one | 1,720,703 | 48,385 | no verdict: the test timeout of 20 minutes ended the checker |
| ce9a8a5 | 64 dimensions, 144 MiB | 96 | of one, two and three nodes | 88,464 | 16,430 | passed |
| ce9a8a5 | 1,150,000 records, 832 MiB | 95 | 3 of all, 2 of one | 1,331,447 | 38,047 | P5 failed, as above |
| e52fe84 | The same, on 4-core VMs | 95 | 1 of one under writes; 3 of all and 1 of one afterwards | 1,312,617 | 36,348 | passed |
| e52fe84 | 64 dimensions, 144 MiB, 4-core VMs | 98 | 3 of all, 1 of one | 65,971 | 13,288 | passed |

The large runs on separate machines also had 2 partitions, a pause, disks at 100 IOPS, an emptied directory, splits, decommissions and 12 purges. No shard was without writes for more than 4.8 s,
and no node logged an error. In the first two, one backup that the faults delayed was ended after 2 minutes. A dropped index still refused 31% to 46% of the queries that reached a node in the large runs.

The second run of seed 95 is weaker than the one that failed. Its faults started 2 minutes late by mistake, so all but the first fell after the last write.
It also ended with four equal shards, which would not have moved without the fix. The evidence for that fix is the local comparison above, and its unit test.
