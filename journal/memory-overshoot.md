# Large requests on a full node

A full 128 MiB node peaked at 126 to 145 MiB under 4 concurrent 6 MB writes and then 8 concurrent 6 MB reads
(`TestFullClusterServesAndRecoversCapacity`). All figures are `VmHWM` on 8 cores of a shared AMD EPYC VM.
"Contended" means 12 nodes and their clients on those cores.

| Change (cumulative) | Peak, 4 nodes at a time | Peak, contended |
|---|---|---|
| Reserve a read round twice (responses and their copies), at half the size | 123-128.3 MiB (earlier runs, overloaded machine) | not measured |
| Take an overshoot allowance from the index: 20 MiB at 128 MiB, 6 MiB from 512 MiB | 97-112 MiB (20 nodes) | 104-137 MiB (12 nodes); 145 beside other suites |
| A reservation of 512 KiB or more waits for a collection while the runtime is 4 MiB over its limit | not measured separately | 103-111 MiB (24 nodes) |

The wrong guess was that slack would suffice. It passed ten runs, and failed once the CPU was contended. The writes
stayed below 106 MiB. The reads are refused halfway and retried, and a budget counts released memory as free
before it is collected. The runtime's limit is soft, so no fixed allowance bounds that garbage. Backpressure does, and it
costs one read of the runtime's metrics per large reservation while the heap is within its limit.

The allowance shrinks the index from 48 to 28 MiB at the smallest limit, and from 389 to 383 MiB at 512 MiB.

## A rebuild that did not fit

With the smaller index, a full node with long keywords never became ready after a crash. Keywords had used the reserve, so the
rebuilt index computed a record capacity more than 7% below its row count, and refused graph slots to existing records.
The slot limit now follows the larger of the capacity and the row count, which the free keyword memory already assumed.

## Processors

On 32 processors the same test again peaked at up to 136 MiB, and in some runs its reads were refused for a minute. A processor's
runtime structures, stream workers and index worker are in no budget. After the large writes, the governor withheld 12 of the 15 MB of request
memory from an idle node, because what was live had reached the runtime's limit.

| `GOMAXPROCS`, one run each | Live heap | Stacks and other runtime memory | Request memory in use |
|---|---|---|---|
| 32 | 20.8 MB | 9.2 MB | 12.0 MB |
| 8 | 16.0 MB | 3.2 MB | 0.2 MB |
| 2 | 13.8 MB | 1.6 MB | 0.2 MB |

A node now uses at most one processor per 16 MiB of its limit, which is 32 at 512 MiB. With six nodes at a time, the peak fell
from 120-124 MiB to 102-106 MiB. About 8 MB of the live heap are buffers that the store, the Raft log and the builder keep after a large write.
