# Shipping an index to a successor

## Problem

A successor has the same shards as the survivors of its copyset, and rebuilt an index that both of them hold. At 145 µs a row,
20,000,000 x 768 take 48 core-minutes. The checkpoint has about 1,000 bytes a row, which take 75 s at the default `--snapshot-rate`.

## Design

A received checkpoint becomes the node's own durable checkpoint, and the builder then starts again from it. So the load, the memory budget,
the replay, `readyAt`, the schema's differences and the reconciliation after a gap are those of a restart. No second path makes an index serve.

| decision | alternative | reason |
|---|---|---|
| Fetch after all records are installed | Fetch beside the snapshots | The recipient's change log then covers the watermarks whatever the retention, and the replay spans only the index's transfer. Beside the snapshots it would span theirs, which is three times as long. The cost is that a second survivor's bandwidth is unused meanwhile. Not measured. |
| The recipient pulls | The planner schedules a transfer | No metadata, and it also covers an emptied disk and a lost checkpoint. |
| Hard links pin the files | Open files, or deferred deletes | A full node has about 600 segments, and the text index deletes its own files within each checkpoint. |
| A tar archive of the directory | A listing by each component | A new kind of index needs no code for it. |
| One attempt for each peer | Retries | Each retry delays the rebuild. The price is a rebuild if both survivors are out of service at that moment. |
| A rule without a minimum size | Rebuild small indexes | One mechanism, and the fault tests exercise it. |

**The watermark is not enough.** A checkpoint is copied while the index changes, so it may hold any change up to the end of the sender's log.
A recipient that is behind that point would serve a row from the future, or after a rollback one that never existed. The sender therefore names its last
change with the epoch, and the recipient keeps a watermark only if its own log has that change. It takes that position from the store, since a backfill reads ahead of the feeds.

**A successor does not know its shards from the Targets.** The planner starts only a few transfers to a node at a time. The first version would have compared
a partial set with the peers', and found none. The node's copyset names them all from the start.

**No split begins while a replica recovers.** The first fault test waited 45 s for one. It now reserves the split before the recipient loses its checkpoint.

## Result

Three nodes of 1 GiB and a spare held 200,000 x 768, under 1,000 changes/s, with the default `--snapshot-rate` and `--change-retention 5s`. They shared 8 cores of
an AMD EPYC virtual machine with the driver and with other jobs (a load average above 200 on 32 cores). Each run killed a node, and the runs alternate.
The rebuild is the same build without a `CheckpointSource`. Times are seconds from the spare's first listing as a replica.

| | shipped | rebuilt |
|---|---|---|
| records installed | 2.5, 3.2, 2.7 | 3.1, 3.3, 2.9 |
| checkpoint of 219-230 MB received | 3.7, 4.6, 4.0 | |
| all replicas serve | 4.1, 5.1, 4.6 | 11.5, 12.0, 10.7 |
| the spare's CPU seconds | 4.7, 4.5, 4.7 | 26.1, 22.9, 25.6 |
| its peak RSS in MiB | 367, 364, 369 | 360, 357, 363 |

The spare serves after 1.11-1.15 times the measured duration of the transfers. The checkpoint took 1.2-1.3 s with the sender's save, against 0.82-0.86 s at the rate limit.
`verify` found no difference afterwards. A larger node was not measured. A node of 128 MiB that text had filled, with three embeddings, had a peak RSS of 95 MiB
as the recipient, against 96 MiB while it was filled (one run of `TestFullNodeReceivesTextAndEmbeddingIndexesWithinTheSnapshotRate`).

## Not built

- A transfer does not resume. After a broken connection the other survivor sends everything again.
- Only the first run of a builder imports. A builder that fails later, and a node that keeps some of its index, reconcile as before.
- A node whose peers have further shards rebuilds. Their checkpoint may not fit in its memory.
