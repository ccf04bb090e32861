# Attaching records to scans

## Problem

On 30 machines, a search took 43-49 ms at the median, and its bare messages 16-25 ms. Each dependent round of calls waits for the slowest
of 10 to 20 machines. A throwaway patch counted the rounds of each request on 12 and 30 local nodes, during writes:

| request | rounds before | rounds now |
|---|---|---|
| Vector search, filtered or not | 2, and more for 1-3% | 1 for 83-97%, and over 2 for up to 1% |
| Sorted query of 20 | 2, and more for under 1% | 1 for 77-92%, and over 2 for under 1% |
| Text search | 2 | 1 |
| Results page with one pass of facets | 3, and 4 for 3-15% | 1, and 2 for 3-12% |
| Hybrid search | 7 | 3, and 4 for about a tenth |

The barrier is a further round trip. It used to begin with the second round, except for sorted queries and in batches.
Stale candidates were not the cause of the rounds: at most 1.5% of the requests read twice. A few vector searches in a thousand take 6 to 13 rounds,
in which one node after another is asked for more candidates. That was left as it is.

## Design

A scan carries an `Attachment`. The node starts its barriers on arrival, scans, and then reads its first candidates with the code of `Read`.
The coordinator holds those records in a map, and `readRecords` takes them from there before it calls any node. So the order of validation, the rules
that end a search, and the results are unchanged, and vector, text and sorted scans share the mechanism. A node may attach fewer records or none, for any reason.
That also covers release 0.6.0, which ignores the field, so no feature gates it.

A node cannot know which of its candidates win. It knows only their ranks, and its part of the best n is binomial. For k = 10 on 20 nodes, its first three
candidates are needed with probabilities of 43%, 10% and 1.6%. So a search reads 60 records instead of 11, and a sorted query 80 instead of 20.

| rejected on paper | reason |
|---|---|
| Estimate the global threshold from the gaps among a node's own candidates | It assumes a smooth distribution, which neither clusters nor prices have. |
| Send the candidates first, and the records in a second response | It adds a packet for each node, and packets are what the real machines lack. |
| Attach embeddings | The losers' 3 KB each would nearly quadruple the bytes. `with_embedding` only starts the barriers early. |
| Attach on a node that holds every shard | A local read takes no round trip. A cluster of 3 nodes therefore runs as before. |

## Measurements

All nodes were processes on 12 cores of an AMD EPYC virtual machine, behind a user-space tunnel with a round trip of 2 ms and jitter. Random stops imitated
a host that withholds CPU time. One build switched between the variants while it ran. Load was open-loop, each run took 7 or 8 s, and every answer was checked.
The floor program sends only the messages of two rounds, without barriers or hedges. Cells are p50 and p99 in ms, with one pair for each run.

| 30 nodes | variant | search | sorted query | floor |
|---|---|---|---|---|
| 8% stops, 160 requests/s, before quorum reads | two rounds | 25, 62; 24, 45 | 27, 64; 27, 54 | 19, 36; 19, 37 |
| | attached | 21, 46; 26, 74 | 22, 48; 27, 72 | 18, 35; 23, 52 |
| 25% stops and 55% on four nodes, 160 requests/s | two rounds | 42, 114; 39, 88 | 47, 113; 42, 104 | 40, 95; 41, 99 |
| | attached | 30, 69; 29, 65 | 31, 72; 29, 70 | 37, 88; 36, 83 |
| The same stops, 2,000 requests/s in turns of 6 ms | two rounds | 109, 774; 65, 147; 107, 233 | 117, 869; 69, 150; 115, 242 | 65, 359; 43, 97; 62, 116 |
| | attached | 56, 176; 50, 124; 58, 163 | 57, 179; 51, 127; 59, 164 | 46, 101; 45, 86; 50, 104 |

Two constants were varied:

| constant | values tried | result |
|---|---|---|
| Expected number of nodes that hold more winners than they attach | 0.1, 0.4, 1 | About 95%, 90% and 75% of the requests took one round. The medians were within 3 ms, because the second round asks only one node. 0.4 was kept. |
| The wait for the barrier after the scan | 8, 20, 60 ms | With heavy stops, 56%, 91% and 97% of the filtered searches took one round, and p99 was 72-77, 73-75 and 65-69 ms. It is now 50 ms, below the delay after which a node becomes a suspect. |

A wrong guess: that a short wait would pay, because most nodes hold no winner. Hedges already replace a slow node, and the others wait for the slowest anyway.

## CPU time

These are µs of all nodes per request, in three alternating closed-loop runs without the tunnel. All records were in the page cache.

| cluster | request | two rounds | attached |
|---|---|---|---|
| 12 nodes, no batches | search of the mix | 1,970; 1,600; 2,350 | 1,880; 1,920; 1,870 |
| | sorted query | 1,520; 1,310; 1,780 | 1,180; 1,400; 1,310 |
| 30 nodes, turns of 12 ms, 384 callers | search of the mix | 2,250; 2,280; 2,090 | 2,380; 2,620; 2,010 |
| | sorted query | 1,500; 1,490; 1,310 | 1,350; 1,700; 1,480 |
| 30 nodes on only 4 cores, turns of 6 ms, 96 callers | search of the mix | 2,680; 2,680; 3,470 | 4,080; 3,920; 4,120 |
| | sorted query | 2,940; 2,490; 3,280 | 3,040; 2,630; 3,040 |

The searches of the last cluster are the one loss, and its cause was not found. Its batches had few calls and no sorted query, and an open-loop profile of 18 nodes
showed no difference. Batches had no attachments at first, which left the first run on 60 machines without any gain.

## A store that exceeds the page cache

A read used to wait for its barrier, and then for up to four disk reads in sequence. A node on which over a fifth of the reads miss the page cache now has the disk
fetch the records concurrently during the barrier, and still reads them after it. On 12 nodes whose files were evicted five times a second, that took a search's
median from 17.5 and 13.6 ms to 14.9 and 12.3. The disk was shared, so p99 varied between 25 and 106 ms in either variant.
The first detector took any read of 25 µs for a miss. Interrupts then made a busy node preload cached records, at 2% of its CPU time. It now compares the sum of the reads' times.

On the 60 machines, attached records took 7.9% of such a node's CPU time, beside 10.8% for its scans. Counted in CPU time alone, no uncached record is worth attaching.
Such a node therefore attaches the requested number times twice its idle share. The weakest copyset, which decides the cluster's capacity, thus wastes few reads,
and its winners take a second round. That rule was not measured on real machines.

The check of copies read its records one by one, under a mutex of the whole node, and had 1.8% of a real node's CPU time. It now announces them, as other reads do.

## Pages and hybrid searches

A page's records and each pass of its facets depend only on the resolved text, so they run concurrently. A further step gets its own session, whose memory and profile
are merged afterwards. Steps of one request can take each other's memory or slots for long scans, so a refused one is repeated alone if another has succeeded.
A text query's facets are counted for each interpretation that is tried, which wastes calls when the first has no match.

A hybrid search used to probe for one text match, and then ranked the text. The ranking now decides by itself, and ends the attempt if it is empty.

These are medians in ms, on 12 nodes and 4 cores with 8% stops:

| variant | text search | results page | hybrid search |
|---|---|---|---|
| Neither attachments nor concurrent steps | 21, 21, 21 | 30, 30, 31 | 58 with the probe; 40, 40 without |
| Attachments | 19 | 29 | 44 with the probe |
| Both | 17, 17, 16 | 22, 19, 20 | 41 with the probe; 35, 33 without |

## What remains

- The coordinator has 6-9% of the CPU time of 12 nodes, most of it in writes to sockets, and attached records have 7%. No single function of either has over 4%.
  On a real node, the vector index has 33% and the field indexes 8%, most of which waits for memory.
- A sorted query's first page passes a complete barrier before its scan, so its barrier overlaps nothing.
- A second round begins only after the slowest scan. It could begin as soon as most nodes have answered.
- A hybrid search still scans its text before its vectors, and reads its page again.
