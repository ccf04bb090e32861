# One owner for overload decisions

## Problem

In 0.3.0 a write could be delayed or refused at ten points in seven packages, and disk space, connections and descriptors
were in no budget.

Unless stated, figures are from AMD EPYC virtual machines: one of 8 cores for scripts that run three nodes, and
one of 4 cores per node or driver for `bench`, over a tunnel.

## The controller

Bulk deletes slept in the data service, writes polled there for keyword memory, purges held a mutex and rested, and the
proposer checked the apply backlog before it asked the gate. All are now results of `Controller.Decide`: admit, wait or refuse. What waits is in
one queue, holds proposal memory, and passes the restore fence again at each decision. The purges' rests are deleted, since
the pace of bulk deletes covers them. That deletion was not measured by itself.

The disk window needed no cumulative byte count in the replicated state. The leader notes its admitted bytes and weight at
each report, and a replica measures its disk after its index position.

Refusals for lack of memory stay where the memory is reserved: in the servers, the transport, the proposal queue and the Raft log.

## Catch-up

A recovering replica allowed 70% of its own estimated rate, but never less than half of the majority's. A replica that is behind
must also receive and apply the log, and has missed its hints, so half can be more than it indexes.

| option | result |
|---|---|
| Estimates, with a floor of half (0.3.0) | Not ready 70 s after a 20 s pause under one sequential writer, with 40 s of lag. |
| Always half of the replica's rate | Not built. A pause of T at full load takes 2T to repay, and a lightly loaded cluster would refuse writes for nothing. |
| Measured progress, minus the backlog over the time to a deadline | Ready after 20, 23 and 25 s. |

The first version forgot a replica once it was inside its window. In the package's simulation, one at a quarter of the
others' speed then fell behind again during the 10 s of grace. It now stays a laggard while it keeps limiting writes.

"A lagging replica always gains" and "a slow minority never blocks writes" conflict for a very slow replica. The
boundary is 15% of the majority's rate, and was not tuned. The cost is goodput: through a 15 s pause under closed-loop writers,
one cluster served again after 15.1 s at 68,800 changes/s overall, and with 0.3.0 after 21.5 s at 85,900.

## Request memory

Writes were checked against a ceiling when they arrived, but their later copies were not, and a large response needed the total below 22/32.
Three changes went in together, so their separate effects are unknown: a reserve per class, a limit on the memory of large
writes, and a second read round that is sized from the first instead of taking an eighth of the budget.

| 192 writers of 50 x 4 KB, three alternating runs | default queries refused | writes accepted in 12 s |
|---|---|---|
| 0.3.0 | 70-80% | 125,000-168,000 |
| reserves | 0 of 327 | 154,000-180,000 |

## Connections

With 800 gRPC connections of 64 calls and 1,024 HTTP connections, a heap profile showed about 30 MB of connection buffers. Each server had
its own allowance, as large as the request budget.

| full 512 MiB node | peak RSS |
|---|---|
| 0.3.0, 1,506,500 records | 515 MiB |
| One allowance for both servers, and gRPC read buffers of 8 KiB; 1,350,250 records at the same RSS before the flood | 492 MiB |
| Near the limit, input also waits for the collector | 473, 487 and 489 MiB |

The first two rows are single runs, so the last step's gain is small and uncertain. It stays because nothing else bounds the garbage of refused calls.
Charging connections to the request budget was rejected without measurement: idle connections would keep out a valid 16 MiB write.
In this flood almost no HTTP read of 1,000 records completes, before or after.

## The Go client

gRPC queued calls beyond a connection's 256, with writes behind them. At three times the search capacity, write p99 was 5.2 s with
the old client and nodes. With a connection for reads and a local refusal beyond its limit, it was 107-148 ms in four runs. A writer on
another machine saw 34-53 ms, so most of the rest is spent on the machine that sends the reads.

That refusal first failed 0.3% of reads in runs with a paused node, whose connection filled before it was marked down. Such a read now goes
to another node, and none failed in three runs.

## Search latency in a burst: not solved

The first runs showed a search p99 of 0.4-1.1 s at 10x. The wrong guess was that the nodes were saturated: they were 15-25% idle and answered a
health check in 10-30 ms, but the one driver could not generate the load. With a second machine for the reads, one run each, on different machines:

| variant | search p99 before, during: 3x | 10x | 10x of 4 KB | goodput at 10x: small, 4 KB |
|---|---|---|---|---|
| no change | 36, 194 ms | 41, 172 ms | 28, 116 ms | 61,500/s, 12,300/s |
| the client sheds writes too | 85, 131 ms | 98, 139 ms | 87, 253 ms | 49,000/s, 14,900/s |
| and entries of at most 2 ms of apply | 47, 114 ms | 50, 100 ms | 40, 132 ms | 55,200/s, 12,600/s |
| or an apply backlog of 20 ms instead of 400 | 51, 135 ms | 59, 56 ms | 39, 184 ms | 31,900/s, 23,900/s |

No variant was better throughout, and the machines differed as much as the variants, so none was committed. Small entries raised write p99 at
3x from 0.3 to 1.3 s. An execution trace of a burst showed reads waiting for barriers, and apply blocked on locks for only 0.1 s in 3 s.
