# One message per node and step of a batch

## Problem

After [forwarding](query-forwarding.md), a packet still held one call per search, each with its own frame, header, identity check, context, timer,
channel and two map entries. The frames of one step also left in several packets, because a stream held back at most 32 KiB, or ten queries.
Each packet woke its recipient, and was answered by itself.

## Design

The transport packs any calls, so searches, text, sorted queries, counts and facets share one mechanism, and the collector is unchanged.

| question | decision | alternative |
|---|---|---|
| When is a request encoded? | When its message is sent, so a waiting batch holds no buffer. | Encoding at once would hold up to 256 KiB per peer outside any budget. |
| When does a later step leave? | When no member is runnable, that is, has all its responses and has not yet started its next calls. | The former rule waited for every member, so one slow scan held the others' reads for a whole turn. |
| How do the calls run? | In order, on one worker per millisecond of expected work. A worker's calls share a context until one is canceled. | A goroutine, context and timer for each call. |
| What about a slow call? | After 4 ms without a finished call, the finished ones are answered and the waiting ones get workers. | A fixed delay would split each batch on a full node, whose scans take 10 ms together. |
| Which barriers may a call use? | Those sent after its message arrived. The scans of a batch start them, so the reads rarely wait. | |
| What if a forwarded query misses the turn? | The coordinator declines it, at most twice. That costs 2 packets. | It used to start a batch of its own, with 76. |
| What about release 0.5.0? | Nothing is batched until the upgrade is finalized. Its delayed frames are served as single calls. | Keeping both forms, for the minutes of an upgrade. |

## Measurements

The [method](query-forwarding.md#measurements) is that of forwarding, with 16,384 queries: 30 nodes and the driver on one idle 32-core AMD EPYC VM.
Cells are the median and range of three alternating runs, for c303037 and then 9a65fb3b. **The target of 3x was missed.**

| callers | ms outside the index | gain | socket writes | searches a second | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| 64, HTTP | 3.70 (3.53-3.76); 2.17 (2.13-2.19) | 1.7x | 32.4; 8.9 | 3,670; 3,510 | 16.9; 18.1 | 32.8; 28.1 |
| 64, Go client | 2.61 (2.55-3.10); 1.43 (1.39-1.44) | 1.8x | 11.8; 5.9 | 3,820; 3,260 | 16.4; 19.6 | 28.6; 28.9 |
| 256, HTTP | 2.51 (2.36-2.59); 1.48 (1.48-1.51) | 1.7x | 21.7; 6.3 | 5,060; 5,620 | 48.0; 45.3 | 106; 73 |
| 256, Go client | 1.99 (1.84-2.06); 1.17 (1.12-1.17) | 1.7x | 11.6; 4.7 | 5,330; 6,240 | 45.8; 40.1 | 104; 87 |
| 1, Go client | not profiled | | 62; 62 | 321; 329 | 3.06; 2.98 | 5.0; 4.7 |

Forwarding with its smaller changes had 2.87 and 2.29 ms with 64 callers, in an earlier run. So batch messages, declined queries and
borrowed queries together gain 1.3x and 1.6x. They were not timed separately. Messages held 12 to 26 calls.

The cost is latency at a moderate load. The probable cause is that a step now leaves only when its turn has ended, where it used to leave after every ten queries,
and a longer latency lengthens the turn. With 64 callers the median rose by 1 to 3 ms, and the nodes used only 13 to 18 cores.
The rates and latencies also include the changes to the index since c303037.

## What remains

| µs per search, 256 callers of the Go client | c303037 | now | floor |
|---|---|---|---|
| peer messages, with their system calls and encoding | 710 | 320 | 35 |
| coordinator | 320 | 230 | |
| data service | 150 | 140 | |
| scheduler and garbage collector | 280 | 165 | |
| barriers and Raft | 195 | 120 | 5 |
| base reads | 160 | 90 | 25 |
| the client's call | 120 | 85 | |

A third of the former time would be 660 µs, which the rows below the first already exceed. The floors assume warm caches, but the index evicts them
between two calls. The rest of the profile is flat.

| option | on paper |
|---|---|
| Keep the query on the node for the read | It saves 22 of 51 KB, and about 4%. |
| Confirm a node's three barriers by the last log index of one peer | It halves the 40 packets of a batch, and saves about 5%. A read would wait for uncommitted entries. |
| Merge all searches of a batch on one goroutine | It saves up to a third of the coordinator's row, for a second collector beside the one that handles refusals and hedges. |

A wrong guess: that a busy six-core machine could rank these variants. Its stalls split the batches, whose mean size was 2.3 in one run.

Commit 52f0475e had the queue of single calls that batch messages replace. Forwarding stays, because without it each of 30 coordinators gets about one query a turn.

## Three nodes

Three nodes send no batch, because each has all shards. The target there was a whole search of the mix in 2.5x less CPU time at 1,000,000 x 768.
**That size [gains 1.1x to 1.2x](search-cost.md#three-nodes-of-1000000-records), and at 80,000 x 768 there is no gain.** Cells are the median and range of three alternating runs, with 32 closed-loop callers
on six cores of a busy machine. The new build includes 4-bit codes, and c303037 had the `faults` tag.

| ms of CPU per search | c303037 | new | c303037, outside the index | new |
|---|---|---|---|---|
| gRPC | 0.85 (0.84-1.00) | 1.08 (0.97-1.09) | 0.44 (0.43-0.51) | 0.55 (0.49-0.58) |
| HTTP | 0.99 (0.98-1.17) | 1.03 (0.93-1.12) | 0.57 (0.53-0.64) | 0.61 (0.50-0.61) |

A search now makes 29 `read` calls instead of 25, probably because 4-bit codes have more candidates validated.
The time outside the index alone exceeds 40% of c303037's total at this size, so the target needs an index that is a much larger share.

Before 4-bit codes, a search over HTTP had about 100 µs each in decoding JSON, base reads, barriers and the coordinator.

| term | outcome |
|---|---|
| Decoding JSON | The tokenizer validated the numbers, and the parser validated them again. The source now withholds an embedding's text, and shows the tokenizer `[]`. In three alternating runs, 768 numbers take 25-28 µs instead of 61-75, or 48-58 instead of 72-91 with 17 digits. |
| Base reads | Not changed. Two `pread` calls for each record, its fields and its embedding, are two thirds of them. |
| Barriers | Not changed. At 1,000 searches a second and node, a round of 1 ms serves about one. |
| Allocation | Not changed further. It is about 10% of the time outside the index, and spread over many small sites. |
