# W526: a node that was paused ignored acknowledged synonyms

**Found by** a model tester.

**How it showed.** A strong search at the resumed node missed the records of a synonym.

**Cause.** A missing synonym causes no error, so the node did not refresh its schema.

**Fix.** A read is repeated if a newer schema is [announced](../schema-announcements.md) during it.

**Test.** `TestNodeThatMissedSchemaChangesAnswersLikeACurrentOne` and `TestCallsAndResponsesAnnounceTheNewestSchema`.
