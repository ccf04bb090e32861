# Adding and dropping embeddings online

## Problem

In release 0.5.0 a record had one embedding, whose length was fixed by `lagbound init`. A change of model needed a second cluster.
Now a schema has several embeddings, which are added and dropped under load, while programs that know only the default one keep writing.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| The backfill of a new embedding | None, unless the index has seen a record with its part ID or a higher one. IDs are never reused. | Always scanning the store would delay every add to find nothing. |
| Writes that race a drop | A logged command per shard, after which apply ignores or rejects the dropped parts | A check in the leader alone. A coordinator with an old schema could write the part behind the removal's cursor. |
| Removing the stored values | A cursor in the shard's state, which splits and snapshots carry | A job in the metadata would have to follow splits and moves. |
| Versions during the removal | Unchanged, and the feed has no entry | A change per record would fail every `if_version` and send the whole catalogue to each consumer. |
| A put that has only named embeddings | Encoded as a patch that may create the record | A second form of put in the log |
| A change of only a named embedding in the feed | It includes the stored default embedding. | A consumer of 0.5.0 would read the absent one as cleared. |
| A backup across a drop and an add of one name | Each page names its embeddings' serials. | Names alone would restore one model's values under the other's name. |
| A backup by a client of 0.5.0 | Refused | It would succeed without the named embeddings. |
| `$embedding` | A predicate on the component's rows | A hidden field would cost a column and an ordered index for a filter that is used once per model. |
| An add or drop that is lost with a majority of the metadata | Recovery declares the parts that the shards still hold as `recovered_embedding_N`. | A later add would reuse the ID, and read the old values as its own. |

The alternatives were rejected by reasoning, and none was measured.

## float16

Requests and responses carry float32. The coordinator converts once, so logs, peers and the store carry 2 bytes per dimension.
With F16C, 768 dimensions take 72 ns to encode and 38 ns to decode. Other processors use `github.com/x448/float16`.

`lagbound bench` ran 1,500 changes per second on 40,000 records of 768 dimensions and three nodes, in three alternating pairs, on a busy 32-core AMD EPYC.

| | float32 | float16 |
|---|---|---|
| disk writes per change and replica | 4.3 to 4.9 kB | 2.9 to 3.1 kB |
| disk writes per loaded record, all replicas | 21.0 to 21.9 kB | 13.4 to 13.6 kB |
| a node's data directory | 394 MiB | 243 MiB |

The difference in CPU time was smaller than the noise.

## A change of model

```sh
go test -tags integration ./test/features -v -run ChangeOfModel -model-change-records 100000
```

Three nodes replace 768 dimensions with 512 of float16, beside 1,000 writes per second through the calls of 0.5.0. One node is killed during the fill.

The other writes waited behind the fill's log entries, in batches of 500. So the coordinator sends an elastic write in chunks of 32 KiB per shard.
It does so only if it had another write in the last second, and only in a request's first second, because each chunk may wait for admission.
A division by the leader would also protect the writes of other coordinators, but it receives the rest of the batch again with every part.

These are three alternating pairs on an idle 32-core AMD EPYC, with the test's pauses shortened from 15 to 10 s.

| | whole batches | chunks |
|---|---|---|
| p99 before the add | 8.1 to 9.7 ms | 7.9 to 8.8 ms |
| p99 during the fill | 18.0 to 19.7 ms | 14.0 to 16.9 ms |
| its ratio to the p99 before | 2.0 to 2.2 | 1.7 to 1.9 |
| p99 while a node is killed and restarts | 66 to 82 ms | 68 to 72 ms |
| p99 during the drop and the 10 s after it | 10.2 to 13.9 ms | 10.7 to 12.5 ms |
| duration of the fill | 8.3 to 9.7 s | 11.4 to 12.1 s |

The rise while a node is killed came from [the timers of a failover](crash-failover.md), which were shortened afterwards.
No write was refused, the recall was at least 0.994, and the removal took 2.4 to 2.9 s. On saturated cores, two runs with chunks had ratios of 1.1 and 2.8.

| one node, median | old embedding | both | after the drop |
|---|---|---|---|
| record capacity | 1,651,159 | 961,192 | 2,090,108 |
| memory | 313 MiB | 395 MiB | 300 MiB |
| disk, with `--change-retention=1s` | 690 MiB | 937 MiB | 586 MiB |

## Limits

- The row limit is fixed when a node starts. After a change to a much shorter embedding, a large node needs a restart to reach its new capacity.
- A dropped embedding's disk space returns after `--change-retention`, because the feed still refers to it.
- Elastic writes keep their large chunks on a node that coordinates no other writes.
- A change of several embeddings carries graph hints only for the longest.
