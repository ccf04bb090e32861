# The cost of the request path

## Problem

A search cost 500-850 us of CPU over three nodes, of which the graph took 30-60 us. A lone Raft entry cost
about 1,000 us. Profiles showed system calls, thread wake-ups and goroutine hand-offs, not computation.

The roofline is a count of frames and syncs. Sending and receiving a frame costs about 30 us here (a follower's
barrier is two frames and 60 us), and a write with `fdatasync` 70-160 us. A lone entry needs four frames and three
syncs, about 500 us. A lone search needs four frames for its barriers. Only sharing them gets below that.

## Measurements

All figures are from six cores of a shared 32-core AMD EPYC VM, which ran the nodes and the driver, over loopback,
on ext4. The machine's load average was 20-130, and equal runs differ by up to 30%, so small gains are not resolved.

Each row adds to the one above. Three nodes, 10,000 listings, three alternating runs, CPU of all nodes. Writes are
1,000 batches a second of 6 price edits, so each shard gets about 2 changes per call, as in a 60-node cluster.
Searches are closed-loop, 64 at a time.

| change | us per change | write p50, ms | us per search |
|---|---|---|---|
| before | 493-540 | 2.2-2.4 | 302-369 |
| framed streams instead of gRPC between nodes | 471-529 | 2.2-2.4 | 318-335 |
| one barrier round for all shards | 474-508 | 2.3-2.4 | 296-328 |
| small writes share an entry every 2 ms | 443-483 | 2.8-3.4 | 234-302 (not affected: noise) |
| followers apply in batches (writes); records encoded without reflection (searches) | 448-450 | 2.0-3.0 | 186-282 |
| only searches and queries wait for a round | 440-447 | 2.3-3.3 | 251-269 |

In isolation, three alternating runs each:

| work | before | after |
|---|---|---|
| lone barrier on the leader (framed streams) | 221-306 us | 125-163 us |
| lone barrier on a follower (framed streams) | 71-84 us | 59-66 us |
| lone 160-byte entry (framed streams, batched follower apply) | 943-1,128 us | 749, 849 and 1,418 us |
| encoding ten records of four fields | 15.0-16.5 us | 3.0-3.1 us |

Twelve nodes on the same six cores, two runs, before and after all but the last row: 323-338 and 283-315 us per change
at 100 batches a second of 100, and 3,480-3,680 and 3,170-3,350 us per search.

With 100,000 listings and 64 closed-loop callers, a price edit in a batch of 100 costs 31-36 us and a search 313-340 us.

One request at a time, one run, 5,000 listings. The earlier version was slower, but ran under a higher machine load.

| request | gRPC p50, us | HTTP p50, us | CPU, us |
|---|---|---|---|
| put | 1,187 | 1,203 | 2,154-2,185 |
| get | 448 | 428 | 587-629 |
| sorted query, 20 records | 645 | 638 | 1,013-1,033 |
| count | 480 | 480 | 780-795 |
| search | 566 | 558 | 888-899 |

## A whole search at 1,000,000 records

Three nodes of 3 cores, 64 closed-loop callers, ef 22, while other jobs saturated 14 other cores of the VM. The profile
is flat, and mostly cache misses. Shares are from one `pprof` profile before and one `perf` profile after, so they
compare only roughly.

| part | before | after | change |
|---|---|---|---|
| base reads, two thirds of it `pread` | 23% | 18% | 11.1 reads instead of 14 ([query-validation.md](query-validation.md)), and a bulk copy of each embedding |
| graph traversal | 12% | 11% | |
| slots to keys | 3.7% | 1.7% | The three cache misses of each slot overlap with those of the others. |
| building and encoding the response | 6.2% | 4.0% | gRPC gets each record already encoded, without a map of fields. Those were 27% of the allocated bytes. |
| Raft messages for barriers | 10% | 12% | |
| gRPC's reader and writer | 11% | 12% | |

Together, in three alternations of two passes each: 293-318 us before (`5ece5d6`, median 313) and 257-292 us after (`b26db9c`,
median 270), at a recall of 0.950 to 0.951 for both. Single runs with some of the changes differed by less than the noise.
Rounds 2 ms apart lost again: 307 and 322 us against 255 and 315.

## Decisions

- **Framed streams.** gRPC hands each message to a writer goroutine and from a reader goroutine. A `transport.Stream`
  writes on the caller's goroutine without blocking, below TLS, and queues only what the kernel refuses. It wins clearly
  only for barriers. It also knows a request's size before reading it, which gives peer calls a node-wide memory bound,
  and it can relay a call without decoding it. Snapshots still use gRPC.
- **One frame per peer per input.** Output is sent after a whole inbound frame, log sync or tick, for all groups.
- **A request reuses any barrier sent after it began.** This compares two readings of one monotonic clock and is not
  a lease. A search starts its barriers before the scan, and a sorted query needs one round instead of two.
- **Rounds and entries are spaced only under concurrency.** A single client never waits. Entries align to the wall
  clock, so that the shards of a node share syncs; a wrong clock loses only that.
- **A failed probe of a leader makes writes go through another voter,** until a probe succeeds.
- **A leader without a majority for 500 ms resigns and says so.** One that could send but not receive was replaced
  after about 1.6 s. Ten runs now took 597 ms on average and 649 ms at most.
- **Raft gets placeholders for uncached entries.** The applier loads committed ones. For a follower that is behind,
  the leader reads 1 MiB ahead on another goroutine. Only the check before a campaign still reads under the group's mutex.

## Tried and not kept

| attempt | result |
|---|---|
| Spacing the rounds of key reads too (commit 473c9d6, replaced in f93cec6) | By reasoning, it limits each of three or more closed-loop readers to 1,000 reads a second. |
| Rounds 2 ms apart instead of 1 ms | 256-332 against 267-318 us per search, with a lower rate in two of three runs. |
| Deciding "busy" from the last round alone, at 2 ms | 274-294 against 254-262 us. Probably each peer's reply starts a partial round, which resets the count. "Busy" now lasts 20 ms. |
| Raw system calls for socket reads and writes, to keep the runtime's monitor thread asleep | 360-382 against 372-408 us per change, 492-530 against 449-495 us per search. |
| Client fan-out through one node below 32 ids per leader instead of 4 | 295-299 against 283-315 us per change on twelve nodes. |
| Zeroing log segments before use, or `O_DIRECT` | A write and sync fell from 129-159 us to 70-115 us in isolation. Syncs are 10-14% of the profile, and segments are recycled after the first 16, so it was not built. |
| Generated protobuf decoding | Decoding is 6% of a price edit's profile, so it was not built. |

A wrong guess: that gRPC was most of an entry's cost. Removing it gained at most 5% on writes. The profile of a small
entry is flat: syncs, Apply, the scheduler and sockets take 10-20% each.

## What remains

- A client does not merge concurrent `Write` calls, because a request has one idempotency key. `Batcher` does merge operations.
- A remote node is asked twice per search, for candidates and then for records. See [fan-out.md](fan-out.md).
