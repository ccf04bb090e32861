# Model test of shared blobs, shipped indexes, forwarding and 4-bit codes

A model that wrote none of this code recorded clients' requests on node processes under faults, and checked them against its own models.
It used the builds from d7bdb36a to 249605d2, on 6 cores of a busy 32-core AMD EPYC. The disks were tmpfs, or ext4 on loop devices for power losses.
**It found no lost write, and no stale, resurrected or damaged record.** It found five other faults.

## Faults

| fault | how it showed | state |
|---|---|---|
| A new or emptied node answered text requests without term statistics. | 1 of 925 boosted searches had a fifth of the right scores. | Fixed: [it copies them first](term-statistics.md). `TestEmptiedNodeHasTheStatisticsFromItsFirstAnswerOn` |
| A checkpoint read the change set of cells that had been dropped for lack of memory. Only its reads within a turn tested for that. | The builder panicked and replaced its index, on 2 of 8 full nodes. Both held embeddings that do not suit 4-bit codes. | Fixed: the partition guards every read. `TestCheckpointFailsIfItsCellsAreDroppedBeforeItReadsThem` |
| A 4-bit code understated its error by up to 8.5e-6, because that is a difference of float32 sums. | `verify` called a correct one-hot embedding stale. At 4,096 dimensions, all 1,250 codes with one nonzero component failed its test. | Fixed: the error includes that rounding, which adds 0.4%. `TestCodeOfASparseEmbeddingHasItsPoint` |
| Lost nodes counted in the check of a new index's memory after their replacement. | With half of the members replaced by spares, adding an embedding or a text index stayed `UNAVAILABLE`. | Fixed: only nodes with replicas are asked. `TestReplacedNodesAreNotAskedForTheirFreeMemory` |
| A syntax error in a payload names a wrong key. | A comparison with 0.5.0 | [Fixed later](bugs/R241-syntax-error-names-wrong-key.md) |

A wrong guess: dense embeddings came within 10% of the tolerance of `verify`, so millions of them seemed sure to fail. Ten times the samples stayed below it.

## Histories

The first driver is that of the [earlier check](independent-check.md). The second has one write per id in progress, and retries it until it has a result.
It generates each part of a version from a seed, so it knows the bytes of every embedding.

| driver | promises | runs | faults | writes | checked reads |
|---|---|---|---|---|---|
| first | P1, P2, P3 and P5, with conditions, retries, pages, groups, purges, partial results and the change feed | 9 | 200 | 1,180,000 | 274,000 |
| second | The same four, with the bytes of three embeddings and of payloads, packed float32 and float16, text matches, circles, order lists, boosted scores, counts, facets, recall, and backups | 18 | 255 | 1,770,000 | 143,000 |

The counts of faults include some that were skipped because a repair was running. Each run ended with `verify`, and with a check of the last processes' peak RSS (P4).
One run used the race detector, which reported nothing. Only its RSS was above the limit.

| subject | conditions | extent |
|---|---|---|
| Shared blobs | Kills, reboots, power losses, failed syncs, full disks, emptied and restored disks, copies without hard links, splits and decommissions | 1,480,000 records read with their embeddings |
| Backups | Under faults, most with an embedding added or dropped meanwhile | 25 restored into a new node, and read whole |
| Shipped indexes | Spares, emptied nodes, and nodes of 128 MiB at their capacity, beside purges and new text indexes | 51 installs, under continuous counts and facets |
| Forwarded queries | 15 and 16 nodes, with pauses, partitions, resets and emptied disks | Over 21,000 forwarded |
| Releases | Rolling upgrades from 0.5.0 and rollbacks, at 768 dimensions. The finalization started the sharing and the conversion. | 3 runs |
| Recall@10 | By embedding, with and without boosts and filters | At least 0.996 in each class of each run |

At 1c57c22a, two more histories were right, and are not in these counts. In one, the text index was replaced several times a second through 14 splits.

Two further runs have no checked history. One put its spare in the wrong zone, and the other met the fourth fault and was repeated after the fix.
The first driver also reported two things that were its own: 0.5.0 refuses `clear_embedding` in a put, and later pages of `like_id` keep the first page's embedding.

**Planted errors.** The first checker found 41 of 41. The second found every changed embedding (720), lost record (360), stale version (305) and changed score (314).
It found 316 of 320 reversed pages, 307 of 343 omitted neighbors, and 468 of 720 counts that were off by one. Concurrent writes make a range of counts legal, so it can miss a small error.

## Without a history

| check | result |
|---|---|
| 51 pairs of distributions before and after a conversion, at 256 and 768 dimensions: sparse, binary, constant, tight, offset, denormal, and lengths from 1e-40 to 1e36 | No exact search missed a record. The lowest recall was 0.973. Searches in the tightest groups, and some dot products, took 20 to 135 ms instead of 2. |
| 14 nodes of 128 to 256 MiB at 256 to 4,096 dimensions, most at their capacity, through changes of the distribution, kills, rebuilds, restores and an upgrade | Right counts and neighbors, within the memory limit |
| Strong boosted text searches among 80,000 records, against a scan, while the boosted fields got extreme values and nodes failed | 1,325 of 1,325 exact after the fix |
| A disk of 600 MiB, filled with records, purged and filled again | Deletes worked, and the space returned. It held 131,000 to 137,000 records, against 120,000 to 126,000 with 0.5.0. |
| 1,244 batches of random JSON in random chunks, against 0.5.0 | Equal results, apart from R241 |
| Every finite float16, and 13 malformed or unusual packed embeddings | Returned bit for bit. A retry may change the form. Each refusal names the cause. |

## Not tried

- More than 110,000 records in a history, separate machines, TLS, and arm64.
- The Python client, `import`, S3, hybrid searches, sampled counts, source versions, updates by filter, and `recover`.
- A kill that is known to fall between two checkpoints of one conversion. At these sizes a conversion takes about a second.
- Vote floors only met random reboots and membership changes, without `resume`. Hints were checked only through recall and `verify`.
