# Uneven and excessive traffic

Turns, hedges, shedding, attached records and key reads at the leader were tuned on even traffic. A model tester gave
them traffic that they might handle badly, and repeated on 0.6.0 the cases that looked bad.

No check found a wrong answer or a lost write. The largest break is that an overload of costly searches lowers the rate
of served ones, as it does in 0.6.0.

## Method

Commit a0439f75 ran as 15 nodes in three zones, each with `GOMAXPROCS=2` and a limit of 512 MiB, on loopback and tmpfs.
The nodes and the driver had 12 cores of an AMD EPYC together. **The machine was shared, and each figure is from one
run**, so small differences mean nothing. Every limit below is reached with all nodes competing for those cores.

The cluster held 60,000 records of 64 dimensions, or 40,000 for text and pages. The rows with a `--mix` or a fault come
from `lagbound bench`, which checks every answer. The others come from a small program on the Go client, in runs of 6 s.
It checked only the number of results, the first record of a query, and that no key read was older than an acknowledged
write. A *cheap* search has the default options. A *costly* one has `exact` and `k` 500.

## The highest loads that were served

Nothing was refused in these runs. Rates are per second, and "concurrent" marks a closed loop.

| traffic | load | p99 |
|---|---|---|
| One key | 5,000 reads, 1,000 puts and 300 searches with its `like_id` | 8, 11 and 11 ms |
| One key, 256 concurrent reads and 256 puts | 20,965 reads and 9,958 puts | 43 and 69 ms |
| One seller, with a third of the records, in every filter | 3,000 searches, 3,000 sorted queries, 500 puts of their first record | 212, 211 and 144 ms |
| `--mix text`, with 1,000 changes, 8 s | 3,000 text searches | 20 ms |
| `--mix pages`, with 1,000 changes, 8 s | 3,600 pages, the highest rate tried | 95 ms |
| Cheap and costly searches | 500 and 300 | 56 and 85 ms (0.6.0: 68 and 83) |
| The same from one client with `HedgeReads` | 500 and 300 | 30 and 46 ms |
| 1,024 concurrent cheap searches | 4,050 (0.6.0: 3,147) | 619 ms (0.6.0: 719) |
| SIGKILL of a zone for 4 s, in `--mix churn` | 18,000 changes, and 1,000 each of searches, queries and key reads | searches 26 ms, and 174 ms at its return |

## Beyond those loads

| traffic | a0439f75 | 0.6.0 |
|---|---|---|
| 6,000 searches and 6,000 queries of the one seller | 4,785 served a second | 3,748 |
| 8,000 text searches | 7,355 served a second, p99 246 ms | not run |
| 512 concurrent cheap searches with `DisableRetries` | 2.5% refused for request memory | 2.3% |
| 400 concurrent costly searches | 341 served a second, 17% refused | 279, 21% |
| 1,000 costly searches beside 500 cheap ones | 175 costly served a second, 7% of the cheap refused | 132, 10% |
| The same from one client | 203, 27% | 163, 30% |
| The churn above, with 54,000 changes for 8 s, from 2 s after a node lost its disk | 25% unserved in the burst, lag 480 ms | 32%, 782 ms |
| The churn above, with SIGKILL of all nodes for 4 s | ready 3.0 s after the restart, and 2% unserved 4 to 6 s after it | 2.6 s, 36% |

After each fault, every id was read back as expected, and `verify` found the replicas consistent.

## The breaks

**R840: an overload of costly searches wastes most of the capacity.** Beside 500 cheap searches a second, 64 concurrent
costly ones were served at 536 a second. With 600 offered a second, 217 were served, and with 1,000 it was 175. The cheap
searches' median rose from 72 ms to 863 ms. Retries are not the cause of the lower rate: without them it was 192, although
only one cheap search was then refused.

The sampled refusals of costly searches mostly said `request memory needs 2560000 bytes`. The likely cause is that a
coordinator admits a search with a small reservation, and refuses a larger one after the shards have done work for it.
That was not confirmed with a profile. Reserving by `k` at admission would be the first thing to try.

**A burst of writes that saturates the processors gets reads refused.** During the 3x burst, after the replacement,
18 to 24% of the searches and queries and 15% of the key reads were refused. The first refusals were for request memory.
0.6.0 refused 26% and 16%. Index lag stayed far below its bound, so it gave no reason to refuse more writes instead.

Both need saturated processors of a known speed, so neither has an expected-failure script. They are in the
[known issues](../README.md#without-a-test).

## Not measured

- Whether costly searches are hedged. The client's option did not raise latency, but hedges were not counted.
- Network delay, real disks, a real power loss, and a hot shard whose nodes are saturated while the others have idle cores.

## A report of the history harness

One of nine runs had reported that a valid upsert patch with `if_version` got `INVALID_ARGUMENT`, and its message was lost.
The harness can draw a patch with `if_version`, `upsert` and `replace_fields` that clears the embedding and has no payload,
by estimate once in ten runs. The [API](../docs/reference/api.md#writes) refuses that form, and the checker has no exception
for it. Both releases refused such a request, and applied it without `upsert`. So the report was very likely the checker's error.
