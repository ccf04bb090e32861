# The cost of an idle node

## Problem

200 idle nodes took all of an 8-core machine. The first guess, an exchange between all nodes, was wrong: a node
cost 35 ms/s among 30 and 41 ms/s among 200. A trace showed about 190 goroutine wake-ups a second from a dozen timers and the
heartbeats. Each costs several context switches. After the changes below, the Go runtime's monitor thread was still a quarter of the profile.

## Changes

Single runs of 30 nodes on 14 busy cores of an AMD EPYC VM. Each row adds to the one above.

| change | CPU per node, ms/s | time slices a second |
|---|---|---|
| before | 35.5 | 1,139 |
| most timers aligned to the wall clock; an idle Raft host wakes every 100 ms, and answers heartbeats in the frame of its own | 21.2 | 667 |
| background barriers and the report exchange aligned too | 13.3 | 361 |

200 nodes on one otherwise idle 8-core VM, with `--memory-limit 128MiB`:

| | before | after, two runs |
|---|---|---|
| CPU per node | 40.9 ms/s, which is the whole machine | 19.4-19.7 ms/s |
| resident memory, of which private | 39 and 17 MiB | 45 and 17 MiB |
| time for `init` | 6 s | 5-6 s |

With 50 writes, 50 key reads, 5 searches and 5 queries a second, every request succeeded and every answer was right. Write p99 was
101 ms and search p99 471 ms. The machine was saturated, and some groups held elections. Ten times the writes also succeeded, with
a search p99 of 2.6 s. The builder's and the store's timers were aligned afterwards, and that was not measured.

## Not built

Stopping the heartbeats of idle groups would remove most of the rest. A paused leader would then be noticed only
after the next request, and the barriers that prove freshness need two rounds a second anyway.
