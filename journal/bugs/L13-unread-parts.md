# L13: a write-back erased the parts that were not read

**Found by** a model tester of the known issues.

**Symptom.** A program read a record with the default options, changed a field, and put it with `if_version`. The embedding was gone, over HTTP,
over gRPC stubs, and in the Go client after a clone. A cloned record of the change feed lost its payload too.

**Cause.** A put could not tell an unread part from an absent one. The Go client knew unread parts by their address, and the Python client by
their class. `orjson` even serialized Python's `UNCHANGED` as the payload `1`.

**Fix.**

- The marks are values. In Go they are the embedding `[-7.401e37]` and the payload `"$lagbound:unread"`, which the client and the nodes convert to a patch.
  In Python they are any empty float32 array (or `[]` with `if_version`) and the same string. The feed returns that payload in every protocol. [L40](L40-value-taken-for-mark.md) later replaced these values.
- The coordinator refuses a put that has an `if_version` and no embedding if that version has one. It reads the record first. That needs no new
  log entry, so it holds at each upgraded node at once, and it cannot race, because the put applies to that version only.

| rejected option | reason |
|---|---|
| `[NaN]` as the mark | `encoding/json` fails on every search result. |
| A conditional put keeps what it omits | A put that is meant to remove an embedding would be acknowledged and not applied. |
| Responses carry an embedding mark | It misses the programs that never copy a key which they never saw, and breaks readers: `[]` violates the published OpenAPI schema, and 0.4.0's Python client cannot decode a page with rows of two lengths. |

**What remained in 0.5.0.** A plain put with neither `if_version` nor an embedding removed the embedding, and so did `import --mode replace`.
Its bytes equal those of a deliberate replacement. The coordinator's read cannot cover it: without `if_version` the read races with other writers,
and would refuse the retry of a put that was applied.

**Second fix.** Every put without an embedding needs `clear_embedding` to remove one. The coordinator sets `Operation.ProtectEmbedding`, and apply decides.
The coordinator's read runs only until the cluster version is finalized. The clients no longer convert a put with an unread payload to a patch, which hid the omission.

| rejected option | reason |
|---|---|
| Log `clear_embedding`, and let apply refuse other puts in entries of version 5 | A 0.5.0 coordinator encodes that put without the flag, so a retry through another node would count as a reuse of its idempotency key. |
| The new flag, as part of the fingerprint | The same, for a retry across finalization. `ComputeFingerprint` masks it. |

**Tests.** `TestPlainPutErasesAnEmbeddingOnlyWithClearEmbedding`, `TestConditionalPutCannotOmitAStoredEmbedding`, `TestPlainPutKeepsThePayloadThatTheFeedOmitted`,
`TestGoClientKeepsUnreadPartsOnWriteBack`, `TestFingerprintIgnoresProtectEmbedding` and Python's `test_write_back.py`.

**Cost.** A program that replaces records to remove their embeddings must say so. Go programs test for content with `HasEmbedding` and `HasPayload` instead of a length.
The two marks cannot be stored by a write.
