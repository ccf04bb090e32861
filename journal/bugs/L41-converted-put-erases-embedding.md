# L41: a conditional put with an unread payload erased the embedding

**Found by** a model tester of the fixes.

**Symptom.** In Python, `put(id, payload=change.record.payload, if_version=...)` erased the embedding, although the documents say that it is refused.

**Cause.** Both clients convert that put to a patch, and the coordinator checked only puts.

**Fix.** It also checks a conditional patch of that form: `upsert`, `replace_fields`, a cleared embedding and no payload. With a positive `if_version`, `upsert` can create nothing, so no other patch needs it.

**Test.** `TestConvertedConditionalPutCannotOmitAStoredEmbedding`.

**Cost.** A hand-written patch of that form must omit `upsert`.
