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

**What remains.** A plain put with neither `if_version` nor an embedding removes the embedding. Its bytes equal those of a deliberate replacement, which
the API promises. The same holds for `import --mode replace` of rows without embeddings.

**Tests.** `TestConditionalPutCannotOmitAStoredEmbedding`, `TestPlainPutKeepsThePayloadThatTheFeedOmitted`, `TestGoClientKeepsUnreadPartsOnWriteBack` and
Python's `test_write_back.py`. The tester's script treats the refusal of its two plain puts as a failed setup.

**Cost.** One key read for each conditional put without an embedding, which was not timed. Removing an embedding conditionally needs a patch, or
`clear_embedding` in a gRPC batch. Go programs test for content with `HasEmbedding` and `HasPayload` instead of a length. The two marks cannot be stored by a write.
