# Baseline

`baseline` is commit 8a9ff08d0834cbe50cb074e365af803ffdecdef7. It is the first version that runs the main job
under the cap with a plain `go build`. It keeps base records in Pebble.

Hardware: three AMD EPYC virtual machines of 8 cores and a fourth for the driver, with a round trip of
2-3 ms through user-space tunnels. 512 MiB per node, 1,000,000 listings of 64 dimensions. One run each.

## Churn with a purge

`lagbound bench --mix churn --duration 5m --purge-fraction 0.08`

| figure | value |
|---|---|
| load | 47,918 creates/s, 300 us of CPU each over three nodes |
| run | 17,999 changes/s, no refusal; 512 us of CPU each, with 1,400 reads a second included |
| purge | 80,148 listings in 3.4 s |
| highest lag | 71 ms |
| peak RSS | 468-469 MiB |
| p99 of write, search, field query, key read | 24, 42, 58, 19 ms |
| recall@10 | 0.996 unfiltered; 0.993-1.000 with filters matching 0.01% to 50% |
| searches alone | 2,289 us of CPU each |
| wrong answers, `verify` | none, consistent |

## The same run with SIGKILL

Each node was killed in turn, one of them during the purge, and then all three. All 920,678 live and
1,846,265 deleted ids read back as acknowledged, and `verify` was consistent. Peak RSS was 484-493 MiB,
and the highest lag of a serving replica 4.4 s. Writes stopped for 11.9 s after all three were killed, of
which 2 s was downtime and 3-4 s the load of the checkpoint.

## Fashion-MNIST

`lagbound bench --nodes 3 --dataset fashion-mnist`: recall@10 is 0.9995 before and 0.9995 after deleting half.

## What the first runs got wrong

- The first split of 512 MiB left the index 340 MiB, which held 980,000 records.
- A plain `go build` enables cgo. Pebble then allocates outside the Go heap, the heap grew into the same
  memory, and RSS reached 525 MiB. Only a build with `CGO_ENABLED=0` had been tried.
- With that fixed, RSS still reached 514-520 MiB when the nodes were starved of CPU, because live
  objects outgrew the runtime's limit. Budgets bound what they know of, not what the collector has yet to
  free. The governor in `internal/base/memory` now watches the real figures and refuses requests first.
