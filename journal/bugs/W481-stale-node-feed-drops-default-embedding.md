# W481: the feed of a node with an old schema reported `default` as removed

**Found by** a model tester.

**How it showed.** A change of another embedding came without the new `default`, so a consumer removed that.

**Cause.** The node asked for the dropped part, and nothing in the response was unknown to it.

**Fix.** A read is repeated if a newer schema is [announced](../schema-announcements.md) during it.

**Test.** `TestNodeThatMissedSchemaChangesAnswersLikeACurrentOne` and `TestCallsAndResponsesAnnounceTheNewestSchema`.
