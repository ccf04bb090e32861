# W480: a node with an old schema acknowledged a removal without effect

**Found by** a model tester.

**How it showed.** A node missed the drop and the second add of `default`. It acknowledged `"embedding": null`, and the embedding stayed.

**Cause.** It encoded the removal of the dropped part, which a shard accepts.

**Fix.** A leader refuses a write whose coordinator lacks an embedding that has been [announced](../schema-announcements.md). The coordinator encodes it again.

**Test.** `TestNodeThatMissedSchemaChangesAnswersLikeACurrentOne` and `TestCallsAndResponsesAnnounceTheNewestSchema`.
