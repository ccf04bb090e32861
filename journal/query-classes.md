# Classes of queries, and shedding in the client

## Problem

[An overload of costly searches](hard-traffic.md#the-breaks) lowered the rate of served ones and got cheap ones refused (R840), and [starved nodes](saturated-copyset.md#left) served a fraction of their capacity.
Six nodes on three cores, or on one, of a shared AMD EPYC showed both. The driver had a core of its own, and checked the number of results. Rates are those of the open-loop run after its first 2 s.

## Causes

| cause | evidence |
|---|---|
| Costly queries took the same one permit for each call as cheap ones. They filled the request memory, were refused after their scans, and left no memory or queue for the others. | The errors, and the gain from the classes alone |
| The client repeats a refused query for a second or more, and each refusal costs a node CPU time. | Nodes that served 579 searches a second served 241 of 1,500 with retries, and 426 without. |
| Health checks wait in the scheduler too, so the client took every endpoint for silent, and hedged. | 261 a second with shedding alone, and 331 without hedges, of about 430 |
| A coordinator's shedder raised its rate by only a tenth a second after the refusals had ended. | Found by reading, and shown in virtual time |

The guess that nodes need a limit on the scheduler's queue was wrong. Their limits on calls bound it, and the clients' repeats were the loss.

## Options

| option | verdict |
|---|---|
| **Three classes by the request's shape, each with its own permits, queue and shedder** | Chosen. Two large queries for each processor keep the replicas busy, and fit the memory. |
| A window that follows latency | Not built. Costs within a class differ a thousandfold, and real machines' latency varies with their hosts. |
| The client retries at the rate of the coordinator's shedder | It served 112 a second over a run that lasted 16 s, because the backlog drained slowly. |
| The client retries at the rate of the shedder for writes | 241 a second, so no gain |
| **The client sends nothing of a class while refusals exceed half of the answers, and hedges nothing above a tenth** | Chosen. It ends as soon as the refusals do. |
| A `retry_after` that grows with the overload | No gain for the old client: 73 a second against 78. |

## Result

| load | 75ba8be5, with its client | now |
|---|---|---|
| 1,000 exact searches of 500 a second beside 300 cheap ones, from one client, three alternating runs: costly served a second | 78, 77, 90 | 136, 167, 159 |
| cheap served a second | 40, 41, 46 | all, with no refusal |
| their p50, ms | 1,130 to 1,269 | 160 to 273 |
| 700 cheap searches a second, on one core beside 12 busy loops, one run | 78 | 199 |

Closed loops of 16 and 32 callers got 135 to 170 costly searches a second, and 242 on the starved nodes. Without the busy loops, offers of 1,500 and 5,000 gave 60% to 75% of the closed loop's rate.

## Throttling only after a refusal

The limits of the large class first applied always, as in the table above. That was wrong, because the request's shape does not show its cost:
healthy clusters refused cheap queries ([R991](bugs/R991-cheap-large-queries-are-refused.md), [R990](bugs/R990-exact-partial-searches-are-refused-in-an-outage.md)).

Six nodes with 60,000 records shared three cores of the same machine, which was busy. One client, the new one in all rows, offered 1,000 costly and 300 cheap searches a second for 14 s.

| the large class's limits apply | costly served a second | cheap ones refused, of 4,200 | their p50, ms | R991 and R990 |
|---|---|---|---|---|
| No classes (75ba8be5), one run | 88 | over 80 | 457 | absent |
| Always (30deb57d) | 118, 125, 151, 152 | 0 | 98 to 246 | present |
| Never, but it has its own limiter and shedder | 76, 77 | 61, 6 | 367, 372 | not run |
| **For 5 s after saturated replicas refuse a large query** | 101, 106, 110, 111 | 2 to about 5 | 229 to 351 | fixed |

Separate limiters alone gained little, because the costly searches then fill the replicas' scan queues, which all classes share.
The throttle's own refusals do not extend it. Otherwise cheap queries could sustain it after the overload had ended.

## Left

- Part of R840 remains: a lasting overload saturates the replicas again each time that the throttle ends. While it lasts, it limits the cheap queries of the large class too.
- A plain query that is costly by its filter is in the class of the cheap ones. An overload of those is [R1082](bugs/R1082-costly-filters-get-cheap-searches-refused.md). None of facets was measured on node processes.
- Only the Go client sheds. With that of 75ba8be5, the starved nodes still served 73 a second.
- A closed loop with `DisableRetries` that never pauses counts many local refusals while the client sheds.
