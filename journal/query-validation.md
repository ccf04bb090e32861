# Validating index candidates at the coordinator

## Problem

An index lags its base store by up to the lag bound, and its distances are approximate. A query must
still return no deleted record and no stale version, be short only when fewer records match, and page
through each unchanged record exactly once. It must do so in one scan and one read in the usual case.

## Design

Nodes return candidates: keys with a distance or a position. The coordinator merges them, reads the
best from the base store behind a read barrier, and evaluates filter, distance and order again on the
current version. The *frontier* is the best rank that an unread candidate can have. One loop
(`internal/coordinator/collector.go`) serves all three kinds of request, which differ in when they stop:

| request | stops when the result is full and |
|---|---|
| query | its last position is at or before the frontier |
| exact search | its last exact distance is at or below the frontier, which is a lower bound |
| graph search | its last exact distance is within 10% of the frontier and within the second lowest error (exact minus approximate distance) seen so far, or 8 times the first batch was read |

The 10% and the factor of 8 are estimates, not tuned values. The observed errors make the rerank deeper
among near-duplicates, where quantization scrambles the order, without a change to the protocol.
[Extended codes](extended-codes.md) added two conditions under which a graph search reads further.

The first batch of a graph search holds k candidates and a quarter more, at least four. Unless the client chose an ef above 64,
it holds only those spare candidates whose approximate distance is within 1.5% of the kth's. At 1,000,000 x 64 and k = 10,
a search then reads 11.1 records instead of 14, 1% of the searches need a second round, and recall is unchanged at 0.95.
The 1.5% is an estimate of three standard deviations of the quantization error there, and the only value tried. The default
ef kept all spares at first, because a stale candidate now costs a round trip. That is rare, and each spare is a disk read and, in a large cluster,
usually a call. Without them, `TestRecallWithUnequalDimensions` still passed on all its distributions, at 30,000 records.

## Simpler rules that give wrong answers

Each was applied to the code as a mutation, and the named test failed.

| rule | what goes wrong | test |
|---|---|---|
| A query stops at `limit` valid records. | A record repriced far ahead ends the page and becomes the cursor, which skips unchanged records. | `TestPagingReturnsEachUnchangedRecordOnce` |
| A graph search stops at `k` valid records. | Records whose embeddings moved away are valid, so they fill the result while nearer ones stay unread. | `TestSearchEvaluatesCurrentVersions` |
| An exact search reranks a fixed number. | Lower bounds are not in the order of the exact distances. | `TestExactSearchReadsPastLooseLowerBounds` |
| A further scan resumes after the last candidate. | A row that moves behind that position between the scans is never seen. | `TestRescanFindsRowThatMovedBehindScanPosition` |

So a further scan starts again from the request's cursor, with at least twice the limit, which at most
doubles the total scan work. Past 32,768 candidates from one node, [its key ranges are divided](bugs/W2-resumed-scan.md).

## Limits per node

Keys are hashed, so a node's part of the best `n` is binomial. It is asked for the mean plus three
standard deviations plus 2. The probability that some node is used up and needs a second scan, computed
for equal shares:

| candidates in all | nodes | limit per node | probability |
|---|---|---|---|
| 14 | 7 | 7 | 1.2% |
| 14 | 20 | 5 | 0.9% |
| 125 | 7 | 31 | 0.9% |
| 125 | 20 | 15 | 3.0% |

`ef` is scaled by share^0.4, with a floor of 16. The prototype graph needed ef 23, 9 and 6 for 95% recall
over 1, 6 and 20 graphs, an exponent of 0.45 to 0.52. Recall under this rule has not been measured.

## Hedging

A call runs on the request's goroutine, with one timer. After 80 ms, if the node has passed no read
barrier in the last 40 ms, other replicas are asked too. A node that answers other calls gets 500 ms,
because hedging every slow call would multiply the load of an overloaded cluster. Either the call's answer
or the hedge's is used, as a whole, so counts need no deduplication.

A wrong guess: that probing a silent node for each request was cheap enough. With all three replicas of a
shard paused, a request waited for three 1 s probes in sequence, even with `allow_partial`. The router now
remembers that a node's last probe failed.

## Cost

`go test ./internal/coordinator -run '^$' -bench . -cpu 1 -count 3` measures the coordinator alone, against
prepared local responses, garbage collection included. One core of a shared 32-core AMD EPYC VM:

| work | time | allocations |
|---|---|---|
| write, batch of 100 over 3 shards, one field | 0.44-0.53 us per change | 32 per batch |
| the same with 64 dimensions | 0.50-0.65 us per change | 32 per batch |
| search, k = 10, four fields per record | 23-24 us | 114 |
| key read | 3.2-4.2 us | 27 |

About half of a search is building the response's records with their field maps. About a sixth of a write
is SHA-256 of the ids.
