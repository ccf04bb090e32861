# Forwarding queries to the batching coordinator

## Problem

On 30 nodes, a search's work outside the index cost over ten times its floor. Only Go clients took [turns](query-batching.md),
so a search over HTTP made 32 socket writes where theirs made 11. The target was a third of c303037's CPU time outside the index.
**It was missed:** the gain is 1.3x for HTTP and 1.1x for Go clients. The last section has what remains.

## Floor

An unfiltered search scans 10 nodes, and reads about 12 records from 7 or 8 of them. That is 17 calls, each with the query's 3 KB.
A batch needs 76 packets: 18 for scans, 18 for reads and 40 for barriers. With 20 searches in it, and the client's response, each has about 5 writes.

| part | floor, from primitives on an idle core |
|---|---|
| 5 frames at 3.2 µs | 16 µs |
| 51 KB, copied four times at 12 GB/s | 17 µs |
| 24 cached `pread` calls | 25 µs |

Thirty processes that share one machine are far from those primitives. The index evicts the caches between two calls, and a packet with
its wake-up took about 55 µs. In the profile of a build with turns of 12 ms, a search had 2.0 ms outside the index:
0.68 for 11.5 packets, 0.38 for the transport's work per call, 0.32 in the coordinator, 0.20 in the data service, 0.17 for base reads and 0.13 for the client's call.

## Design

A node forwards the whole request to the coordinator whose turn it is. That costs two packets, and text searches, pages and facets need no code of their own.

| question | decision | alternative |
|---|---|---|
| When does a node forward? | When the scans that it receives from other nodes imply six queries a turn. | Its own request rate cannot tell a lone caller on one node from a busy cluster. |
| Whose turn is it? | A node follows the clock, turn length and leaders of the first healthy leader, as a Go client does. | With a schedule of their own, nodes would forward every query of a Go client. |
| How long is a turn? | It doubles while it is below a quarter of the median latency, up to 12 ms. | With 2 ms, a saturated cluster at 1,400 searches a second had batches of three, whatever the number of callers. |
| What if the coordinator stalls? | The node probes it after 40 ms, or three typical latencies. If that times out, the node runs the query and avoids that coordinator. | A hedge would double the cost of each slow query. |
| What if the query fails there? | It runs again on the first node, unless it was unavailable or overloaded after more than 250 ms. | Repeating every failure would double the 3 s for which an unavailable shard is retried. |
| What bounds the memory? | The node reserves four copies of 64 KiB. A larger response is omitted, and suspends forwarding for a second. | |

The coordinator takes its barriers after the forwarded call has arrived, and so after the request began. No new safety argument is needed.

## Measurements

Thirty nodes with `GOMAXPROCS=4` and the driver shared one otherwise idle 32-core AMD EPYC VM. They held 90,000 clustered records of 768 dimensions.
Closed-loop callers sent unfiltered searches with k=10, drawn from 4,096 queries, for 4 s after a warm-up of 3 s. The driver checked only the number of results.
The time outside the index is the nodes' CPU time, less the share that their profiles have in `Builder.ReadIndex`. It includes their idle work of 0.5 cores.
Cells are the median and range of three alternating runs.

| 64 HTTP callers at random nodes; each row adds to the one above | ms outside the index | socket writes | p50 ms | p99 ms |
|---|---|---|---|---|
| c303037 | 3.77 (3.49-4.23) | 31.9 | 16.8 | 32.7 |
| before these changes | 3.78 (3.61-3.86) | 31.4 | 16.2 | 31.3 |
| forwarding, with turns of 2 ms | 3.72 (3.41-3.83) | 21.5 | 17.9 | 31.1 |
| turns that follow the latency | 3.26 (3.14-3.29) | 12.0 | 16.5 | 28.3 |
| no allocated copies of embeddings | 3.14 (3.06-3.19) | 11.9 | 16.1 | 26.4 |
| reads of 64 KiB, and no clearing of buffers | 3.03 (2.97-3.07) | 11.8 | 15.7 | 26.3 |
| a batch's first read starts all barriers of its node | 3.00 (2.83-3.01) | 10.2 | 15.4 | 25.6 |
| a packet's calls run in order on few goroutines | 2.87 (2.84-2.89) | 10.2 | 15.3 | 25.0 |

Forwarding alone gains nothing at this rate of 4,000 searches a second, and adds over 1 ms. It pays only with the longer turns.
The last four steps gain 1 to 4% each, which is about the spread of equal runs. An [earlier form](batch-steps.md) of the last had no gain.
A forwarded response reaches a gRPC client without being decoded, which was not timed.

| | c303037 | all changes |
|---|---|---|
| 64 callers of the Go client: ms outside the index | 2.57 (2.53-2.57) | 2.29 (2.20-2.45) |
| their p50 and p99 in ms | 16.1 and 27.3 | 14.1 and 23.7 |
| a lone caller: p50 in ms | 3.13 (2.96-3.59) | 2.96 (2.88-3.02) |
| its p99 in ms | 5.0 (4.7-6.0) | 4.7 (4.3-5.0) |

Not measured: open-loop load, text searches, whole pages, full nodes, and separate machines.

## Wrong guesses

- That Go clients would never be forwarded. On a saturated machine, about 30 to 55% of their queries were, most of them one or two turns late.
  Each such group used to form a batch of its own, so the writes still fell.
- That packets were most of the cost. In single runs on a busy machine, batches of 20 instead of 3 halved the writes, and saved only an eighth to a third of the time outside the index.

## Rejected on paper

| option | reason |
|---|---|
| Return three records with each node's candidates | It saves 7.5 calls of about 50 µs, but adds 18 reads of 14 µs, and about a quarter of the searches still need a second round. |
| Keep the query on the node, instead of sending it again with the read | About 4% of the time outside the index, for state with an expiry and a further refusal. |
| Generated protobuf codecs | Reflection-free code could save part of the 12% in encoding and decoding, for a further generator. |

## What remains

A packet still held one call per search. [Batch messages](batch-messages.md) replace those calls, their queue and the reads of 64 KiB,
and start the barriers with the scans.
