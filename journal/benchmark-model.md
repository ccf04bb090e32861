# Checking every answer of a benchmark

## Problem

A throughput figure counts only if no answer was wrong. The checker has to keep up with hundreds of
thousands of changes a second over 15,000,000 listings, and one false alarm voids a run.

## Options

Only the chosen design was built. The others were rejected on paper.

| question | rejected | chosen |
|---|---|---|
| Expected contents | Storing records: 256 bytes of embedding each, or 3 KiB at 768 dimensions. | Contents are a function of the seed and three counters: 24 bytes per slot. |
| Order of writes to one id | Recording a history for a linearizability checker: memory grows with the run. One lane per id range: no id gets more than its lane's share, which flattens the Zipf head. | A batch owns its ids until it completes, and other batches redraw. At low concurrency the distribution is nearly exact. |
| Which versions a read may see | Wall-clock windows, which need slack and then miss short staleness. | Reads take tickets from a counter. A superseded state is kept only while an older ticket is active, so the check is exact and the memory is that of the reads in flight. |
| Short results | Counting matches in the model per request: a scan of the model. | Each request is built around one known listing, which the answer must contain if it has room. |
| Purge victims | Patching `expires_at` of the victims first, which adds writes to the measurement. | Exponential lifetimes: a fixed step of the cutoff matches the same fraction at every purge, and new listings never match. |
| Recall with several drivers | Sending every model to one driver. | The server's exact search, which each driver checks against brute force over its own listings. |

## Numbers

Building one create, with its protobuf messages, on one core of a shared AMD EPYC virtual machine:
2.9 us at 64 dimensions and 12 us at 768 (`go test ./internal/cli/workload -bench BuildCreate`).

Against a server that acknowledges writes without storing them, one driver offered 400,000 changes a
second for 10 s (64 dimensions, batches of 100, no reads, one run each) on about 3.3 cores for
`marketplace` and 3.7 for `churn`. Sizing and encoding the protobuf messages is about a quarter of that.

## At 400,000,000 records

An exact search per query scans the whole cluster, so a run of 0.3.0 could afford 30 searches. Every run also loaded its own data.

| problem | choice | result on 60 nodes, with six 8-core drivers |
|---|---|---|
| Ground truth | All drivers draw the same searches, scan their own listings once, and exchange distances. Searches are indexed by filter, and a bound from int8 codes excludes most pairs, so the result stays exact. | 3,200 searches in under a minute |
| Recall under load | The model keeps no history, so only listings that stayed unchanged count, as hits and as misses. Counting every result as a hit would overstate recall. | 3,600 searches in about 25 s |
| Load and read-back | A batch holds ids of adjacent hashes, so it involves two shards instead of 60. | The load took 24 minutes instead of 28, with other changes too. The slowest machine sets that: the nodes used 77 of 240 cores. 4,200,000 ids were read back in 5 s. |
| Reuse | The model is saved to a file. Reading it back from the cluster cannot recover a listing's revision counters. | about 15 s from the start to the first request |
