# Model review of restore, import, expiry and extended codes

This is a model review, by a model that wrote none of the fixes in [upserts.md](upserts.md),
[expiry-safety.md](expiry-safety.md) and [extended-codes.md](extended-codes.md), or those of `restore`. It read the changes,
ran the four original reproductions, which pass, and tried variants. Its own fixes below have had no second review.

## Faults found

| fault | evidence | fix |
|---|---|---|
| Only the coordinator refused writes during a restore, so one in flight could be applied afterwards. | Paced batches of deletes removed a restored record in four of five runs. | The leader checks too, under its queue's mutex. The restore's own commands pass through that queue. A check before the queue would leave a gap for a paused process. |
| Go's `Put` erased an unread embedding, and `Update` a payload that the change feed had omitted. | `TestGoClientKeepsUnreadPartsOnWriteBack` | See below. |
| Python's change feed gave `None` for omitted parts, which a write clears. | Reading; now a test. | They are the unread embedding and `UNCHANGED`. |
| During an upgrade, an upsert was retried until the timeout, and the rest of its shard's batch with it. | `TestRefusedUpsertFailsAloneWhileAReplicaIsOutdated` | After a refusal, the coordinator fails only the upserts, if the metadata lists an outdated replica. With three, two and one 0.3.0 nodes of three, `import` exits in under 60 ms and names the cause. |
| An embedding that was stored before its center was elected keeps a plain code. Its error ranked it behind every extended code, whose accuracy then ended the rerank. | See below. | A query near a center ranks plain codes by their lower bounds. |

## Marking unread parts in Go

| option | result |
|---|---|
| Any empty, non-nil slice keeps the embedding | Changes programs that put `[]float32{}`, and cannot mark a string. |
| A marker in the slice's spare capacity | Reads memory that the caller may be writing, and cannot mark a string. |
| A non-empty placeholder | Breaks every test for an empty value. |
| Empty values with a known address | Chosen. The language leaves that address unspecified, so a test checks it. `proto.Clone` loses it, and the put then replaces. |
| A field of `Record` | Chosen for `Update`, which erased the omitted payload of a cloned change. It cannot reach a `PutRequest` that is built part by part. |
| A put without an embedding keeps the stored one | A program that replaces a record to remove it from searches would get wrong answers. |

## Recall

Fourteen generated distributions for each metric: 8,000 x 64 on one node, 100 queries through the Python client, recall@10
against a scan of the float32 values, with ties within float32 rounding accepted. They had a Unix time, postal codes or a bimodal
outlier in one dimension, an offset of 10,000, log-normal scales, norms over four decades, values near 1e-12, sparse values, offsets that
shift or drift during the load, and groups with their own offsets of about 1,000. Each figure is one run.

| groups | before | with lower bounds |
|---|---|---|
| 100, l2 | 0.867 | 1.000 |
| 100, l2, 60,000 records | 0.969 | 0.998 |
| 300, l2 | 0.939 | 1.000 |
| 300, dot | 0.936 | 0.964 |
| 120, l2 (`many_mixed_offsets` in the conformance tests) | 0.874 | 0.994 |

An `ef` of 1,000 changed almost nothing, while a `k` of 200 found every neighbor, which pointed at the rerank's order.
The CPU cost was not measured. A table without centers pays one atomic load per query.

Two dot product sets stay below 0.95 at the default `ef`, and reach 1.0 at 1,000: a bimodal outlier (0.93 to 0.95) and 30 groups (0.94).
Both had 1.0 before the planner used cells, so the cause is the search's width, not the codes.

## Variants without a fault

- Imports with empty cells, a repeated id, a payload column, the output of `query --json` and `search --json`, and exports in all three formats.
- Two backups restored alternately into a cluster that deletes emptied each time, with a schedule on `price`. Versions rose, and nothing expired.
- A purge up to a time, beside `expires_at` 0 and -1.

## Changed tests

| test | verdict |
|---|---|
| HTTP adapter of the fault tests | As strict. An unconditional upsert takes the batch route, which returns `found`. |
| Fault workload | The same draws and checks. Some patches became upserts, so fewer of them exercise `NOT_FOUND`. |
| The checker's version from a condition | Stricter, and sound: a condition that held gives the exact version. |
| Python's NaN test | Stricter. The old test asserted the fault. |
| `TestRestoreIntoAnotherTopologyIsExact` | Stricter. It keeps the repeated restore, and requires a failure after writes. |
| Expiry unit tests | The same assertions on a shared fixture, and more. |
