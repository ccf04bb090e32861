# Which refusals a minority may cause

## Problem

A healthy majority should neither refuse nor delay writes for a slow minority. On 60 virtual machines, half of the refusals of a load were `replica_catch_up`.
Three machines that lost about 40% of their time to their hosts ended 260 to 410 s behind all the same. They had less capacity than their peers, but no much higher delay, so they were mostly not found slow.
In the run that followed, most refusals were `read_delay`, at an index lag of 0.1 s.

| limit | what one slow replica could do | now |
|---|---|---|
| Its window | Limit writes to half of the drain rate. | Only while the shard is saturated. |
| Its catch-up | Limit writes to 85% of its own rate. | The same. |
| Read delay | Limit writes to half of the drain rate, after any stall. | Deleted. |
| The majority's windows (`index_lag`) | Nothing, since they follow the two fastest. | Unchanged. |
| The leader's apply backlog and hints | Slow the whole shard. | It hands over, also when only its index is behind. |
| Elastic writes, bulk deletes | Pace them. | Unchanged. They exist to yield. |
| Keyword memory and disk | Nothing that depends on speed. | Unchanged, for P4. |

P2 and P4 do not rest on the first three. A replica that is behind refuses queries, and its backlog is on disk.

## Options for the two limits

| option | verdict |
|---|---|
| Find slow machines by their capacity too | Not built. Speeds are a continuum, so any threshold leaves a replica just above it. |
| Delete both | A replica that is as fast as its peers would never catch up during an import or a lasting overload. |
| Lift them once the queue is 250 ms long | Rejected by reasoning. It delays writes first, and a closed loop with a deep queue would lift them for good. |
| **Apply them only while writes queue anyway** | Chosen. |

Writers that ask for all that the majority can take either slow down, or are refused in any case. A limit that refuses writes below the drain rate ends the saturation.

Clients shed refused writes, so under a limit a real overload offers little more than is accepted, and looks like a load that fits. The first version would then lift the limit at each refusal.
If saturation returns within 10 s, it is now held for as long as that has gone on, up to 20 s.

## Measurement

Three nodes on 12 cores of an AMD EPYC, of which one had `GOMAXPROCS=1` and the others 4, took 30,000 creates a second for 25 s. No node was found slow. One run each:

| | ad30df81 | 71b254e0 |
|---|---|---|
| refused | 23.4% | 0 |
| write p50, p99 | 374, 509 ms | 5.7, 42 ms |
| search p99 | 23 ms | 8 ms |
| the small node's index | within 1.9 s | out of service after about 20 s |

The last row is the price: until the load falls, two replicas answer the queries.

## The read delay limit

[That limit](read-delay.md) protected searches whose barriers waited for apply. A search's barrier now waits only for the entries with its keys.
Sorted queries and counts still wait for all earlier entries, and their latency in an overload of writes was not compared.
On 60 machines it refused writes at copysets that scans had saturated, and their reads failed all the same. Its floor relied on the drain rate, which is measured in wall time,
and so falls when scans take the processors.

Three nodes of 3 cores got 200,000 changes a second, about five times their capacity. d07e50cb ran with and without the limit, alternately:

| | with | without |
|---|---|---|
| `churn` beside 1,200 queries/s: search p99, ms | 69, 65, 69 | 57, 88, 77 |
| accepted changes/s | 36,800, 33,900, 35,300 | 39,200, 34,000, 39,100 |
| `marketplace` with 2 kB payloads beside 4,000 queries/s, which overloads reads too: search p50, ms | 144, 117, 155 | 159, 182, 171 |
| its p99, ms | 455, 448, 487 | 484, 459, 483 |
| unserved searches, of 24,000 | 4,032, 3,003, 3,676 | 4,212, 5,184, 5,146 |

So it still helped a little when both were overloaded. It caused at most 2% of the refusals in these runs, so they do not test it hard. It was deleted in b50599a8,
because a refusal at a lag of 0.1 s fails the main job. Whether those shards now refuse with `index_lag` instead was not measured.

## Writes that hung for 60 s

The same run of ad30df81 left 111,000 changes unresolved. The copyset of the first such error had machines that lost 60%, 69% and 23% of their time, and each of its shards changed leaders up to 23 times in 110 s.
Each change makes the outcome of the writes in flight unknown. The driver repeats those until it has a definite answer, and the shards refused most writes. This is from the logs, and was not reproduced.
Leadership no longer returns to the slower two. A repeated write that was already applied still needs admission, although it would change nothing.

## Tests that were replaced

| old | new | why |
|---|---|---|
| The second phase of `TestSlowReplicaGainsDespiteAnOverestimatedRate` offered exactly the majority's rate. | It offers three times that, with the same limits. `TestMinorityDelaysNoWriteThatTheMajorityCanTake` has the load that fits. | It required the refusals that this change removes. |
| Eight simulations of the read delay limit | `TestWaitingReadsLimitNoOtherWrite` | The limit is gone. |
