# R221: a node with an old schema refuses an embedding that was added again (open)

**Found by** a [model tester](../review-catalog-and-text.md).

**How it showed.** A node was paused while one name was dropped and added again. When it resumed, it answered patches, searches and `$embedding` counts
with `INVALID_ARGUMENT`, in 10 of 10 rounds. Clients do not retry that code. No write was lost, and key reads returned the new values.

**Cause.** The coordinator resolves the name to the dropped embedding, and the shard refuses that. Only an error of the coordinator's own parser makes it refresh its schema.

**Options.** A reason on the shard's refusal would let `callWithCurrentSchema` repeat a read. A write must also be encoded again, and its repeat must not count as another operation under its idempotency key.
Changing the code to `UNAVAILABLE` alone would make the dispatcher send the same encoding again. Neither was built.

**Test.** `r221_stale_node_refuses_added_embedding.py`, which is expected to fail.
