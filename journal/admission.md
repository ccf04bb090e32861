# Admission control

## Problem

A burst of three times the normal rate must not push lag past 5 s or memory past the cap, and must not
lower goodput. The decision has to be made at the leader before the log, because a committed entry
cannot be refused.

## What the prior art decided

| system | what it does | what we took |
|---|---|---|
| Couchbase GSI, Weaviate | A queue absorbs the burst; lag has no limit (Weaviate: 191 s on a 1M load) | A queue alone is not a bound. Refuse the writer. |
| Milvus | Scales the write rate every 3 s; off by default | A 3 s control period is too slow for a 5 s bound. |
| TiKV | Rejects ahead of Raft, by probability | Refuse before the log. A probability needs tuning per load factor, so we did not use one. |
| CockroachDB | Tokens taken at proposal and returned by log position; a smaller pool for bulk work | The whole shape: a window returned by position, and a smaller window for purges. |
| MongoDB | One global ticket pool, so a bulk delete slows everyone | Purges get their own, smaller limit. |
| Vespa | Blocks feed when memory is full, but lets removes pass | `CAPACITY_EXCEEDED` never applies to deletes. |

## Choice: a window over cumulative weight

Each shard's state machine sums a weight per operation. A replica reports the weight that it has
indexed and a window of 1.5 s of its measured drain rate. The leader admits while its own cumulative
weight is inside the windows of a majority.

A window needs no rate controller: under overload, exactly as much is admitted as was drained, and
refusals stop as soon as the backlog is inside the window. A stale report is still a safe lower bound,
so a new leader can use what it heard as a follower.

In the simulation in `internal/admission` (three replicas of equal rate, 3x and 10x for two minutes),
goodput stays above 90% and lag below the bound. It also holds when the drain rate is overestimated
2.5 times, because the window closes as measured lag goes from 1.5 s to 3 s.

## Capacity is decided at apply

The leader cannot know whether a put creates a record without reading it. Slot credits spent at
admission would have to treat every put as a create, and would refuse replacements on a full node.
Instead the leader logs the record limit with each entry, and the state machine compares it with the
exact count. Each node's limit for a shard is its capacity times the shard's share of the node's key
ranges, so several leaders cannot overcommit one node and no credit is ever in flight.

## The third replica

Waiting for a majority alone was the first rule, with a rate cap of 95% of a lagging replica's own
estimate. On three virtual machines of unequal speed at saturation, the slowest replica drifted to
4.5-4.7 s and then out of service: its estimate was too high by more than 5%. Now its window counts
like the others', above a floor of half the majority's rate, so no estimate is involved.

A recovering replica at first capped the rate at once. After a power loss at 12,000 changes/s that
refused 44% of writes for seconds, because a restarted node's estimate starts low. The cap then waited 15 s, and now 5 s: see restart.md.

## Refusing is not free

At ten times capacity the first version spent its CPU on decoding and routing writes that leaders then
refused. Each node now passes only 1.5 times what leaders have lately accepted, and refuses the rest
before reading the body. The builder also leaves at least two processors free, since the Go scheduler
has no priorities.

## Reads need it too

On 60 four-core nodes at about half load, an 8% purge took write goodput from 120,000/s to almost nothing for a
minute, and three nodes passed the cap (617 MiB). Calls became slow, every slow call was hedged, scans took every
processor, Raft heartbeats waited behind them, and elections made calls slower still.

Four changes went in together, so their separate effects are unknown: a hedge budget of a tenth of all calls, a
bound on each coordinator's calls in progress, scans on at most three quarters of the processors, and rests in purges
and sweeps. Framed peer calls landed at the same time. The same run then refused no write, with a search p99 of 1.3 s.
Cheaper filtered scans, a separate bound for strong queries and a preference for fast replicas brought that to 70 ms.
