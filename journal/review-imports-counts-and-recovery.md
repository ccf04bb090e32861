# Model test of imports, counts, packed embeddings and recoveries

A model that wrote none of this code tried what the [previous test](review-blobs-shipping-and-codes.md) had not, on node processes and against its own models.
It used builds of 4ebfc395 and of the fix of [R241](bugs/R241-syntax-error-names-wrong-key.md), on 6 cores of a busy 32-core AMD EPYC. **It confirmed no new fault.**

| promise | conditions | extent and result |
|---|---|---|
| Counts, facets and sorted pages are exact. | 1 to 8 nodes and up to 150,000 records, through splits, deletes, updates by filter, 44 kills and 48 pauses. A third of the rounds had concurrent writes of records outside the filter. | 2,580 random filters, each with three counts, three facets and up to three pages, equaled the model. |
| Sampled counts keep their error, and are exact for few matches. | The same runs | 5,160 counts, 1,110 of them with `$text`, were within 4.5 standard errors, and had the right `estimated`. |
| A hybrid score is the sum over two rankings. | The same runs. The text ranking came from the cluster, and the vector ranking from the model. | 2,679 of 2,680 were equal. See below. |
| Batched and forwarded queries give the same answers. | 16 nodes without writes, under 41 kills, pauses and blocked peer ports of 1 to 5 nodes | 102,639 answers equaled those of a single node: counts, queries, and exact, text and hybrid searches, with groups, facets and second pages. |
| `import` reads what 0.5.0 read. | 25 files: pandas' output, byte order marks, CRLF, arrays inside strings and payloads, and 41 kinds of odd element | Both releases stored the same records, and printed the same messages. |
| Numbers are rounded correctly. | 96,000 numbers, a third of them at or near a float32 midpoint | JSON Lines, CSV, TSV and HTTP equaled exact rational rounding. 1,500 odd arrays got the HTTP answers of 0.5.0. |
| The Python client packs only once the cluster accepts that. | 0.5.0, an upgrade, a rollback, a second upgrade, the finalization and kills, with six dtypes | 471 batches were read back bit for bit, and none failed. |
| Packing changes no outcome. | 26 unusual embeddings for each element type, such as 65,520, NaN and wrong lengths, and a repeated call with one idempotency key | Both forms stored the same values, or both were refused with the cause. No increment applied twice. |
| Source versions converge with shared blobs. | 61,446 late or repeated events at 1,024 dimensions, with splits, pauses, and kills of one or all nodes | All 2,500 ids had their newest event, and no replay applied. The same held after a backup and restore. |
| `recover` and `resume` follow the manual. | 2 of 3 nodes lost on each release, then `reset`, a reboot and `resume`. 3 of 5 lost under writes, in 20 runs, most in mid-upgrade, with a survivor killed during or just after `recover`. | The survivors kept every acknowledged write, and no returning node changed their records. Every lost node of 0.5.0 exited. |

## Two results that looked wrong

- One hybrid score had a rank of 6 where 8 was expected. The three requests of that check went to random nodes seconds after writes, when [term statistics](../docs/guides/text-search.md#term-statistics) may differ.
  With all three at one node, 2,027 of 2,027 were equal, while the text ranking differed at another node 2 times. A later test reproduced it, on 5 nodes and within a second of each round of writes.
  The original check failed in 43 of 8,863 searches. In all 43, the nodes gave one record different text scores, and in all 8,863 the hybrid scores were the sums over the answering node's own rankings.
- A lost majority that was paused instead of powered off served deleted records, and acknowledged writes, for up to 1.0 s after it continued.
  The [guarantees](../docs/reference/guarantees.md#a-recovery) allow seconds. No lost node served after a restart beside running survivors.

## Not tried

- Writes, sampled counts and approximate searches on 16 nodes, and partitions outside that test.
- Parquet, S3, TLS, arm64, separate machines, and the oldest NumPy and orjson that the Python client declares.
