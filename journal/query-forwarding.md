# Forwarding queries to the batching coordinator

## Problem

On 30 nodes, a search's work outside the index cost over ten times its floor. Only Go clients took [turns](query-batching.md),
so a search over HTTP made 36 socket writes where theirs made 14. The target was a third of c303037's CPU time outside the index.
**It was missed.** The measurements are below, and the last section has what remains.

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

RESULTS

## Wrong guesses

- That Go clients would never be forwarded. On a saturated machine, 30 to 55% of their queries were, most of them one or two turns late.
  Each such group used to form a batch of its own, so the writes still fell.
- That packets were most of the cost. Batches of 20 instead of 3 halved the writes, and saved only an eighth to a third of the time outside the index.

## Rejected on paper

| option | reason |
|---|---|
| Return three records with each node's candidates | It saves 7.5 calls of about 50 µs, but adds 18 reads of 14 µs, and about a quarter of the searches still need a second round. |
| Keep the query on the node, instead of sending it again with the read | About 4% of the time outside the index, for state with an expiry and a further refusal. |
| Generated protobuf codecs | Reflection-free code could save part of the 12% in encoding and decoding, for a further generator. |

## What remains

A packet still holds one call per search, each with its own message, context, timer and entry in two maps. The profile is flat.
A third of the former time needs a batch to be one message with flat arrays, which one goroutine of the coordinator merges for all
its searches. Any refusal, hedge or second round would fall back to today's path. Client calls, base reads, merging and packets would
then leave about 0.8 ms. That is computed from the profile, and was not built.
