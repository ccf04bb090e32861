# What the fixes after 0.4.0 cost together

Each build ran three times, alternately with 0.4.0 (0eefa7a), on a 32-core AMD EPYC virtual machine with three 512 MiB nodes.

## Throughput, at e2b5f74

`lagbound bench --nodes 3 --cpus-per-node 8 --batch-size 250 --concurrency 32 --duration 15s`, without recall and `verify`. Cells list the runs in order, in thousands of changes a second.
The host withheld 222, 50 and 1 CPU seconds from the runs of 0.4.0, and 102, 0 and 9 from the others, so only 0.4.0's third and the other build's second were undisturbed.

| load | 0.4.0 | e2b5f74 |
|---|---|---|
| Loading 500,000 records of 64 dimensions | 61, 59, 67 | 51, 58, 56 |
| The same, in a second cluster | 57, 60, 65 | 53, 63, 65 |
| Then closed-loop `churn` | 67, 110, 129 | 91, 131, 119 |
| Then `marketplace` at 120, with no refusal | 117, 120, 120 | 120, 120, 119 |
| Loading 100,000 records of 768 dimensions | 22, 29, 32 | 20, 22, 20 |
| Then closed-loop `churn` | 43, 52, 60 | 54, 61, 60 |

A new cluster loads more slowly, by up to 30% in the undisturbed runs. The smaller first windows of admission are the likely cause. Steady throughput is equal.

## Throughput, at 37c3d97

The same command with `--mix churn --closed-loop --duration 12s`, after the second sync of [L19](bugs/L19-damaged-last-frame.md) and the further limits of admission.
The host withheld 38, 6 and 0 CPU seconds from the runs of 0.4.0, and 64, 1 and 1 from the others. No run had a violation.

| load | 0.4.0 | 37c3d97 |
|---|---|---|
| Loading 500,000 records of 64 dimensions | 51, 63, 68 | 60, 52, 61 |
| Then `churn` | 96, 107, 123 | 92, 101, 114 |
| Loading 100,000 records of 768 dimensions | 27, 28, 30 | 18, 20, 21 |
| Then `churn` | 49, 51, 58 | 48, 56, 57 |
| Single writes from 16 clients, for 6 s | 4.8, 5.2, 5.6 | 3.9, 4.2, 4.3 |
| Their median latency, in ms | 3.2, 2.9, 2.7 | 4.0, 3.7, 3.6 |

Single writes lose a fifth of their throughput, presumably to the second sync. Batches at 64 dimensions are 5-7% slower in each pair of runs.

## Throughput, at ba69494e

The same commands. The host withheld 25, 2 and 3 CPU seconds from the runs of 0.4.0, and 4, 2 and 2 from the others. No run had a violation.

| load | 0.4.0 | ba69494e |
|---|---|---|
| Loading 500,000 records of 64 dimensions | 55, 71, 67 | 53, 56, 57 |
| Then `churn` | 98, 117, 120 | 111, 120, 122 |
| Loading 100,000 records of 768 dimensions | 30, 29, 32 | 20, 22, 21 |
| Then `churn` | 53, 60, 60 | 58, 60, 60 |
| Single writes from 16 clients, for 6 s | 5.3, 5.5, 5.6 | 4.1, 4.3, 4.4 |

## Throughput and faults, at c725446c

The same commands, after the fixes of B36, B38 and W50, and before those of W51 to W53. The host withheld 32, 2 and 2 CPU seconds from the runs of 0.4.0, and 3, 19 and 1 from the others.

| load | 0.4.0 | c725446c |
|---|---|---|
| Loading 500,000 records of 64 dimensions | 54, 62, 61 | 52, 53, 57 |
| Then `churn` | 100, 120, 118 | 106, 105, 114 |
| Loading 100,000 records of 768 dimensions | 30, 30, 32 | 16, 17, 17 |
| Then `churn` | 52, 58, 62 | 49, 46, 49 |
| CPU µs per search of the mix, among 1,000,000 records | 848, 807, 761 | 954, 915, 887 |

With the purge and the kill of the next section, all six runs counted, without a violation or a refusal. The highest RSS was 370 and 373 MiB, and the highest lag 40 and 54 ms.

## Throughput and faults, at 4a91fa3d

The same commands, after the fixes of W81 and W82. The host withheld 45, 14 and 42 CPU seconds from the runs of 0.4.0, and 4, 4 and 24 from the others. No run had a violation.

| load | 0.4.0 | 4a91fa3d |
|---|---|---|
| Loading 500,000 records of 64 dimensions | 56, 71, 69 | 54, 56, 50 |
| Then `churn` | 99, 118, 124 | 108, 114, 101 |
| Loading 100,000 records of 768 dimensions | 29, 30, 31 | 16, 17, 16 |
| Then `churn` | 53, 59, 59 | 48, 45, 43 |
| CPU µs per search of the mix, 1,000,000 x 64 | 779, 704, 937 | 1,168, 1,070, 1,253 |
| The same, unfiltered | 626, 594, 770 | 1,074, 1,010, 1,112 |
| CPU µs per search of the mix, 200,000 x 768 | 1,027, 974, 1,142 | 1,208, 1,183, 1,353 |
| Lowest recall of a class, 1,000,000 x 64 | 0.984, 0.989, 0.988 | 0.9965, 0.9975, 0.9975 |

With the purge and the kill of the next section, all six runs of 1,000,000 x 64 counted, without a refusal. The highest RSS was 371 and 373 MiB, and the highest lag 72 and 70 ms.
With 200,000 x 768, one run of 0.4.0 refused 0.255% of its writes, and did not count. One of 4a91fa3d refused 0.038%, and all three counted. The highest lag was 404 and 470 ms.

## Faults, at ba69494e

`lagbound bench --nodes 3 --mix churn --duration 30s --purge-fraction 0.08 --purge-start 5s --kill n2@15s`, with 1,000,000 records.
All six runs counted, without a violation or a refusal. The nodes took 597, 556 and 572 CPU seconds with 0.4.0, and 570, 526 and 568 with ba69494e.
The highest RSS was 382 and 383 MiB, and the highest lag 93 and 34 ms.

## Faults, at b4ac733

`lagbound bench --nodes 3 --mix churn --duration 30s --purge-fraction 0.08 --purge-start 5s --kill n2@15s`, with 1,000,000 records, before the fixes of admission.
All six runs counted, without a violation. They took 663, 578 and 582 CPU seconds with 0.4.0, and 597, 602 and 593 with b4ac733.
