# Where a write's time went in 0.5.0

## Problem

Release 0.5.0 loaded 768-dimension records at about half the rate of 0.4.0, and nobody knew how far a change was from the hardware's limits.
This study came before the work on writes in 0.6.0, and set its order. Its changes were throwaway patches on commit c303037.

Hardware: 8 virtual cores of a busy Intel Xeon with AVX-512 and AMX, shared by three nodes and the driver. Equal runs differed by up to 20%.
Times are CPU µs per change, summed over three replicas, in a closed loop with batches of 250 and no reads.

## Profile and floor

The profile is from one run of each load with `perf`, at 780,000 records on ext4. The floors are computed from the primitives below, with estimated counts of operations.

| stage | create | `marketplace` | `churn` | floor of `churn` |
|---|---|---|---|---|
| gRPC, coordinator and Raft | 25 | 9 | 18 | 2 |
| peer transport | 14 | 4 | 9 | 1.2 |
| Raft log and flush | 19 | 7 | 12 | 1.7 |
| apply | 37 | 25 | 33 | 3.6 |
| reading the change log, and quantizing | 27 | 5 | 13 | 1 |
| graph: search, hints, edges and repair | 123 | 39 | 124 | 21 |
| cells | 52 | 5 | 16 | 4 |
| rows and field indexes | 27 | 11 | 17 | 1 |
| checkpoint and cleaner | 13 | 22 | 18 | 3.4 |
| scheduler, garbage collection and sampling | 30 | 9 | 19 | 0 |
| **total** | **366** | **135** | **278** | **39** |

At one copyset's share of the target, 6,000 changes/s, `churn` took 404 µs, because entries and wake-ups were shared by fewer changes.

| primitive, on one core | measured twice |
|---|---|
| A dependent cache miss, with huge and with 4 KiB pages | 152-161 ns; 313-344 ns |
| A prefetched random read of 1 and of 12 cache lines | 11-12 ns; 90-94 ns |
| A sequential read | 10-11 GB/s |
| An int8 product of 768, with VNNI and with AMX | 7 ns; 0.9-1.7 ns |
| 3,072 bytes over loopback TCP, both ends | 1.2 µs |
| Appending and syncing 3,072 bytes, through the page cache and with `O_DIRECT` | 2.1-2.3 µs; 0.8-1.0 µs |
| A cached `pread` of 128 and of 2,701 bytes | 0.9 µs; 1.3 µs |
| A commit with one sync, and with two | 524-717 µs; 904-1,331 µs |

## The regression

The graph's admission window capped the rate while cores were idle. Cells are thousands of changes a second at 80,000 records on tmpfs, in three alternating runs.

| build | load | `churn` |
|---|---|---|
| 0.4.0 | 16.6-17.9 | 24.9-29.1 |
| 0.5.0 | 11.4-12.9 | 19.1-24.5 |
| 0.5.0 without the window, which is unsafe | 15.4-17.2 | 29.1-29.7 |
| 0.5.0 with a report every 20 ms | 14.5-16.0 | 25.3-28.3 |

That led to [reports on demand](admission-queue.md). Single writes had a second cause, the second sync of [L19](bugs/L19-damaged-last-frame.md), and no safe way to remove it was found.
With 16 clients, 0.5.0 made 5,470-5,970 writes a second, and 5,470-6,780 without that sync. Syncing the marker with the next frame gave 3,200-5,660, and segments that were written in advance 3,820-6,670.

## Options

| option | measurement | outcome |
|---|---|---|
| Link one embedding in 16, and assign cells by a matrix product | `churn` at 47,100-57,500/s instead of 24,900-26,400, and 56,800-63,500 with one in 64 and AMX. Searches cost the same as in 0.5.0. | [Built and removed](sampled-graph.md), once searches used the graph again |
| The Raft log as the blob store | In a model of one replica, 3.4-4.1 µs and 3,072 bytes per embedding, instead of 8.6-9.7 and 5,773 | [Built](write-once.md) |
| The same with `O_DIRECT` | 2.1-2.4 µs | Not built. It saves about 1.5 µs per embedding and replica. |
| 16-bit elements | Half the bytes. An exact search kept 0.9995-1.0000 of the nearest 10 with float16, and 0.9975-0.9995 with bfloat16, on four sets of 60,000. | [`float16`](named-embeddings.md#float16) |
| Transcoding a request into log operations, without messages | 3.9-4.4 µs per create instead of 15.5-17.5, for valid puts only | [A faster decoder](write-once.md) took most of that gain. |
| `mmap` instead of `pread` | About 10 µs less | Rejected. Mapped pages count toward RSS, and so toward the memory limit. |
| Followers that replay the leader's graph edits | At most 55 of 278 µs by the profile, before its own cost | Not built. It needs identical graphs, and hints already remove most of a follower's search. |
| Neighbors from a scan of cells | 380-600 µs for 90% of the nearest 10 among 2,000,000, against 65 µs in the graph | Rejected |

Cheaper graph construction lost too. These ran once, on 300,000 clustered rows after two turnovers, and the recall is that of the graph alone.

| construction | µs per create and delete | recall |
|---|---|---|
| 0.5.0 | 141 | 0.956 |
| Linking by 1-bit sign codes | 148 | 0.951 |
| A beam of 24 | 128 | 0.940 |
| Repair only up to a degree of 14, 8 and 0 | 134, 126, 139 | 0.953, 0.941, 0.935 |

## The wrong guess

The study planned for 90 µs per change of `churn`, of which the sampled graph was to save 117. It assumed that searches would keep ignoring the graph.
They did so only because of [two recall fixes](search-cost.md) that were corrected in the same release. Without the sampled graph it predicted a gain of about 1.3x.
