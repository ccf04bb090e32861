# Blob streams and packed floats

## Problem

At 768 dimensions the targets were 1.8 times the live data on disk, and 2,800 and 7,000 bytes written per `marketplace` and
`churn` change. The index's files take 0.5 of the 1.8, so the data log had to go from 70% garbage to about 25%. That triples
the cleaner's copies. A field edit already shared its embedding with the previous version.

## A model of the cleaner

2,000,000 blobs, with the benchmark's Zipf edits and uniform deletes. Blobs copied per new blob, at 25% garbage:

| layout | `marketplace` | `churn` |
|---|---|---|
| one stream, as in 0.3.0 | 1.98 | 1.95 |
| relocated blobs apart | 1.35 | 1.68 |
| **created, replacing and relocated blobs apart** | **1.11** | **1.39** |
| the same, choosing segments by cost and age | 1.11 | 1.39 |
| the same, with a blob counted as hot only if it replaces a recent one | 1.05 | 1.37 |

The separated layouts peak 2-3% higher, because retained changes keep more garbage. Cleaning in bursts separates relocated
blobs within one stream, and gained only 12% and 3%. The last two rows do not pay for their extra rule.

## Decision

| choice | reason |
|---|---|
| Blobs have three streams, and a change points to its embedding | The table. Records also become dense, and recovery skips the blobs. |
| Records keep 70% garbage, and blobs 26% | Records cost more CPU time per byte, and 64 dimensions stay as they were. |
| Each segment keeps 64 sampled key hashes | A deleted range's blobs were estimated from the records in the same segment, which are now elsewhere. |
| Floats take 28 bits, with four exceptions per blob | An embedding's exponents span few values. Packing takes 1.8 us and unpacking 0.9 us. |
| The Raft log evicts a recycled segment, and writes whole pages | Each small frame dirtied a large folio, so the process's counter of written bytes was 7-25% above the device's. They are now equal. The device's own bytes did not fall. |

## Results

2,000,000 x 768 on an 8-core AMD EPYC virtual machine with ext4, from the device's counters, one run each. The index's
share rose by about 250 bytes per `churn` change after the first row, for unrelated reasons.

| | `churn`: bytes per change; data log, GB | `marketplace` |
|---|---|---|
| one stream, 70% garbage | 6,100; 11.3 | 2,360; 11.5 |
| streams, 25% | 7,250; 8.8 | |
| streams and packing, 26% | 6,570; 7.9 | 2,160; 8.4 |

| bytes per change in the last row | Raft log | data log | cleaner | directory checkpoint | saved results | index |
|---|---|---|---|---|---|---|
| `churn` | 1,600 | 1,510 | 1,670 | 30, from 310 | 15 | 1,690 |
| `marketplace` | 505 | 590 | 430 | 26, from 135 | 15 | 530 |

In `BenchmarkStore`, one run each, a `churn` change went from 11.7 to 15.8 us of CPU at 768 dimensions, and from 7.6 to 7.8 at 64.
Reading an embedding went from 4.9 to 6.0 us.

## At 5,000,000 records

Blobs now keep 24% garbage. By calculation, that saves 0.017 times the live data for 150 bytes per `churn` change, and each refresh factor of
the index trades at about the same rate. Only a checkpoint without codes would reach 1.4 times and 5,300 bytes. A restart would then read every
blob, three times as much, so it was not built.

One node of 24 cores, in successive runs of 35-45 s, from the process's counter. The host withheld 1,100 s of CPU time.

| run | bytes per change | peak disk, GB |
|---|---|---|
| closed-loop `churn`, 70,000-81,000/s, five runs after the load | 4,890, 5,760, 6,350, 5,990, 5,740 | 27.4 to 32.2 |
| `churn` at 18,000/s | 12,220 | 31.0, and 27.9 at its end |
| closed-loop `marketplace`, 163,000-175,000/s | 2,160, 2,250 | 29.3 |
| `marketplace` at 18,000/s | 3,220 | 29.0 |
| `churn` at 18,000/s on 8 cores, with six kills in 146 s | 7,990 | 28.5 |

No row is a clean steady state. The cleaner is one goroutine, and fell about 4 GB behind the closed loop, which lowers those figures. The slower runs
paid for that backlog.

## Mistakes and limits

- Packed blobs were first counted as live by their unpacked size, so the cleaner started late. Only the measurement showed it.
- The simulation had no value above 512 bytes, so it never wrote a blob. It now varies that limit.
- The goals of 1.5, 1,800 and 5,000 are missed, and 1.8 has no margin. An embedding is still written three times: to the Raft log,
  as a blob and as a code. Using the Raft log's copy as the blob was not built, because it would undo the streams.
- Recovery replays up to 128 bytes per stored record, which now hold more updates. Opening 5,000,000 records took 5.1-5.4 s on 8 cores,
  beside the index's 8 s. Opening 10,000,000 took 6.0-8.1 s on 32 cores, nearly the whole start. More frequent checkpoints would shorten it.
