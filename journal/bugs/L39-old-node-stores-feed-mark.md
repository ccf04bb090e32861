# L39: a node of 0.4.0 stored the feed's payload mark

**Found by** a model tester of the fixes.

**Symptom.** During a rolling upgrade, a consumer patched a record with what the feed had returned. The payload became `"$lagbound:unread"`.

**Cause.** Since the fix of L13, upgraded nodes and `changes --json` returned the mark at once, and earlier nodes take it for a payload.

**Fix.** The feed returns the mark once every node is upgraded. The command prints the node's response, and Python never sends the mark.

**Test.** `TestFeedReturnsUnreadPayloadOnlyAfterTheUpgrade`, `TestChangesPrintsNoPayloadThatTheNodeOmitted` and `test_serialized_mark_is_not_sent`.

**Cost.** Until the upgrade ends, a plain put of a feed record removes the payload, as in 0.4.0.
