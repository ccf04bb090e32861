# R221: a node with an old schema refuses an embedding that was added again

**Found by** a [model tester](../review-catalog-and-text.md).

**How it showed.** A node was paused while one name was dropped and added again. When it resumed, it answered patches, searches and `$embedding` counts
with `INVALID_ARGUMENT`, in 10 of 10 rounds. Clients do not retry that code. No write was lost, and key reads returned the new values.

**Cause.** The coordinator resolves the name to the dropped embedding, and the shard refuses that. Only an error of the coordinator's own parser makes it refresh its schema.

**Fix.** That refusal makes the coordinator refresh its schema, and repeat the read, or encode and send the refused operations again.
The shard saves no result for them, because the new encoding would count as another operation under the idempotency key.

**Test.** `TestNodeWithAStaleSchemaAcceptsAnEmbeddingThatWasAddedAgain`.
