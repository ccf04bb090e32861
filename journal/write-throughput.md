# Write throughput of one node

## Problem

Three 8-core nodes should sustain 120,000 changes/s of `churn`. Every node applies every change, so a change may take
8.3 µs of the builder's wall time and 66 µs of a node's CPU time. It took 48 µs of CPU time, so the cores sufficed. But
the builder's goroutine spent 6 µs on row writes alone, and the graph's workers waited for it after every 512 embeddings.

A third of the changes are creates and a third are deletes, which each touch five ordered indexes. With the price edits,
that is 3.7 index operations, half an insert and half a repair per change.

## Method

    go test -run '^$' -bench Churn -benchtime 1x ./internal/index -workload-checkpoint FILE

This is the index of one node with 1,000,000 x 64 listings. A second index supplies hints for two thirds of each batch of
4,096. It ran on an AMD EPYC (family 26) VM at a load average of 30 to 110, where equal runs differ by 25%. So compared
variants ran at the same time, unless stated. Cluster figures are from `lagbound bench`, with temporary timers around
the steps of a turn. All times are µs per change.

## Row writes

A write did a binary search in each ordered index, with about five dependent cache misses each. The graph work between
two batches evicts all of that memory. These are consecutive runs, one each:

| row writes | CPU µs |
|---|---|
| one search after another | 5.0 |
| the searches of 64 writes in lockstep, only to warm the cache, and an AVX-512 scan of the leaf | 3.7 |
| and a separate loop for each step's loads, and the writes reuse the locations | 2.1 |

Wrong guess: that a repeated search from a warm cache is nearly free. It is 14 dependent steps, and took about 240 ns. A
write now checks the remembered leaf with two comparisons. The searches run before the lock is taken, and a slice is 64
writes instead of 128, so the lock is held for about 0.06 ms at a time instead of 0.6.

In a cluster, row writes went from 5.8 to 4.0-4.5 µs. Updating each field's index on its own goroutine was not built: it
needs a fork and a join inside the lock, so a descheduled goroutine would block every reader.

## The turn

- **Pipeline.** One goroutine links all chunks of a batch without a pause, while the other writes rows.
- **Serial steps.** Duplicate lookups, deletes in the graph and outgoing hints overlap their cache misses in groups of 32,
  and the keys of a large batch are looked up in parallel. These were not measured apart.
- **Workers.** A chunk of only hinted embeddings got two of six workers, because a worker needed 2 ms of work. Linking
  used 3.5 cores while it ran. With a third of that minimum it uses 4.3 to 4.9.
- **The sweep** runs while the graph's workers would wait for the row writer. One pair of closed-loop runs was
  inconclusive: 71,000/s with it and 83,000/s without, but the host withheld three times as much CPU time in the first.

## CPU time of the graph

| change | Apply before, after | sweep before, after |
|---|---|---|
| a lock bit in each row, instead of 4,096 mutexes, and no lock in the sweep's scan (two pairs) | 13.1, 12.4; 15.7, 15.5 | 7.2, 5.6; 7.3, 6.6 |
| no search for a complete hint | 14.2, 13.3 | |
| hints for slots with upper layers | 13.3, 13.3 | |
| above layer 1, a search after 2 repairs and only of that layer, instead of always and down to layer 1 | | 6.3, 5.6 |
| on layer 1, a search after 96 repairs instead of 32 | | 5.6, 5.3 |
| the last four together, over 10,000,000 changes (five turnovers) | 15.0, 13.4 | 6.5, 5.6 |

Recall@10 of the codes at ef 24 was 0.956 in the fresh graph, and after the five turnovers 0.9575 without those four changes
and 0.9565 with them. A hint is complete if at most one in eight of its neighbors is missing or recent. At capacity, 53% to
67% of the inserts have a hint, of a possible 67%, and over 99% of those hints are usable.

## Coalescing

A batch is reduced to one change per key. The newer change is in the same batch, so it is applied before the watermark
passes the older one. With Zipf keys:

| mix | changes left of 4,096 | of 256 | CPU µs with, without |
|---|---|---|---|
| `price-edit` | 62% | | 0.94, 1.35; 1.07, 1.49; 0.90, 1.25 |
| `marketplace` | 66% | 84% | |
| `churn` | 90% | 96% | |

Batches grow with the backlog, so the saving is largest when it is needed.

## Ordering a batch for cache locality

Sorting a batch's embeddings by the signs of their first 24 components lost in three pairs: 14.7, 13.1 and 14.5 µs against
14.0, 12.2 and 14.4. The likely reason is that 2,000 inserts into 1,000,000 slots share few neighbors even within a cluster.
It was a five-line trial, and is not in the history.

## Without AVX-512

Linking cost 46 µs per insert on the idle machine and 26 on the shared one. Wrong guess: contention between six workers. The
idle machine has only AVX2. There, the loads of stored scales took 12% of an insert and the scalar beam insert 14%. Both now
have AVX2 kernels. With `GODEBUG=cpu.avx512f=off`, Apply took 18.6 µs against 20.4, in one pair whose builds also differed
in a few unrelated commits. The two kernels were not measured apart.

## Not adopted

- An insert's upper beam of 4 instead of 8 took Apply from 14.8 to 13.7 µs, and recall from 0.955 to 0.954 after 2,500,000
  changes. It relies on the repeated search for a missed cluster, which the dot product and outliers do not get. A
  construction beam of 32 as well gave 13.2 µs and 0.952.
- Seven or eight workers instead of six, or chunks of 256 instead of 512, accepted 103,000 to 108,000 of 130,000 changes/s,
  against 117,000. Each is one run, and the host withheld more CPU time in those three.

## Result

    lagbound bench --nodes 3 --cpus-per-node 8 --mix churn --batch-size 250 --concurrency 64 --rate 120000 --duration 25s

On an idle 32-core AMD EPYC VM with AVX2 only, in alternating runs. The later version has other changes of the same day
too, such as sorted queries that do not wait for the builder.

| | 19d16eb, three runs | 2103ae9, two runs | 2103ae9, one run of 90 s |
|---|---|---|---|
| searchable changes/s | 82,900-87,000 | 116,700-119,800 | 119,000 |
| refused | 25-29% | 0-0.008% | 0.81% |
| CPU per change, three nodes, reads included | 171-179 µs | 148-151 µs | 158 µs |
| highest lag | 2.1-2.3 s | 0.4-1.0 s | 1.4 s |
| highest sample of tombstones per node | 180,000-186,000 | 83,000-85,000 | 93,000 |
| write p99 | 16-20 ms | 27-29 ms | 41 ms |
| search p99 | 32-34 ms | 31 ms | 38 ms |
| peak RSS | 371 MiB | 364 MiB | 368 MiB |

The long run replaces every embedding five times on average. The lowest recall@10 of any class was 0.994 before it and after
it. The host withheld 20 s of CPU time in that run, and 1 to 7 s in the others.

So 120,000 changes/s is the capacity, with no margin. A node then uses 50 of its 66 µs per change. The last profile, before
the AVX2 kernels, had 58: linking 23, sweep 9, apply 7, row writes 4.5, and the rest RPC, Raft and reads. Under a backlog
of a second, merging unindexed changes into 200 sorted queries a second took another 4 to 12 µs. The apply path is unchanged:
a third of it is the read and the write system calls, and nothing else in it exceeds 0.8 µs.
