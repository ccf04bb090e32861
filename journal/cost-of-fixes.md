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

## Faults, at b4ac733

`lagbound bench --nodes 3 --mix churn --duration 30s --purge-fraction 0.08 --purge-start 5s --kill n2@15s`, with 1,000,000 records, before the fixes of admission.
All six runs counted, without a violation. They took 663, 578 and 582 CPU seconds with 0.4.0, and 597, 602 and 593 with b4ac733.
