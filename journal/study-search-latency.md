# Study: where a search's time goes on real machines

## Problem

On 60 machines, a search of 0.6.0 took 65 to 88 ms at the median. It needed 9 ms of CPU time over 20 nodes, and a round trip took 2 ms. Processes of one machine did not show that.

## Method

Thirty AMD EPYC VMs of 8 vCPUs with AVX2, behind a user-space tunnel, held 30,000,000 listings of 64 dimensions. Each node got the load that it has among 60.
A row is one run of 15 or 20 s, with throwaway switches in 0.6.0. None measured recall.

A floor program ran beside the product. It sends only a search's messages, of 512 bytes: a call to a coordinator, a scan of 0.3 ms at one node of each copyset, and a read at 7 of those.
It has no read barrier, and does not avoid a slow machine.

## The limit

| load | search p50, p99 in ms | the floor | the floor, if each call goes to two replicas |
|---|---|---|---|
| idle, over HTTP | 21, 58 | 12, 36 | 10, 22 |
| writes only, over HTTP | 20, 48 | 15, 62 | 10, 44 |
| reads only | 41, 97 | 22, 66 | 15, 61 |
| all, two runs | 49, 121; 43, 81 | 25, 75; 16, 40 | 17, 65; 12, 35 |

Three dependent round trips and a scan would take about 7 ms. In the last run, the mean machine had 4.6 of its 8 cores idle.
A search spent 9 ms between client and node, 4 in the slowest scan, and 10.5 in the read of the candidates. The other 24 ms were the scan's network time, forwarding, the turn and the queue in a batch.

## What each mechanism cost

| variant | search p50, p99 | sorted query | key read | CPU µs per change, with the reads |
|---|---|---|---|---|
| 0.6.0, two runs | 43, 111; 40, 81 | 48, 147; 44, 97 | 9, 48; 9, 38 | 926; 859 |
| turns that never grow | 32, 103; 30, 92 | 41, 167; 41, 142 | 11, 49; 10, 47 | 1,034; 992 |
| no read barriers, which gave 446 violations and only prices them | 30, 57 | 30, 57 | 5, 16 | 834 |

**Simply turning batches off failed.** The Go clients then sent all queries to their three seed nodes. Sorted queries took 0.5 to 1.1 s, and 4% to 17% were refused.

## One slow machine

The host of one machine withheld 73% of its CPU time, and its disk was slow too.

| that machine is | search p99, ms | write p99, ms | writes refused |
|---|---|---|---|
| slow, two runs | 1,132; 849 | 3,631; 2,841 | 1.0%; 0.02% |
| slow, with turns that never grow | 2,914 | 8,286 | 2.1% |
| stopped, two runs | 111; 81 | 384; 117 | 0 |

After a restart it got its leaderships back while the cluster was idle, and was found slow again only under load.

## Power losses

With that slow machine and an 8% purge, nothing was lost, and there was no violation. After one zone had lost power for 6 s, 43% of the searches were unserved for 25 s.
After all machines had, the slow one kept its two peers waiting for 38 s. A tenth of the shards was unavailable then, but half of all key reads failed, on the Go client's limit of 256 reads.

## What followed

The study proposed five designs: turns by free CPU time, records in the scan's response, a barrier by the faster peer, early hedges, and a lasting memory of slow machines.
[The run at full size](where-the-time-goes.md) then showed that its machines had more time to spare than others do.
