# Index density

Hardware: AMD EPYC (family 26) virtual machine, 32 vCPUs, AVX-512 VNNI, shared with other jobs at a load
average of 50 to 150. Times are CPU time from single runs unless stated, and are good to about 20%.

## Problem

360 MiB held about 1,040,000 records of 64 dimensions with four fields. The goal was 1,500,000, which
leaves 247 bytes per record, slack for tombstones and the worst case of every structure included.

## Changes

Bytes are computed from the layouts, at 64 dimensions and cosine.

| change | before | after | cost |
|---|---|---|---|
| Layer 0 has 24 edges of 21 bits in one cache line, up to 2,097,151 slots | 128 per slot | 64 | 0.3 points of recall at ef 40 |
| A slot's generation is one byte | 4 per slot | 1 | none: replay corrects a row whose slot was reused |
| Duplicate chains and row links take only the bits that the budget can need | 10 per slot, 12 per row | 6.9, 8.6 | a shift and a mask |
| A row keeps the low byte of its version | 8 per row | 1 | `verify` misses one in 256 rows that differ only in version |
| Ordered indexes rebalance six leaves, not four, and keep 96 of 128 entries, not 84 | 35.7 per row | 30.6 | see below |
| Arrays under 128 MiB are charged in steps of 64 KiB, not 2 MiB | about 18 MiB | about 1 MiB | a 2 MiB copy whenever small pages become a huge page |
| The capacity uses the graph's exact size | about 12 MiB of allowances | 0 | none |
| Slots beyond one per record | 8% | 7% | a full node waits for a sweep slightly sooner |

`RecordCapacity` in 360 MiB is 1,519,730 before keywords. Measured charges fell from 221 to 147 bytes per
slot, from 99.6 to 77.2 per row, and from 312 to 220 MiB for 1,000,000 records.

Three nodes of 512 MiB each ran 1,500,000 listings under `churn` at 18,000 changes/s for 40 s with an 8%
purge: peak RSS 468 MiB, lowest recall 0.982 (unfiltered), no violation.

## Narrow rows

A word holds three edges and is read and written atomically, so readers still take no lock. Tree edges
come first, and the spare top bits of the words hold their number. Larger graphs keep 32 edges of 31 bits
in the same code. Recall@10 at ef 40, 500,000 slots, two turnovers:

| narrow layers | free positions that a repair leaves | fresh | churned |
|---|---|---|---|
| none (32 edges) | 8 | 0.987 | 0.983 |
| all | 4 | 0.985 | 0.974 |
| all | 2 | 0.984 | 0.974 |
| 0 and 1 | 4 | 0.984 | 0.973 |
| 0 | 2 or 4 | 0.984 | 0.980 |
| **0** | **6** | 0.984 | 0.979 |

Wrong guesses: that the loss came from layer 0 (it came from layer 1, whose wide rows cost 4 bytes per
slot), and that one cache line per row would make inserts faster (no difference showed through the noise).

## Ordered indexes

The wider window alone took a create or delete of the oldest row from 4.9 to 6.3 us. Comparing keys with
one inlined chain of subtractions won most of that back. Three pairs of simultaneous runs, before and after both:

| us | before | after |
|---|---|---|
| price edit | 2.4, 2.2, 2.1 | 2.4, 2.4, 1.7 |
| create, or delete of the oldest | 5.0, 7.3, 5.2 | 5.4, 8.3, 5.3 |

Loading a page's separators ahead of its binary search changed nothing. Splitting an overflowing window
from 116 entries per leaf was worse (9.0 against 7.9 us) and took 1.1 bytes more per row.

Loading a checkpoint of 1,000,000 records went from 2.9 to 3.3 s, in simultaneous runs. Merging small pages
took 0.8 s of CPU time, so the graph now sizes its arrays from the checkpoint's header.

## Not built

32-bit columns and a sparse table of shared slots would save 8 and 6 bytes on typical data. Both can grow
when values change on a full node, so the capacity would no longer be a bound.
