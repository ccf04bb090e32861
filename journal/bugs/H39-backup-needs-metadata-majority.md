# H39: `backup` and `export` needed the metadata group

**Found by** a model tester of the fixes of restore and recovery.

**Symptom.** Both fail while every shard has a majority and the metadata group has none. 0.4.0 succeeds.

**Cause.** Since the fix of L9, they read the schema and the expiry schedule linearizably.

**Fix.** After 10 s without the metadata group, the three commands continue on one node's copy, and do nothing that a stale copy could make wrong.

| command | with an unconfirmed copy |
|---|---|
| `export` | It already failed at a record with a field that its schema lacks. |
| `import` | A column that is not exactly a known field stops it with `UNAVAILABLE` unless the group answers by then (H59), and rejects no row. |
| `backup` | It asks the group again after the last record. If that fails too, the manifest says so, and `restore` refuses to set its schedule. |

No backup can have the current schedule then: the nodes that it cannot reach are a majority, and may have acknowledged an `expiry clear`.

**Tests.** `TestTransfersNeedNoMetadataMajority` failed before the fix. `TestUnconfirmedMetadataIsReplacedOnceTheGroupAnswers` covers the second attempt.

**Cost.** Without the group, `import` and `export` start 10 s late, and `backup` also waits for one `--timeout` at its end. Such a backup has
manifest version 3, which 0.4.0 refuses. Its `restore` needs `--no-expiry` if it holds a schedule, and only warns if it holds none.
