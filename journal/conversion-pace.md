# A conversion that yields to a burst

Hardware: 32-vCPU AMD EPYC virtual machines. *Busy* figures are from one of family 26 that other programs kept at a load average of 15 to 70.
`GODEBUG=cpu.avx512f=off` selects the AVX2 kernels. All data has 768 dimensions.

## Problem

[A full node](full-node.md#after-the-window-grew) took 18,000 changes a second for 30 s, and then refused 16% of them. A study by a model found the cause
([R550](bugs/R550-conversion-refuses-a-burst.md)). Its 4,500,000 records took 5,877 MB, `churn` added 1%, and at 5,934 MB, half of the budget, the [conversion to 4-bit codes](anchored-codes.md#the-conversion) began.
That run had not recorded the conversion, so its cause is inferred: its lag, write p99, rate and bytes per change all match those of the runs below. A repeat that ended 6 MB below the threshold refused nothing.

Each run of the study had 4 s of steady load and 20 s of the burst, with the searches of `scripts/full-node`, on 12 cores with AVX2 (busy). They cover only the first 13% of a conversion.

| build | refused | write p99, ms |
|---|---|---|
| 0.6.0 before a conversion; after one | 0; 0 | 47; 63 |
| 0.6.0, converting | 24.7%, 19.3%, 20.4%, 14.6% | 523-542 |
| A: two slots for each added slot, instead of for each write | 0, 10.4% | 281, 553 |
| B: prefixes between int8 codes during a conversion | 0, 0 | 395, 170 |
| A and B | 0, 0 | 58, 25 |
| failed: work windows four times as large | 9.9% | 533 |
| failed: only a parallel analysis of texts | 23.8% | 784 |
| failed: only no sweep for a text merge | 23.1% | 593 |

A and B still refused 19.8% at three quarters of the capacity of a node with 1,000,000 records, where 0.6.0 refused 41.3%.

At 14,100 changes a second, 0.6.0's builder spent these ms of each second: inserts 411, conversion 312, text analysis 94, sweep 62, text merges 49, checkpoint 18, and none idle.
The stages ran one after the other, so 9.2 of 12 cores computed. The processors allowed at least 18,400 changes a second, and the disk about 100,000.
A scan of all anchors was 88% of the time to encode a slot. Spare slots, the cleaner and the rewrites of text segments were ruled out.

## Changes

    go test ./internal/index -run '^$' -bench Conversion -benchtime 1x -v -workload-rows 1000000 -workload-dimensions 768 -churn-changes 100000 -churn-batch 1000

The benchmark stops a conversion at several shares of 4-bit codes. Cells are the CPU µs of a change of `churn` with its sweep, without the slots that 0.6.0 also made it convert. Each row is one run (busy).

| link distances | share 0 | 0.01 | 0.1 | 0.5 | 0.9 | 1 |
|---|---|---|---|---|---|---|
| whole codes of both formats, as in 0.6.0 | 50 | 89 | 122 | 142 | 120 | 62 |
| prefixes of both, a cheaper source, prefetches by format, and no branch on the format | 46 | 57 | 81 | 105 | 97 | 67 |
| **the int8 codes of all slots** | 43 | 44 | 47 | 49 | 54 | 71 |

**Wrong guess:** that prefixes would remove the cost of mixed pairs. Only 4-bit codes are rotated, so each source of a distance must be rotated one way or the other.
Neighbor selection and repair have dozens of sources for a few distances each, and their decoding was still a quarter of the time.

A conversion begins with half of the budget free, and both formats together take at most about 70%. So the converted slots now keep their int8 codes, which a new slot also gets, and links read only those.
Nothing is saved of them, and the capacity does not count them. They are released in steps of 32 MiB at the end, or once the budget is 80% full.
The second row remains for that case, and for a node that restarts during a conversion.

| converting one slot | CPU µs at shares of 0.01 to 0.1, and of 0.5 to 0.9 |
|---|---|
| with the scan, as in 0.6.0 | 25, 23 |
| A breadth-first search of up to 96 rows finds converted slots, whose anchors are the candidates. Only if it finds fewer than three are all anchors scanned. | 14, 22 |
| **A row's 1-bit code is replaced within its cell.** Choosing the cell again counted as a removal, so every cell was also rebuilt. | 12, 10 |

The scan grows with the anchors, so the search gains more on a larger index. A fifth of the remaining time is the means that are proposed as anchors.

## The pace

| option | verdict |
|---|---|
| Two slots for each write, as in 0.6.0 | A delete or a price edit needs no memory, but paid as well. |
| Two slots for each added slot | Texts and fields also fill the budget, and add no slot. |
| Postpone the start while the builder is busy | A load never pauses, so it needs another rule anyway. |
| **Spare time, and a schedule that follows the memory** | Chosen. |
| Ten slots for each added record, so that a load ends the conversion before it loses the int8 codes | Not built. It would save about 9% of a load to the capacity, but a burst of creates would pay 100 µs more for each (computed). |

Each turn of the builder converts 512 slots, so a heavier load, whose turns are longer, converts less. Under a backlog that is limited to a quarter of the time.
The share that is due rises from 0 to 1 as the budget fills from 60% to 75%. Only while the conversion is behind that does a write with an embedding or a text pay, for up to four slots.

A closed-loop load with text into a node of 1 GiB began its conversion at 50% of the budget, released the int8 codes at a share of about 0.4, and ended at 75%.
The reported capacity never fell, the node took 873,399 of its 886,020 records before a shard was full, and its RSS peaked at 912 MiB.

## Result

Each run restarted a node of 4,500,000 records with text, at a limit that `churn` made half full within seconds. It then got 18,000 changes a second for 120 s, with the searches and the eviction of `scripts/full-node`.
The machine was an otherwise idle one of family 25, with AVX2. Two nodes of 12 cores ran on it at the same time, on one disk, and each had 4 cores for its driver. The new build is 6623cc35.

| build | refused | write p99, ms | highest lag, ms | search p50, p99, ms | CPU µs per change | converted in the burst | lowest recall@10 of 30 queries a class | peak RSS |
|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 51.7% | 532 | 740 | 6.6, 40 | 1,109 | a third | 0.997 | 6.2 GiB |
| new, beside it | 0 | 35 | 152 | 5.7, 31 | 539 | 63% | 0.980 | 8.1 GiB |
| 0.6.0 | 57.1% | 547 | 731 | 8.4, 96 | 1,233 | 30% | 0.952 | 6.2 GiB |
| new, beside it | 0 | 360 | 244 | 8.8, 202, and 2% refused | 546 | 46% | 0.990 | 8.2 GiB |
| new, without a conversion, and alone on the machine | 0 | 19 | 47 | 2.3, 9.7 | 445 | | 0.983 | 6.2 GiB |

The new build ended each conversion within 30 s after the burst. A third run of it failed to start, by a mistake in the script, so the last row had no neighbor and is not a fair baseline.
R550's script refused nothing at 40,000 changes a second in three runs, each of which covered a whole conversion of 1,000,000 records.

With 2,000,000 records, a whole conversion fits in 42 s of the burst. These runs shared 12 cores with their driver (busy), and were not alternated.

| slots in a step | refused | search p50, p99, ms |
|---|---|---|
| no conversion | 0.02%, 1.13% | 1.5, 6.3 and 11, 193 |
| **512** | 0.13%, 0.05%, 0.21% | 2.6, 10.4 and 2.6, 10.7 and 10, 108 |
| 128 for each of 9 workers, as in the table above | 0.73% | 2.7, 21.5 |

The last run of each of the first two rows was one disturbed pair, in which the conversion reached only 0.69. So the evidence is weak, but the step is 512 again, which was not run at the full size. **The target of a search p99 within twice that without a conversion is not shown there.** A search's median doubles during a conversion, also on 4 cores.
We did not separate the causes: the workers' use of the processors, the lock that each step takes three times, and the further records that a search reads for 4-bit codes.

The mean error of a code is 0.6% higher than with a scan of all anchors, on both clustered and hard data, and the recall matrix of converted indexes passes.

## Disk use

The disk use of the full node had still been rising after 36 minutes (U95). The study ran 0.6.0 with 300,000 records, `--change-retention-size 128MiB` and 12,000 changes a second for 270 s (busy).
The directory grew from 1,627 to 2,394 MiB in 50 s, and then stayed between 2,344 and 2,481. The store went from 613 to about 1,120 MiB, and the checkpoint from 353 to about 520.
Blobs may hold 83% garbage at this record size, so the growth ends after about two changes for each record. For 7,000,000 records at 6,000 a second that is 39 minutes. That size was not run again.
